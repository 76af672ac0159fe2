//! What a strategy decides, given lists of residuals.

mod bounds;
mod guess;
mod faults;
mod job;
mod ladder;
mod newton;
mod pace;
