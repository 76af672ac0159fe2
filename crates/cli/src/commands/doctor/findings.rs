//! What the doctor makes of the answers: for each subject a summary, and the problems with what to do about them.

use std::collections::{BTreeMap, BTreeSet};

use console::style;
use freewheel_api::json::{Checkup, Cluster, Job, JobState, Loss, Survival, Worker};
use indicatif::DecimalBytes;
use serde::Serialize;

use crate::display::{backlog, many, seconds};

const LEAST_FREE_BYTES: u64 = 1 << 30;
/// A job waits for a sync before it is acknowledged, and again before it is certified.
const SLOW_SYNC_S: f64 = 0.5;
const SLOW_ROUND_TRIP_S: f64 = 1.0;
/// A fleet may well have machines that are five times slower than its quick ones, but not this many times.
const CRAWLING: f64 = 10.0;
const MOST_SHOWN: usize = 8;

#[derive(Serialize)]
pub struct Finding {
    subject: &'static str,
    summary: String,
    /// Each says what to do.
    pub problems: Vec<String>,
}

/// A worker's name, and what it found.
pub type Examined = (String, Checkup);

pub fn workers(cluster: &freewheel_api::Result<Cluster>, examined: &[Examined], mut problems: Vec<String>) -> Finding {
    let versions = Vec::from_iter(BTreeSet::from_iter(examined.iter().map(|(_, it)| it.version.as_str())));
    problems.extend((versions.len() > 1).then(|| "the workers' versions differ; run one everywhere".into()));
    problems.extend(cluster.iter().flat_map(ailing_workers));
    problems.extend(crawling_workers(examined));
    problems.extend(cluster.iter().filter_map(missing_voters));
    problems.extend(cluster.as_ref().err().map(|error| format!("no coordinator answers ({error}); see to etcd first")));
    let summary = match examined.len() {
        0 => "none answers".into(),
        count => format!("{count} answered, with version {}", versions.join(" and ")),
    };
    Finding::new("workers", summary, problems)
}

fn missing_voters(cluster: &Cluster) -> Option<String> {
    let missing = Vec::from_iter(cluster.voters.iter().filter(|it| !it.present).map(|it| it.machine.as_str()));
    (2 * missing.len() > cluster.voters.len()).then(|| {
        format!(
            "most voters are missing, so nothing is answered; start {} with their disks, or `freewheel forget` those that \
             are gone for good",
            crate::display::some_of(&missing)
        )
    })
}

/// `None` if there are none. That one has gone is no problem.
pub fn guests(cluster: &Cluster) -> Option<Finding> {
    let problem = |guest: &Worker| {
        let (name, why) = (name_of(guest), guest.trouble.as_ref().or(guest.set_aside.as_ref()));
        let detour = || {
            Some(format!(
                "{name} reaches {} only through a worker; mend the network between them",
                guest.detours.first()?
            ))
        };
        why.map(|why| format!("{name} is of little use: {why}; see to its machine, or stop it")).or_else(detour)
    };
    let summary = crate::display::guests_by_site(&cluster.guests)?;
    Some(Finding::new("guests", summary, cluster.guests.iter().filter_map(problem).collect()))
}

/// The workers that belong to another cluster than the first does.
pub fn strangers<'a>(mut examined: impl Iterator<Item = &'a Examined>) -> Vec<String> {
    let Some((first, ours)) = examined.next() else { return Vec::new() };
    let problem = |(name, _): &Examined| {
        format!(
            "{name} and {first} are of two different clusters; give all workers the same members of etcd and prefix"
        )
    };
    examined.filter(|(_, theirs)| theirs.cluster != ours.cluster).map(problem).collect()
}

fn crawling_workers(examined: &[Examined]) -> impl Iterator<Item = String> {
    let mut speeds = Vec::from_iter(examined.iter().map(|(_, checkup)| checkup.speed));
    speeds.sort_by(f64::total_cmp);
    let brisk_speed = speeds.get(speeds.len() * 3 / 4).copied().unwrap_or(0.0);
    examined.iter().filter(move |(_, checkup)| CRAWLING * checkup.speed < brisk_speed).map(move |(name, checkup)| {
        let percent = 100.0 * checkup.speed / brisk_speed;
        format!("{name} computes at {percent:.0}% of the usual speed; see to its machine, or drain it")
    })
}

fn ailing_workers(cluster: &Cluster) -> Vec<String> {
    // A whole site that is out of reach is one problem, and not one for each worker.
    let is_in_reach = |worker: &&Worker| cluster.sites.iter().all(|site| site.name != worker.site || site.reachable);
    let ailment = |worker: &Worker| {
        let what = match worker {
            Worker { alive: false, .. } => {
                format!("is silent; restart it, or if it is gone for good, `freewheel forget {}`", worker.machine)
            }
            Worker { set_aside: Some(why), .. } => {
                format!("is set aside, since {why}; see to its machine, or drain it")
            }
            Worker { trouble: Some(trouble), .. } => format!("is in trouble: {trouble}"),
            _ => return None,
        };
        Some(format!("{} {what}", name_of(worker)))
    };
    cluster.workers.iter().filter(is_in_reach).filter_map(ailment).collect()
}

