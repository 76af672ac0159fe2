//! One block's part in one snapshot: freeze, send the borders, tally, and store if asked.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use freewheel_iteration::{Payload, Readiness, UnitId};
use freewheel_model::{BlockId, Hash, Slab};

use super::{
    held::Held,
    resident::Resident,
    shelf::{RETRY, Shelf},
    task::Work,
    troupe::Troupe,
};
use crate::{
    BlobName, SnapshotNumber, Time,
    notice::{Mirror, Subject, Tallied},
    post::{Lane, Mailbox},
    worker::Outputs,
};

/// Of a tally, for the sake of the next step.
const LONGEST_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Cut {
    pub snapshot: SnapshotNumber,
    /// Until a tally is tried. That fails only on a malformed border, and then the snapshot is never completed.
    untallied: Option<Held>,
    /// If it is a vector that is held.
    pub values: Option<Blob>,
    /// It is not tallied before it has been [added](super::summing) to the statistics.
    pub owes_sums: bool,
    pub sums_before: Option<Hash>,
    pub sums: Option<Blob>,
    pub sweeps: u64,
    pub tally: Option<Tallied>,
}

/// What may have to be stored.
#[derive(Clone)]
pub(super) struct Blob {
    pub name: BlobName,
    pub bytes: Bytes,
    saved: Option<(Time, Mirror)>,
}

impl Troupe {
    /// A step of a middle block that has yet to hand the accord down, once blocks here have begun to freeze. Their freezes
    /// and tallies would otherwise go first, for so long that its own blocks, on other workers, would give up waiting.
    pub(super) fn pass_accord_on(&mut self, now: Time, mailbox: &mut Mailbox) -> Option<(UnitId, Work)> {
        let order = self.work.snapshot.filter(|order| order.subject == Subject::Iterate)?;
        self.snapshot_heard.filter(|&(heard, at)| heard == order.number && now < at + order.patience)?;
        self.residents.values().find(|it| it.cut.as_ref().is_some_and(|cut| cut.snapshot == order.number))?;
        let upper = self.residents.values_mut().rev().take_while(|it| it.id.block().is_none());
        upper.filter(|it| it.is_free(self.work.run.run)).find_map(|resident| {
            resident.read_letters(mailbox, self.work.ample);
            if resident.seek_accord(order.number) || resident.readiness() != Readiness::Urgent {
                return None;
            }
            resident.stepped_at = now;
            Some((resident.id, resident.take_turn(self.work.ample)?))
        })
    }

    /// The tally of a block that has all its borders.
    pub(super) fn tally(&mut self, now: Time, mailbox: &Mailbox) -> Option<(UnitId, Work)> {
        // One that has gone on first gives its neighbours something to sweep on, and tallies while it waits for theirs.
        let has_time =
            self.work.snapshot.is_some() || self.snapshot_heard.is_none_or(|(_, at)| now >= at + LONGEST_DELAY);
        let mut idle = self.residents.values().filter(|it| it.task.is_none() && (has_time || it.has_spoken()));
        let (id, borders) = idle.find_map(|resident| {
            let cut = resident
                .cut
                .as_ref()
                .filter(|cut| cut.untallied.is_some() && !cut.owes_sums && self.keeps(cut.snapshot).is_some())?;
            Some((resident.id, cut.borders(resident.id, mailbox)?))
        })?;
        let cut = self.residents.get_mut(&id)?.cut.as_mut()?;
        Some((id, Work::Tally(cut.untallied.take()?, borders, cut.snapshot)))
    }

