//! What people do to a series, and what they must find in the end.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use freewheel_protocol::{
    JobId, JobState, Keep, Making, Member, Membership, Refusal, Reply, Request, SeriesRecord, SeriesRequest,
    SeriesSpec, SeriesState,
};

use super::Plot;
use crate::{Breach, Client, Promise, audit::require, world::Cue};

/// A command is run again only because of a user's own doing, or a past that was destroyed.
const MOST_RUNS: usize = 12;

impl Plot {
    /// Runs the command until it has got to the end. The first few runs may be interrupted.
    pub async fn insist(&self) -> Result<(), Breach> {
        let (client, mut dice) = (self.client(), self.dice());
        for _ in 0..dice.pick(&[0, 0, 1, 2]) {
            let series = self.run(&client, dice.count(0..=self.members() as usize) as u32).await?.0;
            self.simulation.sleep(dice.seconds(0.01, 3.0)).await;
            if dice.chance(0.5) {
                client.ask(Request::CancelSeries { series: series.id, attempt: series.spec.attempt }).await?.ok();
                self.count("transient runs taken up again");
            } else if dice.chance(0.5) {
                self.lengthen();
            }
            self.count("commands interrupted");
        }
        self.run_to_the_end(&client).await?;
        if self.lengthen() {
            // Its last step may go to the archive meanwhile.
            self.simulation.sleep(dice.seconds(0.01, 10.0)).await;
            self.run_to_the_end(&client).await?;
        }
        Ok(())
    }

    fn lengthen(&self) -> bool {
        self.length.replace(self.members()) < self.members()
    }

    async fn run_to_the_end(&self, client: &Client) -> Result<Arc<SeriesRecord>, Breach> {
        for _ in 0..MOST_RUNS {
            if let (series, true) = self.run(client, u32::MAX).await? {
                return Ok(series);
            }
        }
        Err(Promise::Progress.broken(format!("a series was run {MOST_RUNS} times, and never finished")))
    }

    /// One run of the command, which dies once it has heard so many members. Returns whether it need not be run again.
    async fn run(&self, client: &Client, patience: u32) -> Result<(Arc<SeriesRecord>, bool), Breach> {
        self.give_up_destroyed_heads(client).await?;
        let series = self.begin(client).await?;
        let (id, attempt, mut from, mut read) = (series.id, series.spec.attempt, 0, None);
        loop {
            let news = match client.ask(Request::WatchSeries { series: id, attempt, from }).await? {
                Ok(Reply::SeriesNews(news)) if news.attempt == attempt || !self.is_chain => news,
                // Two users would take up a step that cannot be certified for ever.
                Ok(Reply::SeriesNews(_)) => return Ok((series, !self.simulation.auditor().setbacks.is_empty())),
                // It has gone with the last of its jobs.
                Err(Refusal::NotFound(_)) => return Ok((series, true)),
                other => return Err(Promise::TrueAnswers.broken(format!("a reader was told {other:?}"))),
            };
            if news.members.is_empty() {
                client.ask(Request::Collected { series: id, attempt, discards: self.discards }).await?.ok();
                // The auditor judges a method that has failed.
                let has_failed = news.state == SeriesState::Failed && !self.simulation.auditor().setbacks.is_empty();
                return Ok((series, news.state == SeriesState::Finished || has_failed));
            }
            for member in news.members {
                if from == patience {
                    return Ok((series, false));
                }
                let own = member.filter(|_| self.discards).map(|it| (Membership { series: id, index: from }, it.job));
                from += 1;
                let is_needed = self.is_chain || !from.is_multiple_of(self.conduct.steps);
                let before = std::mem::replace(&mut read, own.filter(|_| is_needed));
                for (member, job) in before.into_iter().chain(own.filter(|_| !is_needed)) {
                    self.simulation.auditor().expect_deletion(job.0);
                    client
                        .ask(Request::DiscardMember { member, job, extract: Some(job.to_string()), reader: None })
                        .await?
                        .ok();
                    self.count("steps discarded");
                }
            }
        }
    }

    /// As a paused step advises, if more machines were destroyed than the promises allow.
    async fn give_up_destroyed_heads(&self, client: &Client) -> Result<(), Breach> {
        let latest = self.record().filter(|it| it.spec.is_chain && it.is_over()).and_then(|it| it.certified().last());
        let job = latest.and_then(|step| self.simulation.auditor().catalog.jobs.get(&step.job).cloned());
        if let Some(job) = job.filter(|job| job.result.is_some_and(|heads| client.is_destroyed(heads))) {
            self.simulation.auditor().expect_deletion(job.id.0);
            client.ask(Request::DeleteJob(job.id)).await?.ok();
        }
        Ok(())
    }

    async fn begin(&self, client: &Client) -> Result<Arc<SeriesRecord>, Breach> {
        loop {
            let (length, follows) = (self.length.get(), Some(self.simulation.world().store.version()));
            let spec =
                SeriesSpec::new("run".into(), self.model, "plan".into(), length, self.is_chain, self.conduct.clone());
            let request = SeriesRequest {
                from_job: self.origin.filter(|_| !self.from_last),
                from_last: self.from_last,
                needs_start: self.conduct.making == Making::InTurn,
                extends: self.record().filter(|it| it.spec.length < length).map(|it| (it.id, it.spec.length)),
                takes_extracts: self.discards,
                is_awaited: self.from_last,
                ..SeriesRequest::new(spec, follows)
            };
            match client.ask(Request::BeginSeries(request.clone().into())).await? {
                Ok(Reply::Series(series)) => {
                    let is_from_origin = series.spec.start.map(|start| start.job) == self.origin;
                    require!(TrueAnswers, is_from_origin || !self.is_chain, "steps start from {:?}", series.spec.start);
                    request.extends.iter().for_each(|_| self.count("chains lengthened"));
                    return Ok(series);
                }
                // Another user has just cancelled it, or deleted a member, or asks for another length.
                Err(Refusal::Stale(_)) => {}
                // That may not have been committed yet.
                Err(Refusal::Conflict(_)) if self.length.get() != length => {}
                Err(Refusal::Conflict(_))
                    if self.record().is_some_and(|it| it.spec.length != length || length == self.members()) => {}
                other => return Err(Promise::TrueAnswers.broken(format!("a series was begun with {other:?}"))),
            }
        }
    }

