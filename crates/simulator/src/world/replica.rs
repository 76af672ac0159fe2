//! A worker's replica of the catalog, on its disk.

use freewheel_protocol::{Backup, Input, Mark, ReplicaWrite};

use super::{Happening, Node, Sighting, World};

#[derive(Clone, Default)]
pub(crate) struct Replica {
    pub mark: Mark,
    pub contents: Backup,
    draft: Backup,
}

impl World {
    pub(super) fn replicate(&mut self, node: Node, write: ReplicaWrite) {
        let (now, disk) = (self.now, &mut self[node].disk);
        disk.replicating_since = (disk.stalled_until > now).then_some(now);
        let took = disk.stalled_until.saturating_sub(now) + self.fleet.sync;
        self.schedule(took, node, self.life(node), Happening::Replicated(write));
    }

    pub(super) fn finish_replicating(&mut self, node: Node, write: ReplicaWrite) -> Input {
        let disk = &mut self.slots[usize::from(node.0)].disk;
        let (replica, has_failed) = (&mut disk.replica, disk.is_full || disk.is_failing);
        disk.replicating_since = None;
        match write {
            _ if has_failed => {}
            ReplicaWrite::Draft { writes, is_first } => {
                replica.draft.entries.retain(|_, _| !is_first);
                replica.draft.apply(writes);
            }
            ReplicaWrite::Replace(writes, mark) => {
                (replica.contents, replica.mark) = (std::mem::take(&mut replica.draft), mark);
                replica.contents.apply(writes);
                self.sightings.push(Sighting::Replicated { node, is_new: true });
            }
            ReplicaWrite::Append(writes, mark) => {
                replica.mark = mark;
                replica.contents.apply(writes);
                self.sightings.push(Sighting::Replicated { node, is_new: false });
            }
        }
        Input::Replicated { mark: replica.mark, has_failed }
    }
}