pub fn name_of(worker: &Worker) -> String {
    format!("{} ({})", worker.machine, worker.id)
}

pub fn certificates(examined: &[Examined]) -> Finding {
    let expiring = examined.iter().filter(|(_, checkup)| !checkup.certificate_lasts);
    let problems = expiring.map(|(name, _)| format!("that of {name} expires within 30 days; issue a new one"));
    Finding::new("certificates", "from our authority, and the token is accepted".into(), problems.collect())
}

pub fn disks(examined: &[Examined], cluster: Option<&Cluster>) -> Finding {
    let problem = |(name, checkup): &Examined| match checkup.disk? {
        disk if disk.free_bytes < LEAST_FREE_BYTES => {
            Some(format!("{name} has {} free; delete old jobs, or make room", DecimalBytes(disk.free_bytes)))
        }
        disk => (disk.sync_s > SLOW_SYNC_S)
            .then(|| format!("{name} took {} to sync; give it a local disk", seconds(disk.sync_s))),
    };
    let unwritable = |(name, checkup): &Examined| {
        Some(format!(
            "{name} cannot write to its folder: {}; mend it, or drain the worker",
            checkup.disk_trouble.as_ref()?
        ))
    };
    let disks = || examined.iter().filter_map(|(_, checkup)| checkup.disk);
    let free = DecimalBytes(disks().map(|disk| disk.free_bytes).min().unwrap_or(0));
    let sync = seconds(disks().map(|disk| disk.sync_s).fold(0.0, f64::max));
    let problems = examined.iter().filter_map(|worker| unwritable(worker).or_else(|| problem(worker)));
    let passed_over = examined.iter().flat_map(|(name, checkup)| {
        checkup.passed_over.iter().map(move |file| {
            format!(
                "{name} has changes that a restore left out, or that were made on an old copy of etcd, in {file}; \
                 to go back to them, stop the workers and give that file to `freewheel restore`. To give them up, remove it"
            )
        })
    });
    let problems = problems.chain(passed_over);
    let mut summary = format!("at least {free} free, and a sync takes at most {sync}");
    let keepers =
        cluster.iter().flat_map(|it| &it.workers).filter(|worker| worker.alive && worker.unclaimed > 0).count();
    if keepers > 0 {
        summary += &format!(
            "; files that etcd has no record of are kept on {}. Unless it was restored from a backup, free them with \
             `freewheel delete --unclaimed`",
            many(keepers as u64, "worker")
        );
    }
    Finding::new("disks", summary, problems.collect())
}

pub fn etcd(examined: &[Examined]) -> Finding {
    let mut members = BTreeMap::<&str, Vec<&str>>::new();
    for member in examined.iter().flat_map(|(_, checkup)| &checkup.etcd) {
        members.entry(&member.address).or_default().extend(member.trouble.as_deref());
    }
    let problem = |(address, troubles): (&&str, &Vec<&str>)| {
        let (why, workers) = (troubles.first()?, many(troubles.len() as u64, "worker"));
        Some(format!(
            "{workers} cannot read through {address} ({why}); mend the network, or restart it if its disk is as it left \
             it. If that is lost or rolled back, start it on an empty folder, and it joins anew"
        ))
    };
    let nearest = examined.iter().filter_map(|(_, checkup)| checkup.etcd.first()?.read_s).reduce(f64::max);
    let reads = nearest.map(|nearest| format!(", and a read through the nearest takes at most {}", seconds(nearest)));
    let summary = many(members.len() as u64, "member") + &reads.unwrap_or_default();
    let alarm = examined.iter().any(|(_, checkup)| checkup.etcd_is_full).then(|| {
        "it is full (alarm NOSPACE), and takes no write; run `freewheel etcd --make-room`, or `freewheel cluster up` if \
         that started it"
            .into()
    });
    let crowding = examined
        .iter()
        .any(|(_, checkup)| checkup.etcd_is_half_full)
        .then(|| "it is half full, so no new work is taken; delete old batches, jobs and models".into());
    Finding::new("etcd", summary, members.iter().filter_map(problem).chain(alarm.or(crowding)).collect())
}

/// `None` for a cluster that has none.
pub fn gateways(examined: &[Examined]) -> Option<Finding> {
    let mut gateways = BTreeMap::<_, Vec<&str>>::new();
    for gateway in examined.iter().flat_map(|(_, checkup)| &checkup.gateways) {
        gateways.entry((&gateway.site, &gateway.address)).or_default().extend(gateway.trouble.as_deref());
    }
    let problems = gateways.iter().filter_map(|((site, address), troubles)| {
        let (why, workers) = (troubles.first()?, many(troubles.len() as u64, "worker"));
        Some(format!("{workers} cannot enter {site} at {address} ({why}); start that gateway, or see to the firewalls"))
    });
    let summary = format!("{}, each tried from the other sites", many(gateways.len() as u64, "gateway"));
    (!gateways.is_empty()).then(|| Finding::new("gateways", summary, problems.collect()))
}

