//! Solves a system in simulated time, and prints what it took.
//!
//! `cargo run --release -p freewheel-iteration --example rehearse -- basin:side=768 --blocks 36 --workers 9`
//!
//! With `basin:side=1732 --workers 6 --fan 8 2 --prices-ms 7.3 15 25`, 96 blocks have the four tiers and the timing of 8,000.

#[path = "../tests/rehearsal/mod.rs"]
mod rehearsal;

use std::{error::Error, path::Path};

use clap::{Parser, ValueEnum};
use freewheel_iteration::{Fan, Method, UnitId};
use freewheel_model::{Cutting, Gallery, Parts, SiteShare, System};
use rehearsal::{Fleet, Member, Outcome, Prices, Rehearsal, Snapshot, Staging, parts_of_store, passing};

#[derive(Parser)]
struct Options {
    /// A model of the gallery, a steady model in Zarr, or a folder with A.npz and b.npy.
    system: String,
    /// By default, the first of the system's ladder.
    #[arg(long)]
    method: Option<Method>,
    #[arg(long, default_value_t = 96)]
    blocks: u32,
    #[arg(long)]
    overlap: Option<u32>,
    #[arg(long, default_value_t = 3)]
    sites: usize,
    #[arg(long, default_value_t = 24)]
    workers: usize,
    /// How many times slower every fourth worker is.
    #[arg(long, default_value_t = 5.0)]
    slowdown: f64,
    /// How long one step in a hundred is held up.
    #[arg(long, default_value_t = 0.0)]
    stall_ms: f64,
    /// The delay between sites, one way.
    #[arg(long, default_value_t = 40.0)]
    delay_ms: f64,
    #[arg(long, default_value_t = 200.0)]
    mbit: f64,
    /// Charge this for each row in a step, instead of timing it. Runs are then repeatable.
    #[arg(long)]
    row_ns: Option<f64>,
    /// Time the middle blocks and tops even so.
    #[arg(long)]
    time_upper: bool,
    /// Charge these for a sweep or a cycle, on equal workers. The run then ends as a job does, by a snapshot.
    #[arg(long, num_args = 3, value_names = ["BLOCK", "MIDDLE", "TOP"], conflicts_with_all = ["row_ns", "slowdown"])]
    prices_ms: Option<Vec<f64>>,
    /// Then charge these for set-up, which is otherwise free.
    #[arg(long, num_args = 3, value_names = ["BLOCK", "MIDDLE", "TOP"], requires = "prices_ms")]
    set_up_ms: Option<Vec<f64>>,
    /// How many times longer one worker's blocks take to set up.
    #[arg(long, requires = "set_up_ms")]
    slow_set_up: Option<f64>,
    /// The most children of one parent. Fewer make more tiers.
    #[arg(long, num_args = 2, value_names = ["BLOCKS", "MIDDLES"], value_parser = clap::value_parser!(u16).range(2..))]
    fan: Option<Vec<u16>>,
    #[arg(long, default_value_t = 1e-8)]
    tolerance: f64,
    /// The time limit, in simulated seconds.
    #[arg(long, default_value_t = 20.0)]
    limit: f64,
    /// Print the residual this often.
    #[arg(long)]
    trace_ms: Option<f64>,
    /// Solve again on the same set-up, once for each of these.
    #[arg(long, value_delimiter = ',')]
    again: Vec<Twist>,
    /// A warm solve takes its right-hand side from this system, which is another night of the first.
    #[arg(long)]
    next_night: Option<String>,
    /// Each site's part of the blocks, such as 8,5,5. They are equal by default.
    #[arg(long, value_delimiter = ',')]
    shares: Vec<f64>,
    /// How long a pause lasts, or how long it takes to replace a lost unit.
    #[arg(long, default_value_t = 0.2)]
    fault_s: f64,
}

