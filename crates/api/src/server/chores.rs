//! Does the [chores](Chore) of this worker's coordinator: whatever a series needs that takes its plan.
//!
//! Nothing is decided here. The coordinator says when each is wanted, and what follows from its outcome.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use freewheel_layered::results::Timetable;
use freewheel_node::containment::{Suspect, contain_future};
use freewheel_problem::Submission;
use freewheel_protocol::{
    Chore, ChoreFailure, ChoreOutcome, ChoreWork, Difference, Gravity, JobId, Membership, ModelId, Owner, Refusal,
    Repeat, Reply, Request, SeriesId, keys,
};
use quick_cache::sync::Cache;
use serde_json::json;
use tokio::{
    sync::Semaphore,
    task::{AbortHandle, JoinSet},
    time::timeout,
};

use super::{
    Gateway,
    gateway::{PATIENCE, ask},
    intake::Intake,
    rescues,
    rights::within,
    simulations::weight_of,
};
use crate::{
    Client, Error, ErrorKind, Result,
    client::grown,
    json::{Extract, Inputs, Job, SeriesPlan},
};

/// For each model, so that those which wait for an absent site keep no others out. Every one is a request that the
/// coordinator weighs at each step, and thousands would leave it no time for its users.
const CHORES_AT_ONCE: usize = 64;
/// This worker's way to the store may hang while the others' do not. Each step is then made by itself.
const TIME_TO_FORESEE: Duration = Duration::from_secs(10);

/// A series' plan, what its store held when its attempt began, and whose it is.
type Script = (SeriesPlan, Option<Inputs>, Owner);

struct Hand {
    gateway: Arc<Gateway>,
    client: Client,
    /// By series and attempt.
    plans: Cache<(SeriesId, u32), Arc<Script>>,
}

/// Never returns. Dropping it stops whatever is under way.
pub(crate) async fn do_chores(gateway: Arc<Gateway>, client: Client) {
    let (mut wanted, mut tasks) = (gateway.handle.chores(), JoinSet::new());
    let (hand, mut begun) = (Arc::new(Hand { gateway, client, plans: Cache::new(256) }), BTreeMap::new());
    let mut turns = BTreeMap::<ModelId, Arc<Semaphore>>::new();
    wanted.mark_changed();
    while wanted.changed().await.is_ok() {
        let (chores, mut former) = (wanted.borrow_and_update().clone(), std::mem::take(&mut begun));
        for chore in chores.iter() {
            let task = former.remove(&chore.id).unwrap_or_else(|| {
                let turns = turns.entry(chore.model).or_insert_with(|| Semaphore::new(CHORES_AT_ONCE).into());
                tasks.spawn(hand.clone().see_to(chore.clone(), turns.clone()))
            });
            begun.insert(chore.id, task);
        }
        former.values().for_each(AbortHandle::abort);
        while tasks.try_join_next().is_some() {}
        turns.retain(|_, turns| Arc::strong_count(turns) > 1);
    }
    tasks.abort_all();
    std::future::pending().await
}

impl Hand {
    async fn see_to(self: Arc<Self>, chore: Chore, turns: Arc<Semaphore>) {
        // A rescue is what the others may be waiting for.
        let is_a_rescue =
            matches!(chore.work, ChoreWork::Relocate | ChoreWork::Resubmit { .. } | ChoreWork::Carry { .. });
        let _turn = if is_a_rescue { None } else { turns.acquire().await.ok() };
        // The same for every coordinator, so that the crashes of one are counted by the next.
        let suspect = Suspect::request(&[format!("{} {} {:?}", chore.series, chore.attempt, chore.work).as_bytes()]);
        let outcome = async { contain_future(suspect, self.carry_out(&chore)).await? }.await;
        let outcome = outcome.unwrap_or_else(|error| failure(gravity(&error, &chore.work), error));
        let report = Request::EndChore { series: chore.series, chore: chore.id, outcome };
        while self.gateway.handle.request(report.clone(), PATIENCE).await == Err(Refusal::Unavailable) {
            tokio::task::yield_now().await;
        }
    }

    async fn carry_out(&self, chore: &Chore) -> Result<ChoreOutcome> {
        match &chore.work {
            ChoreWork::Relocate => return Ok(rescues::relocate(&self.gateway, &self.client, chore.model).await),
            ChoreWork::Resubmit { submission } => {
                return Ok(rescues::resubmit(&self.gateway, &self.client, chore.model, submission).await);
            }
            ChoreWork::Carry { job } => return Ok(rescues::carry(&self.gateway, &self.client, chore.model, *job).await),
            _ => {}
        }
        let read = async {
            let series = self.gateway.series(chore.series, &[keys::plan]).await?;
            Ok(Arc::new((SeriesPlan::of(&series)?, Inputs::of(&series), series.owner.clone())))
        };
        let (plan, inputs, owner) = &*match self.plans.get_or_insert_async(&(chore.series, chore.attempt), read).await {
            Err(error) if gravity(&error, &chore.work) != Gravity::Passing => {
                return Ok(failure(Gravity::Fatal, error));
            }
            plan => plan?,
        };
        let client = &self.client.clone().with_stores_of(owner.clone());
        let rights = self.gateway.rights_of(client);
        match &chore.work {
            ChoreWork::Make { index, key, from_job } => {
                let mut submission = Submission::of_member(plan, *index, *from_job);
                submission.grown = inputs.as_ref().map(|inputs| inputs.origin.clone().into());
                submission.request.key = Some(key.clone());
                within(rights, self.make(client, chore, plan, *index, submission)).await
            }
            ChoreWork::Foresee { steps } => {
                within(rights, self.foresee(client, chore, plan, inputs, steps.clone())).await
            }
            ChoreWork::Read { job, .. } => within(rights, self.read(client, chore, plan, *job)).await,
            ChoreWork::Relocate | ChoreWork::Resubmit { .. } | ChoreWork::Carry { .. } => {
                unreachable!("they need no plan")
            }
            ChoreWork::Describe => Ok(ChoreOutcome::Described(plan.conduct(false))),
        }
    }