pub fn links(cluster: &Cluster, examined: &[Examined]) -> Finding {
    let cut_off = cluster.sites.iter().filter(|site| !site.reachable);
    let cut_off = cut_off.map(|site| {
        let name = &site.name;
        format!("{name} is out of reach; bring it back, or else load its models again and `freewheel forget {name}`")
    });
    let named = |id: &String| cluster.workers.iter().find(|other| other.id == *id).map_or(id.clone(), name_of);
    // A worker that answers nobody is a problem of its own.
    let answering = BTreeSet::from_iter(examined.iter().map(|(name, _)| name));
    let cuts = examined.iter().flat_map(|(name, checkup)| {
        let peers = checkup.out_of_reach.iter().map(named).filter(|peer| answering.contains(peer));
        peers.map(move |peer| format!("{name} cannot connect to {peer}; mend the network between them"))
    });
    let detours = cluster.workers.iter().filter(|worker| worker.alive).flat_map(|worker| {
        worker.detours.iter().map(|peer| {
            let peer = named(peer);
            format!("{} reaches {peer} only through a third worker; mend the network between them", name_of(worker))
        })
    });
    let slow = cluster.links.iter().filter(|link| link.round_trip_s > SLOW_ROUND_TRIP_S);
    let slow = slow.map(|it| format!("{} waits {} for {}; check that link", it.from, seconds(it.round_trip_s), it.to));
    let summary = match cluster.links.iter().map(|link| link.round_trip_s).reduce(f64::max) {
        Some(longest) => {
            format!("{}, and the longest round trip is {}", many(cluster.sites.len() as u64, "site"), seconds(longest))
        }
        None => many(cluster.sites.len() as u64, "site"),
    };
    Finding::new("links", summary, cut_off.chain(cuts).chain(detours).chain(slow).collect())
}

pub fn copies(cluster: &Cluster, losses: freewheel_api::Result<Vec<Loss>>) -> Finding {
    let problems = cluster.sites.iter().filter(|site| site.reachable).filter_map(|site| match site.short_of_copies {
        _ if site.machines < 2 => Some(format!("{} cannot keep two copies; start another machine there", site.name)),
        0 => None,
        short => {
            Some(format!("{} has {} short of a copy; those in reach are being copied", site.name, many(short, "blob")))
        }
    });
    let losses = losses.map_or_else(|error| vec![error.message], |all| all.into_iter().map(|it| it.message).collect());
    let problems: Vec<_> = problems.chain(losses).collect();
    let summary = if problems.is_empty() { "everything is on two machines" } else { "some are missing" };
    Finding::new("copies", summary.into(), problems)
}

/// A backlog is no problem, since there is one after every job. One that cannot shrink is.
pub fn results(survival: freewheel_api::Result<Survival>) -> Finding {
    let all = match survival {
        Ok(all) => all,
        Err(error) => return Finding::new("results", "their copies cannot be counted".into(), vec![error.message]),
    };
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    all.results.iter().for_each(|result| groups.entry(result.outlook()).or_default().push(result.job));
    let group = |(outlook, jobs): (String, Vec<u64>)| match jobs[..] {
        [job] => format!("that of job {job} {outlook}"),
        _ => format!("{}, up to that of job {}, {outlook}", jobs.len(), jobs[jobs.len() - 1]),
    };
    let parts = Vec::from_iter(groups.into_iter().map(group).chain(backlog(&all)));
    let full = all.sites_without_room.iter().filter(|_| backlog(&all).is_some());
    let problems =
        full.map(|site| format!("{site} has no room for other sites' results; delete old jobs, or add disks"));
    Finding::new("results", if parts.is_empty() { "none yet".into() } else { parts.join("; ") }, problems.collect())
}

pub fn jobs(unended: freewheel_api::Result<Vec<Job>>) -> Finding {
    match unended {
        Ok(jobs) => {
            let paused = jobs.iter().filter(|job| job.state == JobState::Paused);
            let problems =
                paused.map(|job| format!("job {} is paused: {}", job.id, job.message.as_deref().unwrap_or("")));
            let running = jobs.iter().find(|job| job.state == JobState::Running);
            let wait = running.and_then(|job| Some(format!(", and job {} is {}", job.id, job.message.as_ref()?)));
            Finding::new("jobs", format!("{} unfinished{}", jobs.len(), wait.unwrap_or_default()), problems.collect())
        }
        Err(error) => Finding::new("jobs", "they cannot be read".into(), vec![error.message]),
    }
}

impl Finding {
    fn new(subject: &'static str, summary: String, mut problems: Vec<String>) -> Self {
        problems.sort();
        Self { subject, summary, problems }
    }

    pub fn text(&self) -> String {
        let mark = if self.problems.is_empty() { style("✓").green() } else { style("✗").red() };
        let mut text = format!("{} {:<12}  {}\n", mark.bold(), self.subject, style(&self.summary).dim());
        text.extend(self.problems.iter().take(MOST_SHOWN).map(|problem| format!("    {problem}\n")));
        text.extend(
            (self.problems.len() > MOST_SHOWN).then(|| format!("    and {} more\n", self.problems.len() - MOST_SHOWN)),
        );
        text
    }
}
