//! Takes each running simulation from one time step to the next, beside whichever worker is the coordinator.
//!
//! The stepper keeps nothing of its own. It reads how far the simulation has come, submits the next step under a key that
//! follows from that, and records the outcome by a compare-and-swap. So a new coordinator's stepper carries on where the
//! old one died, and it does no harm if the old one is still at work.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use freewheel_protocol::ModelId;
use futures::FutureExt;
use tokio::{
    task::{AbortHandle, JoinSet},
    time::sleep,
};

use super::Gateway;
use crate::{
    Client, Error, ErrorKind, Result,
    client::rows_of_step,
    json::{Job, Simulation, SimulationState, Submission},
};

/// How often a worker asks itself whether it has simulations to see to, and the pause after a setback.
const INTERVAL: Duration = Duration::from_millis(250);
/// An obstacle such as a full disk does not go away in a moment.
const OBSTACLE_PAUSE: Duration = Duration::from_secs(2);

/// Never returns.
pub(super) async fn step_simulations(gateway: Arc<Gateway>, client: Client) {
    let (mut tasks, mut steppers) = (JoinSet::new(), BTreeMap::<ModelId, AbortHandle>::new());
    loop {
        let open = gateway.handle.open_memos().await;
        steppers
            .extract_if(.., |model, task| task.is_finished() || !open.contains(model))
            .for_each(|(_, task)| task.abort());
        while tasks.try_join_next().is_some() {}
        for model in open {
            let stepper = || Stepper { gateway: gateway.clone(), client: client.clone(), model };
            steppers.entry(model).or_insert_with(|| tasks.spawn(stepper().run()));
        }
        sleep(INTERVAL).await;
    }
}

struct Stepper {
    gateway: Arc<Gateway>,
    client: Client,
    model: ModelId,
}

impl Stepper {
    async fn run(self) {
        if let Err(error) = self.step_through().await {
            tracing::info!(model = %self.model, "a simulation will be taken up again: {error}");
        }
    }

    async fn step_through(&self) -> Result<()> {
        let mut recorded = self.gateway.simulation(&self.model.to_string()).await?;
        if recorded.state != SimulationState::Running {
            return Ok(());
        }
        let mut present = recorded.clone();
        while present.state == SimulationState::Running && present.certified.len() < present.steps as usize {
            // The last step is recorded, and the one before it deleted, while the next is being solved.
            let ((), outcome) = tokio::try_join!(self.record(&recorded, &present), self.solve_next(&present).map(Ok))?;
            recorded = present.clone();
            present.take_in(outcome);
            if present.state == SimulationState::Running && present.error.is_some() {
                sleep(OBSTACLE_PAUSE).await;
            }
        }
        // The end is recorded last of all, since no stepper comes back to a simulation that has ended.
        if present.state == SimulationState::Running {
            self.record(&recorded, &present).await?;
            recorded = present.clone();
            present.state = SimulationState::Finished;
        }
        self.gateway.replace_simulation(Some(&recorded), &present).await
    }

    async fn solve_next(&self, simulation: &Simulation) -> Result<Job> {
        let (step, from_job) = (simulation.certified.len() as u32, simulation.certified.last().copied());
        let key = Some(simulation.next_key());
        let submission = Submission { key, time_step: Some(step), from_job, ..simulation.plan.each.clone() };
        self.client.watch(self.client.submit_stored(&submission).await?.id, false, |_| {}).await
    }

    /// A step may go once the record shows that no stepper will start from it again.
    async fn record(&self, old: &Simulation, new: &Simulation) -> Result<()> {
        if new.memo() != old.memo() {
            self.gateway.replace_simulation(Some(old), new).await?;
        }
        let needless = new.certified.len().checked_sub(2).filter(|&step| !new.plan.keeps(step, new.steps as usize));
        let Some(step) = needless else { return Ok(()) };
        let discard = async {
            let rows_of_step = rows_of_step(&*self.gateway.layout(self.model).await?).await?;
            self.client.discard_step(&new.name, new.certified[step], &rows_of_step[step + 1..]).await
        };
        match discard.await {
            // Trying again would not help, and must not hide what the next step has to say.
            Err(error) if !error.is_passing() => {
                tracing::warn!("job {} cannot be deleted: {error}", new.certified[step])
            }
            discarded => discarded?,
        }
        Ok(())
    }
}

impl Simulation {
    /// The outcome of its next step. A fault is waited out, but not bad input or a job that ends uncertified.
    fn take_in(&mut self, outcome: Result<Job>) {
        self.error = outcome.as_ref().err().cloned();
        match outcome {
            Ok(job) if job.certified => self.certified.push(job.id),
            Ok(job) => (self.state, self.failed_job) = (SimulationState::Failed, Some(job.id)),
            Err(Error { kind: ErrorKind::Unavailable | ErrorKind::UploadExpired | ErrorKind::Storage, .. }) => {}
            Err(_) => self.state = SimulationState::Failed,
        }
    }
}
