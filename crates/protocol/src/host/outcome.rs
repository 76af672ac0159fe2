//! Taking in what a task found, and accounting for the time that it took.

use freewheel_iteration::UnitId;

use super::{
    Host,
    held::Held,
    task::{Computed, Done},
};
use crate::{Time, notice::Progress, post::Mailbox};

/// How long upper tiers may run ahead of the blocks that share their worker.
const MOST_CREDIT_S: f64 = 0.05;

impl Host {
    pub fn handle_computed(&mut self, now: Time, Computed(done): Computed, mailbox: &mut Mailbox) {
        let computing = self.computing.take().expect("a task was outstanding");
        let took = now.saturating_sub(computing.since);
        self.idling.handle_computed(now);
        self.longest_task = self.longest_task.max(took);
        self.account(&done, computing.unit, took.as_secs_f64());
        let unit = computing.unit.map(|unit| unit.index);
        tracing::debug!(target: "timeline", seconds = took.as_secs_f64(), unit, "{}", done.describe(computing.unit));
        match (*done, computing.unit.and_then(|unit| self.residents.get_mut(&unit))) {
            (Done::Made(make, made), _) => {
                self.made.insert((make.dataset, make.block), (made.as_ref().map(|(name, _)| *name), now));
                if let Some((name, bytes)) = made {
                    self.shelf.handle_loaded(name, bytes.clone());
                    self.changed = true;
                    self.unsaved.push((name, bytes, make.mirror));
                }
            }
            (Done::Checked(name, patch), _) => drop(self.shelf.patches.insert(name, patch)),
            (_, None) => {}
            (Done::Begun(Ok(begun)), Some(resident)) => resident.handle_begun(*begun, mailbox),
            (Done::Begun(Err(reason)), Some(resident)) => {
                resident.progress = Progress::default();
                resident.failure = Some((self.effort.run, format!("{} cannot start: {reason}", resident.id)));
                self.changed = true;
            }
            (Done::Stepped(unit, step, updates), Some(resident)) => {
                resident.unit = Some(unit);
                resident.handle_step(step, took, updates, mailbox);
                if resident.is_catching_up() {
                    self.rest.handle_successor_step(now, took);
                } else if resident.id.block().is_some() {
                    let frozen = self.residents.values().filter_map(|it| Some(it.cut.as_ref()?.snapshot)).max();
                    self.rest.handle_sweep(now, took, self.residents.len(), frozen);
                }
            }
            (Done::Gauged(unit, flows_squared), Some(resident)) => {
                resident.unit = Some(unit);
                resident.handle_flows(flows_squared);
            }
            (Done::Froze(unit, frozen, snapshot), Some(resident)) => {
                resident.unit = Some(unit);
                resident.handle_frozen(snapshot, Held::Vector(frozen), mailbox);
                self.changed = true;
            }
            (Done::Held(held, snapshot), Some(resident)) => resident.handle_frozen(snapshot, held, mailbox),
            (Done::Tallied(tally, snapshot), Some(resident)) => {
                if let Some(cut) = resident.cut.as_mut().filter(|cut| cut.snapshot == snapshot) {
                    (cut.tally, self.changed) = (tally.ok(), true);
                }
            }
        }
    }

    fn account(&mut self, done: &Done, unit: Option<UnitId>, seconds: f64) {
        self.effort.busy_s += seconds;
        match done {
            Done::Stepped(..) if unit.is_some_and(|unit| unit.block().is_some()) => {
                self.steps += 1;
                self.credit_s += seconds;
            }
            Done::Stepped(..) | Done::Made(..) => self.credit_s -= seconds,
            Done::Froze(..) | Done::Held(..) | Done::Tallied(..) => {
                self.effort.detection_s += seconds;
                self.effort.snapshot_s += seconds;
            }
            Done::Begun(_) | Done::Checked(..) | Done::Gauged(..) => {}
        }
        self.credit_s = self.credit_s.clamp(-MOST_CREDIT_S, MOST_CREDIT_S);
    }
}
