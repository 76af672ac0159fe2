//! One block's part in one snapshot: freeze, send the borders, tally, and store if asked.

use std::collections::BTreeMap;

use freewheel_certificate::Tally;
use freewheel_iteration::{Payload, Readiness, UnitId};
use freewheel_model::{BlockId, Hash, Slab, inspection::Islands};

use super::{
    held::Held,
    resident::Resident,
    shelf::{RETRY, Shelf},
    task::Work,
    troupe::Troupe,
};
use crate::{
    BlobName, SnapshotNumber, Time,
    notice::{Mirror, Subject},
    post::{Lane, Mailbox},
    worker::Outputs,
};

pub(super) struct Cut {
    pub snapshot: SnapshotNumber,
    pub frozen: Held,
    pub tally: Option<(Tally, Islands)>,
    /// A tally has been tried. It fails only on a malformed border, and then the snapshot is never completed.
    pub attempted: bool,
    saved: Option<(Time, Mirror)>,
}

impl Troupe {
    /// A step of a middle block that has yet to hand the accord down, once blocks here have begun to freeze. Their freezes
    /// and tallies would otherwise go first, for so long that its own blocks, on other workers, would give up waiting.
    pub(super) fn pass_accord_on(&mut self, now: Time, mailbox: &mut Mailbox) -> Option<(UnitId, Work)> {
        let order = self.work.snapshot.filter(|order| order.subject == Subject::Iterate && self.ahead.is_none())?;
        self.snapshot_heard.filter(|&(heard, at)| heard == order.number && now < at + order.patience)?;
        self.residents.values().find(|it| it.cut.as_ref().is_some_and(|cut| cut.snapshot == order.number))?;
        let upper = self.residents.values_mut().rev().take_while(|it| it.id.block().is_none());
        upper.filter(|it| it.is_free(self.work.run.run)).find_map(|resident| {
            resident.read_letters(mailbox, self.work.ample);
            if resident.seek_accord(order.number) || resident.readiness() != Readiness::Urgent {
                return None;
            }
            resident.stepped_at = now;
            Some((resident.id, resident.take_turn()?))
        })
    }
}

impl Resident {
    pub fn handle_frozen(&mut self, snapshot: SnapshotNumber, frozen: Held, mailbox: &mut Mailbox) {
        for (neighbour, border) in frozen.borders() {
            self.write(neighbour.into(), Lane::Border, snapshot.0, Payload::Values(border), mailbox);
        }
        self.cut = Some(Cut { snapshot, frozen, tally: None, attempted: false, saved: None });
        let hash = self.cut.as_ref().and_then(Cut::hash);
        self.last_step.iter_mut().for_each(|step| step.frozen = hash);
        self.last_frozen =
            self.id.block().zip(hash).map(|(block, hash)| BlobName { dataset: snapshot.into(), block, hash });
    }
}

impl Cut {
    /// Of the frozen values, if it is a vector that is held.
    pub fn hash(&self) -> Option<Hash> {
        if let Held::Vector(frozen) = &self.frozen { Some(frozen.hash()) } else { None }
    }

    /// Every adjacent block's border, once all those of this snapshot are here.
    pub fn borders(&self, block: UnitId, mailbox: &Mailbox) -> Option<BTreeMap<BlockId, Slab<f64>>> {
        let border = |from: BlockId| {
            let letter = mailbox.get(block, from.into(), Lane::Border)?;
            match &letter.payload {
                Payload::Values(values) if letter.stamp.occasion == self.snapshot.0 => Some((from, values.clone())),
                _ => None,
            }
        };
        self.frozen.adjacent().into_iter().map(border).collect()
    }

    /// Saves the frozen values, and again if that failed or if the mirror has changed.
    pub fn keep(&mut self, now: Time, block: BlockId, mirror: Mirror, shelf: &mut Shelf, out: &mut Outputs) {
        let Held::Vector(frozen) = &self.frozen else { return };
        let name = BlobName { dataset: self.snapshot.into(), block, hash: frozen.hash() };
        let failed = |when| now >= when + RETRY && !shelf.is_saved_or_saving(&name);
        if self.saved.is_none_or(|(when, former)| former != mirror || failed(when)) {
            self.saved = Some((now, mirror));
            // The next run may well start from them.
            shelf.handle_loaded(name, frozen.values().bytes().clone());
            shelf.save(name, frozen.values().bytes().clone(), mirror.first(), out);
            if let Mirror::Two(_, second) = mirror {
                shelf.save(name, frozen.values().bytes().clone(), Some(second), out);
            }
        }
    }
}
