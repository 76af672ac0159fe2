//! Doing as the job's strategy says.

use std::sync::Arc;

use freewheel_strategy::{Findings, Next, Strategy};

use crate::{Dataset, JobId, JobState, OwnMatrix, Time, coordinator::Coordinator};

impl Coordinator {
    /// Has the strategy decide, records what it has found and acts on its decision. Does nothing if the job is not running.
    pub(in crate::coordinator) fn steer(
        &mut self,
        now: Time,
        id: JobId,
        decide: impl FnOnce(&mut Strategy<Dataset>) -> Next,
    ) {
        let proof = self.job(id).and_then(|job| Some(job.proof(self.ledger.wanted.models.get(&job.model)?)));
        let (Some(run), (amplification, witness)) = (self.runs.get_mut(&id), proof.unwrap_or_default()) else { return };
        run.job.strategy.adopt_amplification(amplification, witness);
        let before = *run.job.strategy.findings();
        let next = decide(&mut run.job.strategy);
        run.job.strategy.take_news().into_iter().for_each(|news| run.note(now, news));
        let (model, Findings { start, checkpoint, enclosing, attempt, levelling, amplification, witness, .. }) =
            (run.order.model, *run.job.strategy.findings());
        if before.amplification.is_some() {
            // Other jobs' bounds may rest on the model's witness, so one that is found later stays with its job.
            run.job.strategy.adopt_amplification(before.amplification, before.witness);
            if witness != before.witness {
                self.edit_running_job(now, id).witness = witness;
            }
        } else if let Some(mark) = run.order.matrix.filter(|_| amplification.is_some()) {
            self.edit_running_job(now, id).own_matrix = Some(OwnMatrix { mark, amplification, witness }.into());
        } else if amplification.is_some() {
            let model = Arc::make_mut(self.ledger.edit().models.get_mut(&model).expect("a job keeps its model"));
            (model.amplification, model.witness) = (amplification, witness);
        }
        if (start, checkpoint, enclosing, attempt, levelling)
            != (before.start, before.checkpoint, before.enclosing, before.attempt, before.levelling)
        {
            let job = self.edit_running_job(now, id);
            (job.start, job.checkpoint, job.enclosing, job.attempt, job.levelling) =
                (start, checkpoint, enclosing, attempt, levelling);
        }
        match next {
            Next::CarryOn => {}
            Next::Begin { set_up_anew } => self.start_again(now, id, set_up_anew),
            Next::GiveUp(why) => self.end(now, id, JobState::NotCertified, Some(why)),
        }
    }
}
