//! `freewheel-links DESCRIPTOR...` joins sites by slow links, packet by packet, so that real TCP meets real queues.
//!
//! Each argument is an inherited descriptor of one site's TUN device; `bench/lab` makes those. Each line of standard
//! input is a JSON list of changes to links, perhaps empty, and is answered by a line with every link's counters.
//! The program ends with its input.

mod link;
mod wire;

use std::error::Error;
use std::fs::File;
use std::os::fd::FromRawFd;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use link::{Conditions, Counters};
use wire::Wires;

#[derive(Deserialize)]
struct Change {
    from: usize,
    to: usize,
    conditions: Conditions,
}

#[derive(Serialize)]
struct Reading {
    from: usize,
    to: usize,
    counters: Counters,
}

fn main() -> Result<(), Box<dyn Error>> {
    // A link whose thread had died would pass for a partition.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort()
    }));
    let mut devices = Vec::new();
    for argument in std::env::args().skip(1) {
        let descriptor = argument.parse().map_err(|_| "usage: freewheel-links DESCRIPTOR...")?;
        // SAFETY: the parent passes each descriptor once, open, and for this purpose alone.
        devices.push(Arc::new(unsafe { File::from_raw_fd(descriptor) }));
    }
    let wires = wire::connect(&devices);
    for line in std::io::stdin().lines() {
        match apply(&line?, &wires) {
            Ok(()) => println!("{}", serde_json::to_string(&readings(&wires))?),
            Err(error) => println!("{}", serde_json::json!({ "error": error.to_string() })),
        }
    }
    Ok(())
}

fn apply(line: &str, wires: &Wires) -> Result<(), Box<dyn Error>> {
    for Change { from, to, conditions } in serde_json::from_str::<Vec<Change>>(line)? {
        let wire = wires.get(&(from, to)).ok_or_else(|| format!("no link leads from site {from} to site {to}"))?;
        wire.link().conditions = conditions.validated()?;
    }
    Ok(())
}

fn readings(wires: &Wires) -> Vec<Reading> {
    let now = Instant::now();
    wires.iter().map(|(&(from, to), wire)| Reading { from, to, counters: wire.link().counters(now) }).collect()
}
