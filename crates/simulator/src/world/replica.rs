//! A worker's replica of the catalog, on its disk.

use freewheel_protocol::{Backup, Input, Mark, ReplicaWrite};

use super::{Happening, Node, Sighting, World};

#[derive(Clone, Default)]
pub(crate) struct Replica {
    pub mark: Mark,
    pub contents: Backup,
    draft: Backup,
    /// What a read would find, if it has rotted. Whatever is added lies behind the rot.
    sound_part: Option<(Mark, Backup)>,
}

#[cfg(test)]
impl Replica {
    pub fn rot_from_here(&mut self) {
        self.sound_part.get_or_insert((self.mark, self.contents.clone()));
    }

    pub fn sound_version(&self) -> u64 {
        self.sound_part.as_ref().map_or(self.mark, |(mark, _)| *mark).version
    }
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
        let lacks_room = disk.is_full && !matches!(write, ReplicaWrite::Scrub);
        let (replica, has_failed) = (&mut disk.replica, lacks_room || disk.is_failing);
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
                replica.sound_part = None;
                self.sightings.push(Sighting::Replicated { node, is_new: true });
            }
            ReplicaWrite::Scrub => {
                if let Some(sound) = replica.sound_part.take() {
                    (replica.mark, replica.contents) = sound;
                }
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