    /// Drops the frozen values of snapshots that are over, and stores those that are to be kept.
    pub(super) fn tend_cuts(&mut self, now: Time, shelf: &mut Shelf, out: &mut Outputs) {
        let mut residents = std::mem::take(&mut self.residents);
        for resident in residents.values_mut() {
            // Orders from a lead that is behind may have an earlier snapshot.
            let is_early = |cut: &Cut| self.work.snapshot.is_some_and(|order| order.number < cut.snapshot);
            resident.cut.take_if(|cut| self.keeps(cut.snapshot).is_none() && !is_early(cut));
            resident.earlier_cuts.retain(|cut| self.keeps(cut.snapshot).is_some());
            for cut in resident.earlier_cuts.iter_mut().chain(&mut resident.cut) {
                let blobs =
                    [&mut cut.values, &mut cut.sums].into_iter().zip(self.keeps(cut.snapshot).unwrap_or_default());
                for blob in blobs.filter_map(|(blob, is_kept)| blob.as_mut().filter(|_| is_kept)) {
                    blob.keep(now, resident.duty.mirror, shelf, out);
                }
            }
            // It is read ahead, to be at hand once the block is frozen.
            resident.id.block().and_then(|block| self.next_forcing(block)).inspect(|&name| _ = shelf.fetch(name, out));
        }
        self.residents = residents;
    }
}

impl Resident {
    pub fn handle_frozen(&mut self, snapshot: SnapshotNumber, frozen: Held, has_sums: bool, mailbox: &mut Mailbox) {
        for (neighbour, border) in frozen.borders() {
            self.write(neighbour.into(), Lane::Border, snapshot.0, Payload::Values(border), mailbox);
        }
        let vector = if let Held::Vector(vector) = &frozen { Some(vector) } else { None };
        let values = vector.zip(self.id.block()).map(|(vector, block)| {
            let name = BlobName { dataset: snapshot.into(), block, hash: vector.hash() };
            Blob::new(name, vector.values().bytes().clone())
        });
        self.last_frozen = values.as_ref().map(|blob| blob.name);
        self.last_step.iter_mut().for_each(|step| step.frozen = self.last_frozen.map(|name| name.hash));
        let (owes_sums, sweeps) = (has_sums && values.is_some(), self.progress.sweeps);
        let (sums_before, sums, tally) = (None, None, None);
        let cut = Cut { snapshot, untallied: Some(frozen), values, owes_sums, sums_before, sums, sweeps, tally };
        self.earlier_cuts.extend(self.cut.replace(cut).filter(|former| former.snapshot < snapshot));
    }

    pub fn cuts(&self) -> impl Iterator<Item = &Cut> {
        self.earlier_cuts.iter().chain(&self.cut)
    }

    pub fn owes_a_tally(&self) -> bool {
        self.cut.as_ref().is_some_and(|cut| cut.tally.is_none())
    }
}

impl Cut {
    /// Every adjacent block's border, once all those of this snapshot are here.
    fn borders(&self, block: UnitId, mailbox: &Mailbox) -> Option<BTreeMap<BlockId, Slab<f64>>> {
        let border = |from: BlockId| {
            let letter = mailbox.get(block, from.into(), Lane::Border)?;
            match &letter.payload {
                Payload::Values(values) if letter.stamp.occasion == self.snapshot.0 => Some((from, values.clone())),
                _ => None,
            }
        };
        self.untallied.as_ref()?.adjacent().into_iter().map(border).collect()
    }
}

impl Blob {
    pub fn new(name: BlobName, bytes: Bytes) -> Self {
        Self { name, bytes, saved: None }
    }

    /// Saves it, and again if that failed or if the mirror has changed.
    fn keep(&mut self, now: Time, mirror: Mirror, shelf: &mut Shelf, out: &mut Outputs) {
        let failed = |when| now >= when + RETRY && !shelf.is_saved_or_saving(&self.name);
        if self.saved.is_none_or(|(when, former)| former != mirror || failed(when)) {
            self.saved = Some((now, mirror));
            // The next run may well start from it.
            shelf.handle_loaded(self.name, self.bytes.clone());
            shelf.save(self.name, self.bytes.clone(), mirror.first(), out);
            if let Mirror::Two(_, second) = mirror {
                shelf.save(self.name, self.bytes.clone(), Some(second), out);
            }
        }
    }
}
