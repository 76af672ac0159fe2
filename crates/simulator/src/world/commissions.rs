//! A worker's driver as it makes blocks from recipes. It may take long over that, or fail.

use std::time::Duration;

use bytes::Bytes;
use freewheel_model::Hash;
use freewheel_protocol::{BlobName, Commission, Input, Made, Refusal};

use super::{Happening, Node, World};

const BETWEEN_LOOKS: Duration = Duration::from_millis(5);
/// How often a commission fails, and how often it is slow, on a fleet that has mishaps.
const FAILING: f64 = 0.05;
const SLOW: f64 = 0.1;

impl World {
    pub(super) fn begin_commission(&mut self, node: Node, commission: Commission) {
        let is_slow = self.fleet.mishaps > 0.0 && self.dice.chance(SLOW);
        let took = self.dice.seconds(0.001, if is_slow { 3.0 } else { 0.03 });
        let happening = match self.fleet.mishaps > 0.0 && self.dice.chance(FAILING) {
            true => Happening::Input(Input::Made(commission.id, Err(Refusal::OutOfReach("a store hangs".into())))),
            false => Happening::Assembled(commission),
        };
        self.schedule(took, node, self.life(node), happening);
    }

    pub(super) fn save_commission(&mut self, node: Node, commission: Commission) {
        for (name, bytes, mirror) in self.blobs_of(&commission) {
            self.tell(node, Input::Loaded(name, bytes.clone()));
            self.save(node, name, bytes, mirror);
        }
        self.schedule(BETWEEN_LOOKS, node, self.life(node), Happening::Saving(commission));
    }

    /// `None` while some of its blobs are still being written.
    pub(super) fn finish_commission(&mut self, node: Node, commission: Commission) -> Option<Input> {
        let (names, disk) = (Vec::from_iter(self.blobs_of(&commission).into_iter().map(|it| it.0)), &self[node].disk);
        if names.iter().any(|name| disk.is_writing(name)) {
            let wait = BETWEEN_LOOKS + disk.stalled_until.saturating_sub(self.now);
            self.schedule(wait, node, self.life(node), Happening::Saving(commission));
            return None;
        } else if !names.iter().all(|name| disk.synced.contains_key(name)) {
            return Some(Input::Made(commission.id, Err(Refusal::Storage("a blob could not be written".into()))));
        }
        let blocks = names.chunks(commission.datasets.len());
        let hashes = blocks.map(|names| (names[0].block, names.iter().map(|name| name.hash).collect())).collect();
        Some(Input::Made(commission.id, Ok(Made { hashes, findings: commission.recipe })))
    }

    /// By block and then by dataset, each with its mirror.
    fn blobs_of(
        &self,
        Commission { recipe, datasets, blocks, .. }: &Commission,
    ) -> Vec<(BlobName, Bytes, Option<Node>)> {
        let blobs = blocks.iter().flat_map(|&(block, mirror)| {
            datasets.iter().zip(&self.recipes[recipe]).map(move |(&dataset, blobs)| {
                let bytes = blobs[block.index()].clone();
                (BlobName { dataset, block, hash: Hash::of(&bytes) }, bytes, mirror.map(Node::of))
            })
        });
        blobs.collect()
    }
}