    async fn make(
        &self,
        client: &Client,
        chore: &Chore,
        plan: &SeriesPlan,
        index: u32,
        mut submission: Submission,
    ) -> Result<ChoreOutcome> {
        submission.request.member = Some(Membership { series: chore.series, index });
        submission.request.model = chore.model.to_string();
        let submit = || Intake::see_through(&self.gateway, client, &submission);
        let job = match submit().await {
            // A model that it would have shared may just have gone with an earlier member.
            Err(Error { kind: ErrorKind::NotFound, .. }) => submit().await,
            job => job,
        }?;
        let (mut model, mut needs) = (ModelId(job.model), Vec::new());
        while let Some(record) = self.gateway.numbered_model(model).await.ok()
            && let Some(derivation) = record.derivation.as_ref().filter(|it| it.series() == Some(chore.series))
        {
            needs.push((model, Self::last_to_share(plan, index, derivation.difference).unwrap_or(index)));
            model = derivation.parent;
        }
        Ok(ChoreOutcome::Made(needs))
    }

    async fn foresee(
        &self,
        client: &Client,
        chore: &Chore,
        plan: &SeriesPlan,
        inputs: &Option<Inputs>,
        steps: Range<u32>,
    ) -> Result<ChoreOutcome> {
        let layout = grown(self.gateway.layout(chore.model).await?, inputs.as_ref().map(|it| &it.origin));
        let is_surveyed = inputs.as_ref().is_some_and(|it| !it.is_partial);
        let repeats = timeout(TIME_TO_FORESEE, client.repeats(&layout, &[], steps, is_surveyed)).await;
        let repeats = repeats.map_err(|_| Error::unavailable("the store is slow"))??;
        let by = if let SeriesPlan::Simulation(plan) = plan { plan.statistics } else { None };
        let repeat = |times: Timetable| {
            let weight = by.map(|by| weight_of(&times, times.first_step, by)).transpose()?;
            Ok(Repeat { timetable: Some(json!(times).to_string().into()), weight })
        };
        repeats
            .into_iter()
            .map(|times| times.map(repeat).transpose())
            .collect::<Result<_>>()
            .map(ChoreOutcome::Foreseen)
    }

    /// The last member that can use a model which was made for this one.
    fn last_to_share(plan: &SeriesPlan, index: u32, difference: Difference) -> Option<u32> {
        let SeriesPlan::Batch(plan) = plan else { return None };
        let (own, steps) = (plan.scenario(index), plan.steps_per_member());
        let shares = |other| own.shares_model_with(other, difference) && own.duration == other.duration;
        plan.members.iter().rposition(shares).map(|last| (last as u32 + 1) * steps - 1)
    }

    async fn read(&self, client: &Client, chore: &Chore, plan: &SeriesPlan, job: JobId) -> Result<ChoreOutcome> {
        let SeriesPlan::Batch(plan) = plan else { return Err(Error::invalid("only a batch has extracts")) };
        let job = Job::from(&*self.gateway.job(job.0).await?);
        // The batch must not wait for the site that it has left. The job stays, like any whose result is there.
        let has_moved = plan.each.model != chore.model.to_string();
        if job.certified && has_moved && self.is_at_an_absent_site(ModelId(job.model)).await? {
            return Err(Error::conflict(format!("the result of job {} is at a site that is absent", job.id)));
        }
        let job = Job { history: Vec::new(), events: Vec::new(), ..job };
        let mut extract = client.observe(job, &plan.keep_only).await?;
        let room = plan.room_for_wells(extract.values.as_ref().map_or(0, Vec::len));
        extract.shortfall = extract.shortfall.map(|it| it.listing(room));
        Ok(ChoreOutcome::Read(extract.stored()))
    }

    async fn is_at_an_absent_site(&self, model: ModelId) -> Result<bool> {
        let layout = self.gateway.layout(model).await?;
        let sites = ask!(self.gateway, Request::Cluster, Reply::Cluster(cluster) => cluster.sites)?;
        Ok(sites.iter().any(|site| site.absent && layout.sites.contains(&site.name)))
    }
}

fn gravity(error: &Error, work: &ChoreWork) -> Gravity {
    match error.kind {
        // Workers refuse one another's token while it is being changed, which says nothing of the member.
        ErrorKind::Unavailable | ErrorKind::UploadExpired | ErrorKind::Storage | ErrorKind::Unauthorized => {
            Gravity::Passing
        }
        ErrorKind::TooLarge => Gravity::NoRoom,
        // That of a submission is one member's failure. No other has a member to fail with it.
        ErrorKind::Defect if !matches!(work, ChoreWork::Make { .. }) => Gravity::Fatal,
        _ => Gravity::Lasting,
    }
}

fn failure(gravity: Gravity, mut error: Error) -> ChoreOutcome {
    const MOST_MESSAGE_BYTES: usize = 2500;
    error.message.truncate(error.message.floor_char_boundary(MOST_MESSAGE_BYTES));
    let (note, extract) = (json!(error), json!(Extract { refusal: Some(error), ..Extract::default() }));
    ChoreOutcome::Failed(ChoreFailure { gravity, note: note.to_string(), extract: extract.to_string() })
}
