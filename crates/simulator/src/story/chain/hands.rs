//! What the API does for a series: the chores of whichever workers believe that they coordinate.

use std::{collections::BTreeSet, rc::Rc, sync::Arc, time::Duration};

use freewheel_protocol::{
    Chore, ChoreFailure, ChoreOutcome, ChoreWork, Derivation, Difference, Gravity, JobId, JobRecord, Making,
    Membership, Refusal, Repeat, Request, SeriesId,
};

use super::Plot;
use crate::{Breach, Client, Node, Order, Source, audit::require, world::Cue};

impl Plot {
    /// Never returns. A chore that is called off gets to the end of its try, as a request on its way would.
    pub async fn do_chores(self: Rc<Self>) -> Result<(), Breach> {
        let mut begun = BTreeSet::new();
        loop {
            let nodes = Vec::from_iter(self.simulation.world().nodes());
            for node in nodes {
                let chores = self.simulation.world().chores(node);
                for chore in chores.iter().filter(|chore| begun.insert(chore.id)) {
                    self.simulation.spawn(self.clone().see_to(node, chore.clone()));
                }
            }
            self.simulation.wait_for(Some(Cue::Chores), Duration::from_secs(10)).await;
        }
    }

    async fn see_to(self: Rc<Self>, node: Node, chore: Chore) -> Result<(), Breach> {
        let (client, mut dice) = (self.client(), self.dice());
        let failed =
            |gravity| ChoreOutcome::Failed(ChoreFailure { gravity, note: "no".into(), extract: "refused".into() });
        let outcome = match &chore.work {
            _ if dice.chance(0.03) => failed(Gravity::Passing),
            ChoreWork::Make { index, .. } if self.unsound.contains(index) => failed(Gravity::Lasting),
            ChoreWork::Make { index, key, from_job } => {
                let order = self.order(Membership { series: chore.series, index: *index }, key, *from_job);
                match self.make(&client, chore.series, &order, *from_job).await? {
                    Ok(job) => {
                        let last = self.orders.iter().rposition(|other| other.problem.name == order.problem.name);
                        ChoreOutcome::Made(vec![(job.model, last.unwrap_or(0) as u32)])
                    }
                    Err(refusal) => {
                        let is_wanted = self.simulation.auditor().awaits_member(key);
                        let is_wrong =
                            matches!(refusal, Refusal::Invalid(_) | Refusal::Defect(_) | Refusal::TooLarge(_));
                        require!(TrueAnswers, !(is_wanted && is_wrong), "{key} was asked for, and refused: {refusal}");
                        failed(Gravity::Passing)
                    }
                }
            }
            ChoreWork::Read { job, .. } => {
                self.simulation.sleep(dice.seconds(0.001, 0.5)).await;
                ChoreOutcome::Read(job.to_string())
            }
            ChoreWork::Foresee { steps } => {
                let foresee = |index| {
                    let place = Membership { series: chore.series, index };
                    let order =
                        self.repeats.contains(&index).then(|| self.order(place, &place.key(chore.attempt), None))?;
                    self.simulation.auditor().expect_job(&order, self.simulation.now());
                    Some(Repeat { timetable: None, weight: order.weight })
                };
                ChoreOutcome::Foreseen(steps.clone().map(foresee).collect())
            }
            ChoreWork::Relocate | ChoreWork::Resubmit { .. } | ChoreWork::Carry { .. } => failed(Gravity::Lasting),
            ChoreWork::Describe => ChoreOutcome::Described(self.conduct.clone()),
        };
        let report = Request::EndChore { series: chore.series, chore: chore.id, outcome };
        while client.ask_once(report.clone()).await?.is_err() && self.simulation.world().chores(node).contains(&chore) {
        }
        Ok(())
    }

    fn order(&self, place: Membership, key: &str, from_job: Option<JobId>) -> Rc<Order> {
        let mut order = Order { key: key.into(), member: Some(place), ..self.orders[place.index as usize].clone() };
        let follows = if self.is_chain { place.index > 0 } else { !place.index.is_multiple_of(self.conduct.steps) };
        order.guess = match from_job {
            _ if follows && self.conduct.making == Making::Ahead => Source::Predecessor,
            Some(job) => Source::ResultOf(job),
            None => Source::Default,
        };
        if let (Making::InTurn, Source::File(rhs), Some(job)) = (self.conduct.making, &mut order.rhs, from_job) {
            let past = &self.simulation.auditor().results[&job];
            rhs.iter_mut().zip(past).for_each(|(b, x)| *b += order.problem.capacity * x);
        }
        Rc::new(order)
    }

    /// One try. Loading the model again restores its blocks, as the user or the API would.
    pub async fn make(
        &self,
        client: &Client,
        series: SeriesId,
        order: &Rc<Order>,
        from_job: Option<JobId>,
    ) -> Result<Result<JobRecord, Refusal>, Breach> {
        let source = self.orders[0].problem.name.clone();
        let derivation = (order.problem.name != source).then(|| {
            let owner = Some(Derivation::owner_named(series));
            Arc::new(Derivation {
                parent: self.model,
                source,
                owner,
                difference: Difference::Edited,
                is_of_gallery: false,
            })
        });
        let is_repeat = self.simulation.auditor().order_with_key(&order.key).is_some();
        let model = match derivation.is_some()
            || is_repeat && self.simulation.auditor().catalog.models.contains_key(&self.model)
        {
            true => client.try_to_load(&order.problem, derivation).await?,
            false => Ok(self.model),
        };
        match model {
            Ok(model) => client.submit_member(model, order, from_job).await,
            Err(refusal) => Ok(Err(refusal)),
        }
    }
}
