//! Going on to the next time step without waiting to be told.
//!
//! Once a worker has frozen its blocks for a snapshot that has a [`Sequel`], it takes the frozen values for the next step's
//! past, and begins that step. The snapshot is tallied and stored meanwhile. Its lead still hears of the run that it ordered,
//! until it orders this one or a later one.

use super::troupe::Troupe;
use crate::{
    BlobName, Time,
    notice::{Duty, Progress, RunOrder, RunPulse, Sequel},
    post::Mailbox,
};

/// What a worker that is ahead of its orders remembers of the run that it has left.
pub(super) struct Ahead {
    pub ordered: RunOrder,
    pub pulse: RunPulse,
}

impl Troupe {
    /// The run that its lead has ordered.
    pub fn ordered(&self) -> RunOrder {
        self.ahead.as_ref().map_or(self.work.run, |ahead| ahead.ordered)
    }

    /// Does nothing unless there is a sequel, and every unit here has done its part in freezing the vector.
    pub fn go_ahead(&mut self, now: Time, mailbox: &mut Mailbox) -> Option<()> {
        let (ordered, snapshot) = (self.work.run, self.work.snapshot.filter(|_| self.ahead.is_none())?);
        let sequel @ Sequel { run, .. } = snapshot.sequel?;
        let mut duties = Vec::new();
        for resident in self.residents.values_mut() {
            let past = match resident.id.block() {
                Some(block) => {
                    let hash = resident.cut.as_ref().filter(|cut| cut.snapshot == snapshot.number)?.hash()?;
                    Some(BlobName { dataset: snapshot.number.into(), block, hash })
                }
                None => resident.seek_accord(snapshot.number).then_some(None)?,
            };
            duties.push(Duty {
                late: false,
                rhs: resident.duty.next_rhs,
                past,
                guess: past,
                centre: None,
                ..resident.duty
            });
        }
        let mut pulse = self.pulse(now);
        pulse.progress.is_abandoned = true;
        self.residents.values_mut().zip(duties).for_each(|(resident, duty)| resident.renew(duty, mailbox));
        (self.ahead, self.work.run) = (Some(Ahead { ordered, pulse }), ordered.followed_by(sequel, snapshot.number));
        self.effort = Progress::of(run);
        tracing::debug!(target: "timeline", "went ahead");
        Some(())
    }
}
