//! Submits the members of each running [series](SeriesRecord) a little ahead of their turn, beside the coordinator.
//!
//! Making a member's data takes many trips between sites, and this hides them behind the solves of earlier members. The
//! feeder keeps nothing of its own: the record says which places are vacant, and the coordinator fills each only once. So a
//! new coordinator's feeder carries on where the old one died, and it does no harm if the old one is still at work.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use freewheel_node::containment::{Suspect, contain, contain_future};
use freewheel_protocol::{JobState, Member, Membership, RunningSeries, SeriesRecord, SeriesState};
use futures::FutureExt;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::Gateway;
use crate::{
    Client, Error, ErrorKind, Result,
    client::rows_of_step,
    json::{MemberKey, SeriesPlan, Submission, owner_named},
};

/// How often a worker asks itself whether it has series to see to, and how far they have come.
const INTERVAL: Duration = Duration::from_millis(50);
/// An obstacle such as a full disk does not go away in a moment.
const OBSTACLE_PAUSE: Duration = Duration::from_secs(2);
/// Repeating a member's submission makes its data again, and may not be what it lacks.
const REPEAT_PAUSE: Duration = Duration::from_secs(10);

/// Never returns.
pub(super) async fn feed_series(gateway: Arc<Gateway>, client: Client) {
    let mut feeders = BTreeMap::new();
    loop {
        let mut former = std::mem::take(&mut feeders);
        for running in gateway.handle.running_series().await {
            let series = &running.record;
            // What was under way for a batch that has moved would wait for the site that it has left.
            let attempt = (series.id, series.spec.attempt, series.moved_to);
            let mut feeder = match former.remove(&attempt) {
                Some(feeder) => feeder,
                None => match gateway.plan_of(series).await {
                    Err(error) if is_obstacle(&error) => continue,
                    plan => Feeder::new(&gateway, &client, series, plan),
                },
            };
            // Every later coordinator would meet the same panic, so the series must end.
            if let Err(defect) = contain(Suspect::Nobody, || feeder.look_at(&running)) {
                feeder.plan = Err(defect.into());
            }
            feeder.collect_outcomes();
            feeders.insert(attempt, feeder);
        }
        drop(former);
        sleep(INTERVAL).await;
    }
}

/// Of one attempt at one series. Dropping it stops whatever it has under way.
struct Feeder {
    gateway: Arc<Gateway>,
    client: Client,
    /// Which attempt at which series.
    name: String,
    tasks: JoinSet<(Chore, Result<()>)>,
    chores: BTreeMap<Chore, Progress>,
    /// Or why the series cannot go on at all.
    plan: Result<Arc<SeriesPlan>>,
    /// How many members had been certified when it last looked.
    certified: usize,
    has_swept: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Submit(u32),
    Repeat(u32),
    Refuse(u32),
    Discard(u32),
    Sweep,
    Report,
}

enum Progress {
    /// With what went wrong the last time.
    UnderWay(Option<Error>),
    Failed(Error, Instant),
}

impl Feeder {
    fn new(gateway: &Arc<Gateway>, client: &Client, series: &SeriesRecord, plan: Result<SeriesPlan>) -> Self {
        Self {
            gateway: gateway.clone(),
            client: client.clone(),
            name: format!("series-{}-{}", series.id, series.spec.attempt),
            tasks: JoinSet::new(),
            chores: BTreeMap::new(),
            plan: plan.map(Arc::new),
            certified: 0,
            has_swept: false,
        }
    }

    fn look_at(&mut self, RunningSeries { record: series, paused, obstacle }: &RunningSeries) {
        let plan = match self.plan.clone() {
            Ok(plan) => plan,
            Err(error) => return self.report(series, SeriesState::Failed, Some(error)),
        };
        // What failed ahead of its turn may succeed now, as when there was no room for it.
        let certified = series.members.iter().flatten().filter(|member| member.is_certified()).count();
        if std::mem::replace(&mut self.certified, certified) != certified {
            self.chores.retain(|_, progress| matches!(progress, Progress::UnderWay(_)));
        }
        for index in series.vacancies(plan.window()) {
            self.see_to(Chore::Submit(index), self.submit(series, &plan, index));
            if let Some(refusal) = self.refusal_of(series, index) {
                self.see_to(Chore::Refuse(index), self.gateway.clone().note_refusal(series.clone(), index, refusal));
            }
        }
        // It does for a member what the owner of any other job is advised to.
        for &index in paused.iter().filter(|_| obstacle.is_none()) {
            let repeat = self.submit(series, &plan, index);
            self.see_to(Chore::Repeat(index), async { repeat.then(|_| sleep(REPEAT_PAUSE)).map(Ok).await });
        }
        let needless =
            plan.needless(series).into_iter().filter(|&(index, _)| self.lasting_error(Chore::Discard(index)).is_none());
        let needless = Vec::from_iter(needless.take(plan.window()));
        for &(index, member) in &needless {
            let (gateway, client, series) = (self.gateway.clone(), self.client.clone(), series.clone());
            let discard = match *plan {
                SeriesPlan::Simulation(_) => discard(gateway, client, series, index, member).boxed(),
                SeriesPlan::Batch(_) => gateway.keep_extract(client, series, plan.clone(), index, member).boxed(),
            };
            self.see_to(Chore::Discard(index), discard);
        }

        // The end is recorded last of all, since no feeder comes back to a series that has ended.
        let (state, error) = self.verdict(series);
        // A member counts as deleted once its job has gone, while its model has yet to follow.
        let is_discarding = self.chores.iter().any(|it| matches!(it, (Chore::Discard(_), Progress::UnderWay(_))));
        let state = if needless.is_empty() && !is_discarding { state } else { SeriesState::Running };
        // An earlier feeder may have died between a member's job and its model.
        if state == SeriesState::Finished && !self.has_swept && self.lasting_error(Chore::Sweep).is_none() {
            let (client, owner) = (self.client.clone(), owner_named(series.id));
            return self.see_to(Chore::Sweep, async move { client.discard_models_of(&owner).await });
        }
        let obstacle = obstacle.as_ref().filter(|_| state == SeriesState::Running).map(Error::unavailable);
        self.report(series, state, obstacle.or(error));
    }

