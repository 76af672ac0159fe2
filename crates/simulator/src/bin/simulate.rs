//! Runs many seeds in parallel, or replays one with its trace.

use std::{
    ops::Range,
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use clap::Parser;
use freewheel_simulator::{
    Statistics, VARIED_EVERY, print_trace, simulate, simulate_chain, simulate_crowd, simulate_failing_disks,
    simulate_hollows, simulate_lost_site, simulate_lost_store, simulate_repair, simulate_restore, simulate_series,
    simulate_sickness, simulate_switches, simulate_unattended_site,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates clusters under faults, and checks Freewheel's promises. Exits with 1 if any is broken.
#[derive(Parser)]
struct Arguments {
    /// The seeds to run, as A..B. From 1000000000 on, workers have several threads.
    #[arg(long, default_value = "0..1000", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Runs only every tenth of them: those with nonlinear systems, every kind of tolerance, and restored backups.
    #[arg(long)]
    varied: bool,
    /// Takes each seed's fleet through a series of time steps instead.
    #[arg(long, conflicts_with = "varied")]
    series: bool,
    /// Gives each seed's fleet one fault that lasts, instead of many that heal: a sick disk, path or processor.
    #[arg(long, conflicts_with = "series")]
    sick: bool,
    /// Gives each seed's fleet a grid with drains and a water table, for the nonlinear tiers.
    #[arg(long, conflicts_with_all = ["series", "sick"])]
    switches: bool,
    /// Gives each seed's fleet a transient run, whose steps are submitted ahead as the members of one series.
    #[arg(long, conflicts_with_all = ["varied", "series", "sick", "switches"])]
    chain: bool,
    /// Gives each seed's fleet a long simulation in stress periods, most of whose steps the workers take by themselves.
    #[arg(long, conflicts_with_all = ["varied", "series", "sick", "switches", "chain"])]
    march: bool,
    /// Gives each seed's fleet many users, whose jobs run side by side.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain"])]
    crowd: bool,
    /// Adds to each seed's storm disks that give errors for a while.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain", "crowd"])]
    failing: bool,
    /// Has each seed's fleet lose one machine, while it has an archive and a job that never stops.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain", "crowd", "failing"])]
    repair: bool,
    /// Has each seed's fleet accept a backup of the store, and work on with it.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain", "crowd", "failing", "repair"])]
    restore: bool,
    /// Gives each seed's fleet an aquifer with hollows, whose levels must be surveyed.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain", "crowd", "failing", "repair", "restore"])]
    hollows: bool,
    /// Has each seed's fleet lose its store under load, and restores that. Then puts the store back, to its state after any write.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain", "crowd", "failing", "repair", "restore", "hollows"])]
    lost_store: bool,
    /// Gives each seed a larger fleet, in racks, which loses a rack or a site, or runs short of disk.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain", "crowd", "failing", "repair", "restore", "hollows"])]
    disaster: bool,
    /// Has each seed's fleet lose a site under a job, and go on without an operator.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain", "crowd", "failing", "repair", "restore", "hollows", "lost_store"])]
    lost_site: bool,
    /// With that, lets work move as soon as it pays, and the model return by itself.
    #[arg(long, requires = "lost_site")]
    unattended: bool,
    /// Adds to each seed's storm guests that come, suffer and go.
    #[arg(long, conflicts_with_all = ["series", "sick", "switches", "chain", "crowd", "failing", "repair", "restore", "hollows", "lost_store", "disaster", "lost_site"])]
    guests: bool,
    /// Runs one seed, and prints what happens.
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    replay: Option<u64>,
    /// How much a replay prints.
    #[arg(long, default_value = "info")]
    level: tracing::Level,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Also names the clean seeds that committed nothing for this many seconds, with no fault to blame.
    #[arg(long, value_name = "SECONDS")]
    stalls_over: Option<f64>,
    /// Stops after this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    most_failures: u64,
}

#[derive(Default)]
struct Totals {
    statistics: Statistics,
    clean: u64,
    failed: u64,
    slowest: (Duration, u64),
}

fn main() -> ExitCode {
    let Arguments {
        seeds,
        varied,
        series,
        sick,
        switches,
        hollows,
        disaster,
        chain,
        march,
        crowd,
        failing,
        repair,
        restore,
        lost_store,
        lost_site,
        unattended,
        guests,
        replay,
        level,
        threads,
        stalls_over,
        most_failures,
    } = Arguments::parse();
    let seeds = replay.inspect(|_| print_trace(level)).map_or(seeds, |seed| seed..seed + 1);
    let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let (simulate, command): (fn(_) -> _, _) = match (series, sick, switches) {
        _ if chain => (simulate_chain, "simulate --chain"),
        _ if march => (freewheel_simulator::simulate_march, "simulate --march"),
        (true, ..) => (simulate_series, "simulate --series"),
        (_, true, _) => (simulate_sickness, "simulate --sick"),
        (.., true) => (simulate_switches, "simulate --switches"),
        _ if disaster => (freewheel_simulator::simulate_disaster, "simulate --disaster"),
        _ if guests => (freewheel_simulator::simulate_guests, "simulate --guests"),
        _ if hollows => (simulate_hollows, "simulate --hollows"),
        _ if failing => (simulate_failing_disks, "simulate --failing"),
        _ if repair => (simulate_repair, "simulate --repair"),
        _ if restore => (simulate_restore, "simulate --restore"),
        _ if lost_store => (simulate_lost_store, "simulate --lost-store"),
        _ if unattended => (simulate_unattended_site, "simulate --lost-site --unattended"),
        _ if lost_site => (simulate_lost_site, "simulate --lost-site"),
        _ if crowd => (simulate_crowd, "simulate --crowd"),
        _ => (simulate, "simulate"),
    };
    let step = if varied { VARIED_EVERY } else { 1 };
    let (began, next, totals) =
        (Instant::now(), AtomicU64::new(seeds.start.next_multiple_of(step)), Mutex::new(Totals::default()));
    let take_seed = || Some(next.fetch_add(step, Ordering::Relaxed)).filter(|seed| seeds.contains(seed));
    let work = || {
        while let Some(seed) = take_seed().filter(|_| totals.lock().unwrap().failed < most_failures) {
            let (verdict, mut totals) = (simulate(seed), totals.lock().unwrap());
            match verdict {
                Ok(statistics) => {
                    if stalls_over.is_some_and(|seconds| statistics.longest_stall.as_secs_f64() > seconds) {
                        println!(
                            "{command} --replay {seed}  # clean, but stalled for {:.1?}",
                            statistics.longest_stall
                        );
                    }
                    (totals.clean, totals.slowest) =
                        (totals.clean + 1, totals.slowest.max((statistics.longest_stall, seed)));
                    totals.statistics.include(statistics);
                }
                Err(breach) => {
                    totals.failed += 1;
                    println!("{command} --replay {seed}  # {breach}");
                }
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let Totals { statistics, clean, failed, slowest: (longest_stall, slowest) } = totals.into_inner().unwrap();
    if replay.is_none() {
        statistics.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
        println!("the longest stall with no fault to blame was {longest_stall:.1?}, in seed {slowest}");
    }
    let (simulated, took) = (statistics.simulated, began.elapsed());
    println!("{clean} seeds clean and {failed} failed; {simulated:.0?} simulated in {took:.1?} on {threads} threads");
    ExitCode::from(u8::from(failed > 0))
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.ok_or_else(|| "give a range such as 0..1000".into())
}
