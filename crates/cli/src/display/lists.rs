//! Tables of models, jobs and workers.

use console::style;
use freewheel_api::{
    json::{Batch, Cluster, Job, JobState, Link, Model, NamedToken, Simulation, SimulationState, Site, Worker},
    name_bytes,
};

use super::{count, harmless::one_line, many, reports::coloured, seconds, table::table};

pub fn models(models: &[Model]) -> String {
    if models.is_empty() {
        return "There are no models. Store one with `freewheel load`.\n".into();
    }
    let row = |model: &Model| {
        let source = model.gallery.clone().unwrap_or_else(|| format!("matrix {:.12}", model.matrix_hash));
        let [unknowns, nonzeros, blocks] = [model.active, model.nonzeros, model.blocks.into()].map(count);
        [model.id.to_string(), model.name.clone(), unknowns, nonzeros, blocks, signed(model.user.as_deref(), source)]
    };
    table([">MODEL", "NAME", ">UNKNOWNS", ">NONZEROS", ">BLOCKS", "SOURCE"], models.iter().map(row))
}

pub fn jobs(jobs: &[Job], models: &[Model]) -> String {
    if jobs.is_empty() {
        return "There are no jobs. Start one with `freewheel submit`.\n".into();
    }
    let row = |job: &Job| {
        let model = models.iter().find(|model| model.id == job.model);
        [
            job.id.to_string(),
            model.map_or_else(|| job.model.to_string(), |model| model.name.clone()),
            coloured(job.state, job.state.name()),
            job.report.map_or("-".into(), |report| format!("{:.2e}", report.residual.relative_residual)),
            seconds(job.elapsed_s),
            job.method.to_string(),
            signed(job.user.as_deref(), job.message.clone().unwrap_or_default()),
        ]
    };
    table([">JOB", "MODEL", "STATE", ">RESIDUAL", ">TIME", "METHOD", ""], jobs.iter().map(row))
}

pub fn batches(batches: &[Batch]) -> String {
    if batches.is_empty() {
        return "There are no batches. `freewheel series` starts one.\n".into();
    }
    let row = |batch: &Batch| {
        let outcomes = Vec::from_iter(batch.members.iter().flatten().filter_map(|member| member.outcome));
        let certified = outcomes.iter().filter(|&&outcome| outcome == JobState::Converged).count();
        let [id, model] = [batch.id, batch.model].map(|number| number.to_string());
        let [members, failed, certified] =
            [batch.members.len(), outcomes.len() - certified, certified].map(|it| it.to_string());
        let obstacle = batch.obstacle.as_ref().map(|error| one_line(&error.message)).unwrap_or_default();
        [
            id,
            model,
            format!("{:?}", batch.state).to_lowercase(),
            members,
            certified,
            failed,
            signed(batch.user.as_deref(), obstacle),
        ]
    };
    table([">batch", ">model", "state", ">members", ">certified", ">failed", ""], batches.iter().map(row))
}

pub fn tokens(tokens: &[NamedToken]) -> String {
    if tokens.is_empty() {
        return "There is only the cluster's own token. Make another with `freewheel token add`.\n".into();
    }
    table(["NAME", "ROLE"], tokens.iter().map(|token| [token.name.clone(), token.role.name().into()]))
}

/// The last cell of a row, with its owner if it has one.
fn signed(user: Option<&str>, note: String) -> String {
    user.map(|user| format!("{note} {}", style(format!("by {user}")).dim()).trim_start().into()).unwrap_or(note)
}

pub fn simulations(simulations: &[Simulation]) -> String {
    if simulations.is_empty() {
        return "There are no simulations. Start one with `freewheel simulate`.\n".into();
    }
    let row = |it: &Simulation| {
        let state = match it.state {
            SimulationState::Running => style("running").cyan(),
            SimulationState::Finished => style("finished").green(),
            SimulationState::Failed => style("failed").red(),
            SimulationState::Cancelled => style("cancelled").yellow(),
        };
        let why = it
            .failed_job
            .map(|job| format!("job {job} is not certified"))
            .or(it.error.as_ref().map(ToString::to_string));
        let latest = it.certified.last().map_or("-".into(), u64::to_string);
        [
            it.name.clone(),
            state.to_string(),
            format!("{} of {}", it.certified.len(), it.steps),
            latest,
            one_line(&why.unwrap_or_default()),
        ]
    };
    table(["MODEL", "STATE", ">CERTIFIED", ">LATEST JOB", ""], simulations.iter().map(row))
}