    fn submit(&self, series: &SeriesRecord, plan: &SeriesPlan, index: u32) -> impl Future<Output = Result<()>> + use<> {
        let (client, member) = (self.client.clone(), Some(Membership { series: series.id, index }));
        let key = Some(MemberKey { series: series.id.0, attempt: series.spec.attempt, index }.text());
        let submission = Submission { key, member, model: series.model().to_string(), ..plan.member(index) };
        async move { client.submit_stored(&submission).await.map(drop) }
    }

    /// Why a member of a batch can have no job. One that finds no room is given up only if no earlier one could make some.
    fn refusal_of(&self, series: &SeriesRecord, index: u32) -> Option<Error> {
        let error = self.lasting_error(Chore::Submit(index)).filter(|_| !series.spec.is_chain)?;
        let is_first = series.vacancies(1).next() == Some(index);
        (error.kind != ErrorKind::TooLarge || is_first).then(|| error.clone())
    }

    /// A fault is waited out. But a chain cannot go past bad input or an uncertified step, once it has got that far.
    fn verdict(&self, series: &SeriesRecord) -> (SeriesState, Option<Error>) {
        let is_settled = |outcome| outcome == JobState::Converged || !series.spec.is_chain;
        let mut members = (0..).zip(&series.members);
        match members.find(|(_, member)| !member.and_then(|member| member.outcome).is_some_and(is_settled)) {
            None => (SeriesState::Finished, None),
            Some((_, Some(Member { outcome: Some(_), .. }))) => (SeriesState::Failed, None),
            Some((_, Some(_))) => (SeriesState::Running, None),
            Some((index, None)) => {
                match (self.lasting_error(Chore::Submit(index)), self.chores.get(&Chore::Submit(index))) {
                    (Some(error), _) if series.spec.is_chain => (SeriesState::Failed, Some(error.clone())),
                    (_, Some(Progress::Failed(error, _) | Progress::UnderWay(Some(error)))) => {
                        (SeriesState::Running, Some(error.clone()))
                    }
                    _ => (SeriesState::Running, None),
                }
            }
        }
    }

    fn report(&mut self, series: &Arc<SeriesRecord>, state: SeriesState, error: Option<Error>) {
        let note = error.map(|error| serde_json::json!(error).to_string());
        if (state, &note) != (series.state, &series.note) {
            let (gateway, series) = (self.gateway.clone(), series.clone());
            self.see_to(Chore::Report, async move { gateway.update_series(&series, state, note).await.map(drop) });
        }
    }

    /// To be called after looking at a record, so that a chore which is done is not begun again on one from before it.
    fn collect_outcomes(&mut self) {
        while let Some(Ok((chore, outcome))) = self.tasks.try_join_next() {
            // That of a submission is one member's failure. No other has a member to fail with it.
            if let Err(error @ Error { kind: ErrorKind::Defect, .. }) = &outcome
                && !matches!(chore, Chore::Submit(_))
            {
                self.plan = Err(error.clone());
            }
            self.has_swept |= chore == Chore::Sweep && outcome.is_ok();
            match outcome {
                Ok(()) => self.chores.remove(&chore),
                Err(error) => self.chores.insert(chore, Progress::Failed(error, Instant::now())),
            };
        }
    }

    /// Begins a chore, unless it is under way, or has just failed, or has failed for good.
    fn see_to(&mut self, chore: Chore, work: impl Future<Output = Result<()>> + Send + 'static) {
        let last_error = match self.chores.get(&chore) {
            None => None,
            Some(Progress::Failed(error, at))
                if (is_obstacle(error) || chore == Chore::Report) && at.elapsed() >= OBSTACLE_PAUSE =>
            {
                Some(error.clone())
            }
            Some(_) => return,
        };
        self.chores.insert(chore, Progress::UnderWay(last_error));
        let suspect = Suspect::request(&[format!("{} {chore:?}", self.name).as_bytes()]);
        let work = async move { contain_future(suspect, work).await? };
        self.tasks.spawn(work.map(move |outcome| (chore, outcome)));
    }

    fn lasting_error(&self, chore: Chore) -> Option<&Error> {
        if let Progress::Failed(error, _) = self.chores.get(&chore)? {
            Some(error).filter(|it| !is_obstacle(it))
        } else {
            None
        }
    }
}

/// Workers refuse one another's token while it is being changed, which says nothing of the member.
fn is_obstacle(error: &Error) -> bool {
    matches!(
        error.kind,
        ErrorKind::Unavailable | ErrorKind::UploadExpired | ErrorKind::Storage | ErrorKind::Unauthorized
    )
}

async fn discard(
    gateway: Arc<Gateway>,
    client: Client,
    series: Arc<SeriesRecord>,
    step: u32,
    member: Member,
) -> Result<()> {
    let rows_of_step = rows_of_step(&*gateway.layout(series.spec.model).await?).await?;
    // The store may have fewer times by now. The first step that it lacks will say so.
    let later_rows = rows_of_step.get(step as usize + 1..).unwrap_or_default();
    let discarded = client.discard_step(&owner_named(series.id), member.job.0, later_rows).await;
    discarded.inspect_err(|error| tracing::warn!("job {} has not been deleted: {error}", member.job))
}
