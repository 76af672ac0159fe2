//! What a strategy decides, given lists of residuals.

mod bounds;
mod faults;
mod guess;
mod job;
mod ladder;
mod levels;
mod newton;
mod pace;
