//! The log of a replay: the workers' own lines and the simulator's, stamped with simulated time.

use std::{cell::Cell, fmt, time::Duration};

use tracing::Level;
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

use crate::Node;

thread_local! {
    static HERE: Cell<(Duration, Option<Node>)> = const { Cell::new((Duration::ZERO, None)) };
}

/// Says when and where the following lines are written.
pub(crate) fn stamp(now: Duration, node: Option<Node>) {
    HERE.set((now, node));
}

pub fn print_trace(level: Level) {
    tracing_subscriber::fmt().with_timer(Stamp).with_max_level(level).with_level(false).with_target(false).init();
}

struct Stamp;

impl FormatTime for Stamp {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        let (now, node) = HERE.get();
        write!(out, "{:9.4} {:>4}", now.as_secs_f64(), node.map_or(String::new(), |node| node.to_string()))
    }
}