pub fn cluster(cluster: &Cluster) -> String {
    let everybody = || cluster.workers.iter().chain(&cluster.guests);
    let fastest = everybody().map(|worker| worker.speed).fold(f64::MIN_POSITIVE, f64::max);
    let whole = cluster.sites.iter().map(|site| site.speed).sum::<f64>().max(f64::MIN_POSITIVE);
    let site = |site: &Site| {
        let condition = match site {
            Site { reachable: false, .. } => style("out of reach".into()).red(),
            Site { machines: ..2, .. } => style("needs two machines to store anything".into()).yellow(),
            Site { short_of_copies: 0, .. } => style("every copy in place".into()).green(),
            _ => style(format!("{} short of a copy", many(site.short_of_copies, "blob"))).yellow(),
        };
        let share = format!("{:.0}%", 100.0 * site.speed / whole);
        let [workers, machines] = [site.workers, site.machines].map(|count| count.to_string());
        let [memory, disk] =
            [site.memory_bytes, site.free_disk_bytes].map(|bytes| bytes.map_or("-".into(), name_bytes));
        [site.name.clone(), workers, machines, share, memory, disk, condition.to_string()]
    };
    let worker = |worker: &Worker| {
        let notes = [
            (worker.id == cluster.coordinator).then(|| style("coordinator").cyan()),
            cluster.sites.iter().any(|site| site.lead == worker.id).then(|| style("site lead").cyan()),
            cluster.voters.iter().find(|voter| voter.id == worker.id).map(|voter| {
                match worker.alive && !voter.present {
                    true => style("a voter's disk is missing").red(),
                    false => style("voter").cyan(),
                }
            }),
            worker.api.is_empty().then(|| style("guest").cyan()),
            (!worker.alive).then(|| style("silent").red()),
            worker.draining.then(|| style("draining").yellow()),
            worker.set_aside.is_some().then(|| style("set aside").yellow()),
            worker.trouble.as_deref().or(worker.set_aside.as_deref()).map(|trouble| style(trouble).red()),
            (!worker.detours.is_empty()).then(|| style("reaches some peer only by a detour").yellow()),
        ];
        let notes: Vec<_> = notes.iter().flatten().map(ToString::to_string).collect();
        let speed = worker.speed / fastest;
        let gauge = style(format!("{:<10}", "■".repeat((10.0 * speed).round().max(1.0) as usize))).blue();
        let [blocks, sweeps] = [worker.blocks.len() as u64, worker.sweeps].map(count);
        let Worker { site, machine, id, .. } = worker.clone();
        [site, machine, id, format!("{gauge} {speed:.2}"), blocks, sweeps, notes.join(", ")]
    };
    table(["SITE", ">WORKERS", ">MACHINES", ">SPEED", ">MEMORY", ">FREE DISK", ""], cluster.sites.iter().map(site))
        + "\n"
        + &table(["SITE", "MACHINE", "WORKER", "SPEED", ">BLOCKS", ">SWEEPS", ""], everybody().map(worker))
        + &links(&cluster.links)
}

/// "2 guests with 64 threads at north", unless there are none.
pub fn guests_by_site(guests: &[Worker]) -> Option<String> {
    let at_site = |guests: &[Worker]| {
        let threads = many(guests.iter().map(|guest| u64::from(guest.threads)).sum::<u64>(), "thread");
        format!("{} with {threads} at {}", many(guests.len() as u64, "guest"), guests[0].site)
    };
    let sites = Vec::from_iter(guests.chunk_by(|one, other| one.site == other.site).map(at_site));
    (!sites.is_empty()).then(|| sites.join(", "))
}

fn links(links: &[Link]) -> String {
    let row = |link: &Link| {
        let (sent, waiting) =
            (indicatif::DecimalBytes(link.sent_bytes).to_string(), count(link.waiting_messages.into()));
        let age = link.median_age_s().map_or("-".into(), seconds);
        [format!("{} → {}", link.from, link.to), sent, waiting, seconds(link.round_trip_s), age]
    };
    let headings = ["LINK", ">SENT", ">WAITING", ">ROUND TRIP", ">AGE OF VALUES"];
    if links.is_empty() { String::new() } else { format!("\n{}", table(headings, links.iter().map(row))) }
}