    fn record(&self) -> Option<Arc<SeriesRecord>> {
        self.simulation.auditor().catalog.series.values().next_back().cloned()
    }

    /// Deletes a few members at the very moment that they are certified.
    pub async fn meddle(&self) -> Result<(), Breach> {
        let (client, mut dice) = (self.client(), self.dice());
        for _ in 0..dice.pick(&[0, 0, 1, 3]) {
            let (index, deadline) =
                (dice.count(0..=self.members() as usize - 1), self.simulation.now() + Duration::from_secs(20));
            let victim = || self.record()?.member(index as u32).filter(Member::is_certified).map(|it| it.job);
            while victim().is_none() && self.simulation.now() < deadline {
                self.simulation.wait_for(Some(Cue::Committed), Duration::from_secs(1)).await;
            }
            // Scenarios can do without their start.
            let origin = self.origin.filter(|_| self.from_last && !self.is_chain && dice.chance(0.3));
            if let Some(job) = origin.or(victim()) {
                self.simulation.auditor().expect_deletion(job.0);
                match client.ask(Request::DeleteJob(job)).await? {
                    Ok(_) => self.count("members deleted at once"),
                    Err(Refusal::Conflict(_)) => self.count("deletions refused for a series' sake"),
                    Err(other) => return Err(Promise::TrueAnswers.broken(format!("a deletion was refused: {other}"))),
                }
            }
        }
        Ok(())
    }

    /// With nobody in its way, the command gets every answer. The series then holds nothing that it should have deleted.
    pub async fn conclude(&self) -> Result<(), Breach> {
        let client = self.client();
        let is_sound = |index: u32| self.unsound.range(index - index % self.conduct.steps..=index).next().is_none();
        let has_all = |it: &SeriesRecord| {
            (0..self.members()).all(|at| it.member(at).is_some_and(|member| member.is_certified()) == is_sound(at))
        };
        let mut tries = 0..MOST_RUNS;
        let series = loop {
            self.run_to_the_end(&client).await?;
            match self.record().filter(|_| self.simulation.auditor().setbacks.is_empty()) {
                Some(series) if has_all(&series) && series.is_over() => break series,
                Some(series) => require!(Progress, tries.next().is_some(), "a series lacks answers: {series:?}"),
                None => return Ok(()),
            }
        };
        // One step may stay beside the last, if the disks show that it is the safer.
        let mut last = series.member(self.members() - 1).filter(|_| self.is_chain);
        for (index, member) in (0..).zip(series.members.iter().flatten()) {
            let is_unwanted = match &self.conduct.keep {
                _ if self.is_chain && index + 1 == self.members() => false,
                Keep::All => false,
                Keep::Steps(kept) => !kept.contains(&index),
                Keep::Extracts => true,
            };
            if is_unwanted && !member.is_deleted {
                let is_safer =
                    |last: Member| self.simulation.auditor().is_safer(member.job, last.job, &self.simulation.world());
                let may_stay = member.is_released && last.take().is_some_and(is_safer);
                require!(Tidy, may_stay, "member {index} was not to be kept: {member:?}");
                self.count("steps kept for being safer than the last");
            }
        }
        self.count("series finished");
        if series.spec.is_batch() {
            self.simulation.auditor().expect_deletion(series.id.0);
            // A late repeat of the command may have begun it again.
            if client.ask(Request::DeleteBatch(series.id)).await?.is_ok() {
                self.simulation.auditor().judge_remains(series.id)?;
            }
        }
        Ok(())
    }

    /// Never returns. It times the members' jobs, and does for a simulation's paused step what its message advises.
    pub async fn nurse(&self) -> Result<(), Breach> {
        let (client, mut took) = (self.client(), BTreeMap::<JobId, Duration>::new());
        loop {
            let since = self.simulation.now().max(self.simulation.calm_from());
            self.simulation.sleep(Duration::from_secs(1)).await;
            let jobs = Vec::from_iter(self.simulation.auditor().catalog.jobs.values().cloned());
            let calm = self.simulation.now().saturating_sub(since);
            for job in jobs.iter().filter(|job| !job.state.has_ended() && job.state != JobState::Queued) {
                let took = took.entry(job.id).or_default();
                *took += calm.mul_f64(self.simulation.auditor().share_of(job));
                if *took > self.simulation.limits.get().job {
                    self.simulation.auditor().note_slowness(job, *took);
                }
                let Some(place) = job.member.filter(|_| job.state == JobState::Paused) else { continue };
                if job.past().is_some_and(|past| client.is_destroyed(past)) {
                    self.count("steps whose past was destroyed");
                    self.simulation.auditor().expect_cancellation(job.id);
                    client.ask(Request::Cancel(job.id)).await?.ok();
                } else if self.is_chain && self.conduct.making == Making::Ahead {
                    let order = self.simulation.auditor().order_with_key(&job.key).expect("it was submitted");
                    self.make(&client, place.series, &order, None).await?.ok();
                }
            }
        }
    }
}
