//! Logs on standard error, as text or as JSON. `FREEWHEEL_LOG` sets the level, such as `debug`.

use std::io::{IsTerminal, stderr};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Text,
    Json,
}

pub fn start(format: Format, usual: LevelFilter) {
    // `debug` gains the detail from which `bench/timeline` says where a job's time went (journal/storing-less.md). It
    // is off by default, for no recorded reason. Turn it on to trace a slow job or a fault. Neither gain nor cost was
    // measured.
    let asked = std::env::var("FREEWHEEL_LOG").ok().and_then(|targets| targets.parse().ok());
    let logs = tracing_subscriber::registry().with(asked.unwrap_or_else(|| Targets::new().with_default(usual)));
    let layer = fmt::layer().with_writer(stderr);
    match format {
        Format::Text => logs.with(layer.with_ansi(stderr().is_terminal()).with_target(false)).init(),
        Format::Json => logs.with(layer.json().flatten_event(true)).init(),
    }
}