/// Faults strike when the residual is halfway to the tolerance.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Twist {
    Undisturbed,
    /// From the answer of the run before.
    Warm,
    PauseBlock,
    PauseTop,
    /// A block in the middle, with all else on its worker.
    LoseWorker,
    LoseTopsWorker,
    /// The same block, before its first sweep.
    LoseBlockAtOnce,
    LoseAll,
    /// Ten workers, one after another.
    LoseTen,
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let parts = options.parts(&options.system)?;
    let method = options.method.unwrap_or(Method::ladder(&parts.layout)[0]);
    let fleet = Fleet {
        workers_a_site: options.workers.div_ceil(options.sites),
        slowdown: options.slowdown,
        stall_s: options.stall_ms / 1e3,
        delay_s: options.delay_ms / 1e3,
        mbit_s: options.mbit,
        times_upper: options.time_upper,
        row_s: options.row_ns.map(|ns| ns / 1e9),
    };
    let fan = options.fan.as_ref().map(|most| Fan { blocks: most[0].into(), middles: most[1].into() });
    let prices = |ms: &Vec<f64>| Prices { sweep_s: ms[0] / 1e3, middle_s: ms[1] / 1e3, top_s: ms[2] / 1e3 };
    let staging = Staging {
        fan: fan.unwrap_or_default(),
        prices: options.prices_ms.as_ref().map(prices),
        set_up: options.set_up_ms.as_ref().map(prices),
        slow_set_up: options.slow_set_up,
    };
    let mut rehearsal = Rehearsal::staged(&parts, method, fleet, staging);
    println!(
        "{method}: {} unknowns, {} blocks, {} units",
        parts.layout.active(),
        parts.patches.len(),
        rehearsal.members.len()
    );
    options.solve("first", &mut rehearsal);

    let all: Vec<UnitId> = rehearsal.members.keys().copied().collect();
    let (block, top) = (all[parts.patches.len() / 2], all[all.len() - options.sites.div_ceil(2)]);
    for &twist in &options.again {
        let answer = rehearsal.values();
        let next_night = options.next_night.as_ref().filter(|_| twist == Twist::Warm);
        let rhs = next_night.map_or(Ok(parts.rhs.clone()), |system| options.parts(system).map(|parts| parts.rhs))?;
        rehearsal.begin(rhs, |block| (twist == Twist::Warm).then(|| answer[block].clone()));
        if !matches!(twist, Twist::Warm | Twist::LoseBlockAtOnce) {
            rehearsal.solve(options.tolerance.sqrt(), options.limit);
        }
        match twist {
            Twist::Undisturbed | Twist::Warm => {}
            Twist::PauseBlock => rehearsal.pause(block, options.fault_s),
            Twist::PauseTop => rehearsal.pause(top, options.fault_s),
            Twist::LoseWorker => rehearsal.lose(&rehearsal.hosted_with(block), options.fault_s),
            Twist::LoseTopsWorker => rehearsal.lose(&rehearsal.hosted_with(top), options.fault_s),
            Twist::LoseTen => {
                for k in 1..=10 {
                    rehearsal.lose(&rehearsal.hosted_with(all[all.len() - 1 - k * k * k % all.len()]), options.fault_s);
                    rehearsal.run_for(options.fault_s);
                }
            }
            Twist::LoseBlockAtOnce => {
                rehearsal.run_for(0.02);
                rehearsal.lose(&[block], options.fault_s);
            }
            Twist::LoseAll => rehearsal.lose(&all, options.fault_s),
        }
        options.solve(&format!("{twist:?}"), &mut rehearsal);
    }
    Ok(())
}

impl Options {
    fn parts(&self, system: &str) -> Result<Parts, Box<dyn Error>> {
        let mut sites = SiteShare::equal((0..self.sites).map(|site| format!("site-{site}")));
        sites.iter_mut().zip(&self.shares).for_each(|(site, &share)| site.share = share);
        let cutting =
            Cutting { sites, blocks: Some(self.blocks), overlap: self.overlap, threads: 4, ..Cutting::default() };
        let folder = Path::new(system);
        if folder.extension().is_some_and(|extension| extension == "zarr") {
            return parts_of_store(system, &cutting);
        } else if folder.is_dir() {
            return Ok(System::open(folder.join("A.npz"), Some(&folder.join("b.npy")), 4)?.cut(&cutting)?.parts()?);
        }
        let gallery: Gallery = system.parse()?;
        let mut layout = gallery.layout(&cutting.sites, Some(self.blocks))?;
        layout.overlap = self.overlap.unwrap_or(layout.overlap);
        Ok(gallery.parts(&layout))
    }

    fn solve(&self, name: &str, rehearsal: &mut Rehearsal) {
        for tick in 1.. {
            let Some(until) = self.trace_ms.map(|ms| f64::from(tick) * ms / 1e3) else { break };
            let Outcome { seconds, sweeps, residual, .. } = rehearsal.solve(self.tolerance, until);
            let mut blocks: Vec<_> = rehearsal.members.values().filter(|member| member.role.unit.tier == 0).collect();
            blocks.sort_by(|a, b| b.hint.total_cmp(&a.hint));
            let worst = blocks.iter().take(4).map(|block| format!("{} {:.0e}", block.role.unit, block.hint.sqrt()));
            println!(
                "  {seconds:.3} s {sweeps:6.1} sweeps {residual:.1e}, most in {}",
                Vec::from_iter(worst).join(", ")
            );
            if residual <= self.tolerance || seconds >= self.limit {
                break;
            }
        }
        if self.prices_ms.is_some() {
            let snapshots = rehearsal.certify(self.tolerance, self.limit);
            for Snapshot { seconds, sweeps, residual, estimate } in &snapshots {
                let bias = residual / estimate;
                println!(
                    "  snapshot at {seconds:.3} s, {sweeps:.1} sweeps: {residual:.1e}, {bias:.2} times the estimate"
                );
            }
            match passing(&snapshots, self.tolerance) {
                Some((seconds, sweeps)) => print!("{name}: passes from {seconds:.3} s, {sweeps:.1} sweeps;"),
                None => print!("{name}: does not pass;"),
            }
        } else {
            let Outcome { residual, seconds, set_up_s, sweeps, bytes, set_up_bytes } =
                rehearsal.solve(self.tolerance, self.limit);
            print!("{name}: {residual:.1e} in {seconds:.3} s (set-up {set_up_s:.3}), {sweeps:.1} sweeps, ");
            print!("{} kB on a link (set-up {});", bytes / 1000, set_up_bytes / 1000);
        }
        for tier in 0.. {
            let members: Vec<_> = rehearsal.members.values().filter(|member| member.role.unit.tier == tier).collect();
            if members.is_empty() {
                break;
            }
            let mean = |of: fn(&Member) -> f64| members.iter().map(|it| of(it)).sum::<f64>() / members.len() as f64;
            let (sweeps, other_ms) = (mean(|it| it.sweeps.into()), 1e3 * mean(|it| it.preparing_s));
            print!(" tier {tier} {other_ms:.0} + {sweeps:.0} x {:.2} ms", 1e3 * mean(|it| it.sweeping_s) / sweeps);
        }
        println!("{}", if rehearsal.members.values().any(|member| member.is_unsuited) { " UNSUITED" } else { "" });
    }
}
