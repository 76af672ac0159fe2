//! No certificate is false and no error bound is exceeded: the real workers on tiny systems, judged with no rounding.
//!
//! A seed is one system on one fleet, and four jobs. A tame job must be certified; a wild one may well not be.
//! Under audit, the bound of every report on the way is judged too.

mod faces;
mod formulas;
mod nonlinear;
mod rational;
mod specimens;

use std::{ops::Range, rc::Rc, sync::Mutex, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_protocol::{JobOptions, JobRecord, JobState};
use freewheel_simulator::{Breach, Client, Dice, Fleet, Order, Problem, Promise, Simulation, Source, Statistics};
use rational::Exact;
use specimens::Specimen;

const JOBS: usize = 4;
const LONGEST_JOB: Duration = Duration::from_secs(90);

type Draw = fn(usize, bool, &mut Dice) -> Specimen;

#[test]
fn a_few_hundred_systems() {
    examine_many("0..300", Specimen::draw, &["DominantRows", "DominantColumns", "Witness", "enclosure, of Symmetric"]);
}

#[test]
fn a_few_hundred_nonlinear_jobs() {
    examine_many(
        "0..100",
        Specimen::draw_nonlinear,
        &["DominantRows", "enclosure, of Switches", "enclosure, of WaterTable"],
    );
}

#[test]
fn an_aquifer_of_one_cell_is_told_to_name_an_absolute_tolerance() {
    examine(7400398, Specimen::draw_nonlinear).unwrap();
}

/// `FREEWHEEL_SEEDS=0..20000` tries more, and `17..18` replays one with its trace.
fn examine_many(usual_seeds: &str, draw: Draw, proofs: &[&str]) {
    let seeds = std::env::var("FREEWHEEL_SEEDS").unwrap_or(usual_seeds.into());
    let seeds = seeds.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    let seeds: Range<u64> = seeds.expect("a range such as 0..1000");
    if seeds.end == seeds.start + 1 {
        freewheel_simulator::print_trace(tracing::Level::INFO);
        return drop(examine(seeds.start, draw).unwrap());
    }
    let (seeds, total, breaches) = (Mutex::new(seeds), Mutex::new(Statistics::default()), Mutex::new(Vec::new()));
    let next = || seeds.lock().unwrap().next().filter(|_| breaches.lock().unwrap().len() < 5);
    let work = || {
        while let Some(seed) = next() {
            match examine(seed, draw) {
                Ok(statistics) => total.lock().unwrap().include(statistics),
                Err(breach) => breaches.lock().unwrap().push(format!("seed {seed}: {breach}")),
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let (counts, breaches) = (total.into_inner().unwrap().counts, breaches.into_inner().unwrap());
    counts.iter().for_each(|(what, count)| println!("{count:>8} {what}"));
    breaches.iter().for_each(|breach| println!("{breach}"));
    assert!(breaches.is_empty());
    // A solver that certified nothing would claim nothing false.
    assert!(2 * (counts["tame jobs certified"] + counts["wild jobs certified"]) > counts["jobs"]);
    assert!(3 * counts["wild jobs certified"] > counts["jobs"] - counts["tame jobs certified"]);
    for proof in proofs {
        assert!(counts.contains_key(&format!("bounds by {proof}")));
    }
    assert!(counts.contains_key("bounds less than twice the error"));
}

fn examine(seed: u64, draw: Draw) -> Result<Statistics, Breach> {
    let mut dice = Dice::new(seed);
    let drawn = Fleet::draw(&mut dice);
    // A quick one, since a hopeless job takes some thousands of rounds to end.
    let (far_delay, task) = (Duration::from_millis(1), Duration::from_micros(500));
    let fleet = Fleet { sites: vec![vec![(1, 1.0); 2]; drawn.sites.len()], far_delay, task, ..drawn };
    let blocks = fleet.sites.len() + dice.count(0..=3);
    let specimen = draw(blocks + dice.count(0..=14), dice.chance(0.35), &mut dice);
    let mut problem =
        Problem::in_strips("specimen", &specimen.system, blocks, dice.count(0..=2) as u32, &fleet.shares());
    problem.is_wild = true;
    tracing::info!("{:?}: {:?} x = {:?}, with {:?}", specimen.kind, problem.matrix, problem.rhs, problem.terms);

    let counts = Rc::new(Mutex::new(Statistics::default()));
    let shared = counts.clone();
    Simulation::run(&fleet, dice.fork(), async move |simulation| {
        let (client, exact) =
            (Client::new(&simulation, dice.fork()), Exact::new(&problem.matrix, problem.terms.clone(), &problem.rhs));
        let examiner = Examiner { simulation, client, specimen, problem: Rc::new(problem), exact, counts: shared };
        examiner.work(dice).await
    })?;
    Ok(counts.lock().unwrap().clone())
}

struct Examiner {
    simulation: Simulation,
    client: Client,
    specimen: Specimen,
    problem: Rc<Problem>,
    exact: Exact,
    counts: Rc<Mutex<Statistics>>,
}

impl Examiner {
    async fn work(&self, mut dice: Dice) -> Result<(), Breach> {
        let Self { client, specimen, problem, .. } = self;
        client.await_cluster().await?;
        let (model, mut latest) = (client.load(problem).await?, None);
        for number in 0..JOBS {
            let is_tame = specimen.is_tame && dice.chance(0.8);
            let random =
                Vec::from_iter(specimen.sizes.iter().map(|size| specimen.level + size * dice.between(-1.0, 1.0)));
            let (guess, x0) = match (dice.count(0..=3), latest.clone()) {
                (0, _) => (Source::File(random.clone()), random),
                // To gain several digits on an earlier result may be beyond float64.
                (1, Some((job, x))) if !is_tame => (Source::ResultOf(job), x),
                _ => (Source::Default, vec![0.0; random.len()]),
            };
            let tolerance = specimen.tolerance(is_tame, &mut dice);
            let method = Some(dice.pick(&Method::ladder(&problem.layout))).filter(|_| !is_tame && dice.chance(0.3));
            let options = JobOptions {
                tolerance,
                time_limit_s: None,
                status_share: None,
                method,
                audit: dice.chance(0.5),
                priority: Default::default(),
                keep_last: None,
            };
            tracing::info!("order {number}: {options:?}");
            let order = Order {
                key: number.to_string(),
                problem: problem.clone(),
                rhs: Source::Default,
                guess,
                options,
                member: None,
                weight: None,
            };

            let job = self.follow(client.submit(model, &Rc::new(order)).await?).await?;
            self.count("jobs");
            if let Some(result) = job.result {
                let x = client.fetch(problem, result);
                self.exact.judge(&x, &x0, tolerance)?;
                self.count(if is_tame { "tame jobs certified" } else { "wild jobs certified" });
                self.count(&format!("certified of {:?}", specimen.kind));
                let amplification = job.certificate.and_then(|certificate| certificate.criterion.amplification);
                amplification.inspect(|amplification| self.count(&format!("bounds by {:?}", amplification.proof)));
                if job.certificate.is_some_and(|certificate| certificate.criterion.enclosure.is_some()) {
                    self.count(&format!("bounds by enclosure, of {:?}", specimen.kind));
                }
                latest = Some((job.id, x));
            } else if is_tame && self.allows_no_residual(tolerance) {
                let why = job.message.unwrap_or_default();
                assert!(why.contains("an absolute tolerance of"), "it did not say what could be met: {why}");
            } else if is_tame {
                return Err(Promise::Progress.broken(format!("a tame job was not certified: {:?}", job.message)));
            } else {
                let why = job.message.unwrap_or("it was still creeping along".into());
                let why = why.split_once("fences: ").map_or(why.clone(), |(_, why)| format!("no fences as {why}"));
                let why = why.replace(|it: char| it.is_ascii_digit(), "");
                self.count(&format!("not certified: {}", why.split([';', ':', '.', ',']).next().unwrap_or_default()));
            }
        }
        Ok(())
    }

    /// In an aquifer, a relative tolerance is of the cells' net outer flows. Once it is solved, a single cell has none.
    fn allows_no_residual(&self, Tolerance { relative, absolute, reduction, .. }: Tolerance) -> bool {
        let is_one_cell = self.problem.layout.is_water_balance() && self.problem.rhs.len() == 1;
        is_one_cell && relative > 0.0 && absolute == 0.0 && reduction == 0.0
    }

    /// Judges each error bound that it hears of, and cancels a job that is still creeping along after a long time.
    async fn follow(&self, mut job: JobRecord) -> Result<JobRecord, Breach> {
        let (deadline, mut judged) = (self.simulation.now() + LONGEST_JOB, None);
        loop {
            if let Some(report) = job.report.filter(|report| judged.replace(report.snapshot) != Some(report.snapshot))
                && let Some(&vector) = job.audited.iter().chain(&job.result).find(|it| it.id.0 == report.snapshot.0)
                && let Some(bound) = report.error_bound
            {
                let part = self.exact.judge_error(&self.client.fetch(&self.problem, vector), bound)?;
                self.count("bounds judged");
                (part > 0.5).then(|| self.count("bounds less than twice the error"));
            }
            if job.state.has_ended() {
                return Ok(job);
            } else if self.simulation.now() > deadline && job.state == JobState::Running {
                self.client.cancel(job.id).await?;
            }
            job = self.client.watch(&job).await?.unwrap_or(job);
        }
    }

    fn count(&self, what: &str) {
        *self.counts.lock().unwrap().counts.entry(what.into()).or_default() += 1;
    }
}
