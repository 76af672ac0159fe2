//! Keeping a running job's record true.

use super::Run;
use crate::{
    JobId, JobRecord, JobState, Time,
    coordinator::{
        Coordinator,
        sites::Sites,
        vigil::{HoldUp, STUCK},
    },
    name_blocks,
};

/// A run that began while its right-hand side was being made is charged for that with at most this share of its time limit.
const SHARE_OF_LIMIT: f64 = 0.1;

impl Run {
    pub fn seconds_left(&self, now: Time, limit_s: f64) -> f64 {
        limit_s - (self.elapsed_s(now) - (self.job.head_start_s - SHARE_OF_LIMIT * limit_s).max(0.0))
    }
}

impl Coordinator {
    pub(super) fn keep_record(&mut self, now: Time, id: JobId, sites: &Sites) {
        if let Some(why) = self.starvation(now, id, sites) {
            return self.end(now, id, JobState::NotCertified, Some(why));
        }
        if let Some(run) = self.runs.get(&id)
            && let Some(why) = run.order.culprits().into_iter().find_map(|it| sites.defect(it))
        {
            self.tracks.spoil(&run.order);
            return self.end(now, id, JobState::NotCertified, Some(why));
        }
        let is_cut_off = self.runs.get(&id).is_some_and(|run| sites.unreachable(&run.layout).is_some());
        let leaves_with_its_series =
            |job| is_cut_off && self.place_of(job).is_some_and(|it| self.can_leave(it.0, sites));
        let may_move = self.job(id).is_some_and(|job| self.may_move(job) || leaves_with_its_series(job));
        let lacks_room = may_move && self.job(id).is_some_and(|job| self.lacks_room_to_move(job, sites));
        let stranded = self.runs.get(&id).filter(|run| may_move && sites.away(&run.layout).is_some());
        let outlook = stranded.map(|run| self.outlook(run.order.model, sites)).unwrap_or_default();
        let sharers = self.runs.len() as u32;
        let Some(run) = self.runs.get_mut(&id) else { return };
        // Whatever a job does takes as many times longer as there are jobs to share the workers.
        run.job.stuck_after = run.job.stuck_after.max(STUCK * sharers);
        let job = &self.ledger.wanted.jobs[&run.order.job];
        if let Some(limit) = job.options.time_limit_s.filter(|&limit| run.seconds_left(now, limit) <= 0.0) {
            return self.steer(now, id, |strategy| strategy.give_up(format!("the time limit of {limit} s ran out")));
        }
        if run.progress.mutuality.is_broken(&run.layout) {
            let why = "some block lists a neighbour that does not list it, so they are not one system; cut it and load it again";
            return self.end(now, id, JobState::NotCertified, Some(why.into()));
        }
        if run.progress.unsuited {
            return self.steer(now, id, |strategy| strategy.handle_unsuited());
        }
        if run.vigil.is_stuck(now, run.job.stuck_after) {
            run.job.stuck_after *= 2;
            run.note(now, "set everything up anew, since some block had stopped hearing from its neighbours".into());
            return self.steer(now, id, |strategy| strategy.restart(true));
        }
        let (state, message, missing) = match run.vigil.lasting_hold_up(now).cloned() {
            Some(HoldUp::Missing(blocks)) => {
                let advice = advice_on(job, may_move, lacks_room, &blocks, sites.unreachable(&run.layout));
                (JobState::Paused, Some(advice + &outlook), blocks)
            }
            Some(HoldUp::Waiting(what)) => (JobState::Running, Some(what), Vec::new()),
            None if run.vigil.is_short_of_blocks() && job.state == JobState::Paused => {
                (job.state, job.message.clone(), job.missing_blocks.clone())
            }
            None => (JobState::Running, run.vigil.lasting_wait(now), Vec::new()),
        };
        let has_old_news = run.job.events.first().is_some_and(|event| run.elapsed_s(now) > event.elapsed_s + 1.0);
        if (job.state, &job.message, &job.missing_blocks, job.method)
            != (state, &message, &missing, run.order.method_of_job())
            || has_old_news
        {
            let is_starting = state == JobState::Running && job.state != state;
            let job = self.edit_running_job(now, id);
            (job.state, job.message, job.missing_blocks) = (state, message, missing);
            if is_starting {
                self.keep_within_limits(now, id);
            }
        }
    }

    /// A running job's record, brought up to date.
    pub(in crate::coordinator) fn edit_running_job(&mut self, now: Time, id: JobId) -> &mut JobRecord {
        let run = self.runs.get_mut(&id).expect("a job is running");
        let job = self.ledger.edit_job(run.order.job).expect("it has been acknowledged");
        (job.elapsed_s, job.method) = (run.elapsed_s(now), run.order.method_of_job());
        run.job.events.drain(..).for_each(|event| job.add_event(event));
        job
    }

    pub(in crate::coordinator) fn end(&mut self, now: Time, id: JobId, state: JobState, message: Option<String>) {
        tracing::debug!(target: "timeline", "ended");
        self.edit_running_job(now, id).end(state, message);
        self.runs.remove(&id);
    }
}

fn advice_on(
    job: &JobRecord,
    may_move: bool,
    lacks_room: bool,
    missing: &[freewheel_model::BlockId],
    silent_site: Option<&str>,
) -> String {
    let remedy = match silent_site {
        Some(site) => format!(", since site {site} does not answer. Bring it back"),
        None => ". Start a worker that held one".into(),
    };
    if silent_site.is_some() && !may_move {
        return format!(
            "no copy of {} can be reached{remedy}. This job cannot move, since it or its series depends on earlier results. \
             If the site is gone for good, cancel it, and solve it or its series anew on the model loaded again",
            name_blocks(missing)
        );
    } else if lacks_room {
        return format!(
            "no copy of {} can be reached{remedy}. The other sites have no room for this job by its method. Give them \
             more workers, or cancel it and submit it without a method",
            name_blocks(missing)
        );
    } else if job.member.is_some() && job.is_time_step() {
        return format!(
            "no copy of {} can be reached{remedy}, or cancel the simulation and start it again. If it is the heads before \
             this step that are gone for good, delete the job that found them first",
            name_blocks(missing)
        );
    }
    let repeat = match job.member {
        Some(_) => "",
        None => {
            " (and, if the job had edits, stresses, a vector from a file or an audit, submit it again with the same key)"
        }
    };
    format!(
        "no copy of {} can be reached{remedy}, or load the same model again under the same name{repeat}. The job then resumes",
        name_blocks(missing)
    )
}
