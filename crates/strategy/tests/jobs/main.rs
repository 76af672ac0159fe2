//! What a strategy decides, given lists of residuals.

mod bounds;
mod descent;
mod faults;
mod job;
mod ladder;
mod lifting;
mod newton;
mod pace;
