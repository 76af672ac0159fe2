//! What people see. Colour and progress bars appear only on a terminal.

mod harmless;
mod inspection;
mod lists;
mod modflow;
mod progress;
mod reports;
mod shortfall;
mod survival;
mod table;
mod water;

use std::{
    fmt::Display,
    io::{self, ErrorKind, Write, stderr, stdout},
};

use console::style;
use freewheel_api::{Client, json::Job};
use harmless::harmless;
pub use inspection::inspection;
pub use lists::{batches, cluster, guests_by_site, jobs, models, simulations, tokens};
pub use modflow::modflow;
pub use progress::{Descent, Steps};
pub use reports::{ahead, estimate, loss, member, refused, status, verdict, verification};
use serde::Serialize;
pub use shortfall::{largest_shortfalls, short_wells, shortfall};
pub use survival::{backlog, survival};
pub use water::{budget, heads, zone_budgets};

use crate::exit::{Exit, Failure};

/// Standard output. A reader that has gone away, such as `head`, is no error.
#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    pub fn result(self, value: &impl Serialize, text: impl FnOnce() -> String) {
        if self.json { self.line_of_json(value) } else { print(&harmless(&text(), console::colors_enabled())) }
    }

    /// With what only a person is told of a job.
    pub async fn placed(self, client: &Client, job: Job) -> Job {
        if self.json { job } else { client.with_worst_cell(job).await }
    }

    pub fn line_of_json(self, value: &impl Serialize) {
        print(&json_line(value));
    }

    /// For a service, which a full disk under its log must not stop.
    pub fn notice(self, value: &impl Serialize, text: impl FnOnce() -> String) {
        write(&if self.json { json_line(value) } else { text() }).ok();
    }

    pub fn failure(self, Failure { error, .. }: &Failure) {
        complain(error);
        if self.json {
            write(&json_line(&serde_json::json!({ "error": error }))).ok();
        }
    }
}

fn json_line(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("results have a JSON form") + "\n"
}

fn print(text: &str) {
    end_if_cut_short(write(text));
}

/// A result that cannot be written ends the command at once, before it can go on to delete what it believes it has told.
pub fn end_if_cut_short(written: io::Result<()>) {
    if let Some(error) = written.err().filter(|error| error.kind() != ErrorKind::BrokenPipe) {
        complain(format_args!("cannot write to standard output, so what is there is cut short: {error}"));
        freewheel_model::Draft::abandon_all();
        std::process::exit(Exit::Failed as i32);
    }
}

fn write(text: &str) -> io::Result<()> {
    let mut out = stdout().lock();
    out.write_all(text.as_bytes()).and_then(|()| out.flush())
}

fn complain(error: impl Display) {
    remark(style("error:").red().bold(), error);
}

fn remark(mark: console::StyledObject<&str>, text: impl Display) {
    let text = harmless(&text.to_string(), console::colors_enabled_stderr());
    writeln!(stderr(), "{} {text}", mark.for_stderr()).ok();
}

/// The Python package raises each line that begins so as a warning of its own.
pub fn warn(text: impl Display) {
    remark(style("warning:").yellow().bold(), text);
}

/// Several warnings as one, for a field of JSON.
pub fn joined(warnings: impl IntoIterator<Item = String>) -> Option<String> {
    warnings.into_iter().reduce(|all, next| format!("{all}. Also, {next}"))
}

/// A list of names that may be very long.
pub fn some_of(names: &[impl std::borrow::Borrow<str>]) -> String {
    const MOST_NAMED: usize = 32;
    let (named, more) = names.split_at(names.len().min(MOST_NAMED));
    if more.is_empty() { named.join(", ") } else { format!("{} and {} more", named.join(", "), more.len()) }
}

pub fn done(text: impl Display) -> String {
    format!("{} {text}\n", style("✓").green().bold())
}

pub fn hint(text: impl Display) -> String {
    format!("  {}\n", style(text).dim())
}

/// 1,234,567
pub fn count(number: u64) -> String {
    indicatif::HumanCount(number).to_string()
}

pub fn many(number: impl Into<u64>, noun: &str) -> String {
    let number = number.into();
    format!("{} {noun}{}", count(number), if number == 1 { "" } else { "s" })
}

pub fn seconds(seconds: f64) -> String {
    match seconds {
        ..0.9995 => format!("{:.0} ms", seconds * 1e3),
        ..10.0 => format!("{seconds:.2} s"),
        ..120.0 => format!("{seconds:.1} s"),
        _ => format!("{} min {} s", seconds as u64 / 60, seconds as u64 % 60),
    }
}
