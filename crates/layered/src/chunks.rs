//! Reading windows of one array, with a memory of the last few chunks.
//!
//! A chunk is decoded whole, and a block's window is about as large as a chunk and meets four of them. A worker's blocks
//! lie side by side, so each finds half of its chunks already decoded for the one before.
//!
//! A chunk that is mostly fill, as those of rivers and drains are, is not kept: it is quickly decoded again, and the memory
//! of a load stays resident during the first job.

use std::{
    collections::VecDeque,
    error::Error,
    sync::{Arc, Mutex, PoisonError},
};

use zarrs::array::{Array, ArrayBytes, ArrayShardedExt, ArraySubset, CodecOptions};

use crate::{folder::Folder, memory};

/// For each variable. That is four chunks of 256 x 256 x 8 doubles. A worker with much memory keeps up to four times as much.
const KEPT_BYTES: usize = 16 << 20;
/// Smaller chunks waste little anyway.
const MOST_KEPT: usize = 64;
/// A larger chunk that lies wholly within one window is seldom wanted again.
const SMALL_BYTES: usize = 32 << 10;
const BYTES_PER_LISTED_CHUNK: u64 = 96;

type Outcome<T> = Result<T, Box<dyn Error>>;

#[derive(Default)]
pub(crate) struct RecentChunks {
    /// By their indices, with the newest last.
    kept: Mutex<VecDeque<(Vec<u64>, Arc<ArrayBytes<'static>>)>>,
    /// Threads that make blocks side by side want the same chunks at once, and take turns so that only one decodes each.
    turns: [Mutex<()>; 32],
}

impl RecentChunks {
    /// Hands over a window in runs of consecutive elements, each with its place in the window.
    pub fn read(&self, array: &Array<Folder>, window: &ArraySubset, take: &mut dyn FnMut(usize, &[u8])) -> Outcome<()> {
        // Each of a worker's threads makes a block of its own.
        let options = CodecOptions::default().with_concurrent_target(1);
        let size = array.data_type().fixed_size().ok_or("its elements vary in size")?;
        let chunks = array.chunks_in_array_subset(window)?.ok_or("its chunks do not cover it")?;
        memory::check_one("the list of its chunks", chunks.num_elements().saturating_mul(BYTES_PER_LISTED_CHUNK))?;
        let mut chunks = Vec::from_iter(chunks.indices().into_iter().map(|indices| indices.to_vec()));
        // Those that are at hand go first, before the others push them out.
        chunks.sort_by_cached_key(|indices| self.find(indices).is_none());
        for indices in chunks {
            let whole = array.chunk_subset(&indices)?;
            let part = whole.overlap(window)?;
            let whole_bytes = whole.num_elements_usize().saturating_mul(size);
            let (bytes, held) = if whole_bytes > KEPT_BYTES {
                let _turn = if array.is_sharded() { None } else { memory::turn_for(whole_bytes as u64) };
                // Such as a shard, of which only the parts that are needed are decoded.
                (Arc::new(array.retrieve_array_subset_opt::<ArrayBytes>(&part, &options)?), &part)
            } else {
                (self.chunk(array, &indices, part != whole, &options)?, &whole)
            };
            let ArrayBytes::Fixed(bytes) = &*bytes else { return Err("its elements vary in size".into()) };
            for_each_run(&part, [held, window], |[from, to], length| take(to, &bytes[from * size..][..length * size]));
        }
        Ok(())
    }

    fn chunk(
        &self,
        array: &Array<Folder>,
        indices: &[u64],
        is_shared: bool,
        options: &CodecOptions,
    ) -> Outcome<Arc<ArrayBytes<'static>>> {
        let turn = indices.iter().fold(0_u64, |turn, &index| turn.wrapping_mul(7).wrapping_add(index));
        let _turn = self.turns[turn as usize % self.turns.len()].lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(chunk) = self.find(indices) {
            return Ok(chunk);
        }
        Ok(match array.retrieve_chunk_opt::<ArrayBytes>(indices, options)? {
            chunk
                if !is_shared && chunk.size() > SMALL_BYTES || is_mostly(&chunk, array.fill_value().as_ne_bytes()) =>
            {
                Arc::new(chunk)
            }
            chunk => self.keep(indices, chunk),
        })
    }

    fn find(&self, indices: &[u64]) -> Option<Arc<ArrayBytes<'static>>> {
        self.kept.lock().expect("no holder panics").iter().find(|(kept, _)| kept == indices).map(|(_, it)| it.clone())
    }

    fn keep(&self, indices: &[u64], chunk: ArrayBytes<'static>) -> Arc<ArrayBytes<'static>> {
        let (chunk, mut kept) = (Arc::new(chunk), self.kept.lock().expect("no holder panics"));
        kept.push_back((indices.to_vec(), chunk.clone()));
        let room = (memory::memory_limit() as usize / 128).clamp(KEPT_BYTES, 4 * KEPT_BYTES);
        if kept.len() > (room / chunk.size().max(1)).min(MOST_KEPT) {
            kept.pop_front();
        }
        chunk
    }
}

/// Visits the runs of a part that are consecutive in both of two boxes around it: where each starts in them, and its length.
fn for_each_run(part: &ArraySubset, boxes: [&ArraySubset; 2], mut visit: impl FnMut([usize; 2], usize)) {
    let (mut starts, mut strides, mut length) = (vec![[0; 2]], [1; 2], 1);
    for (axis, (&first, &count)) in part.start().iter().zip(part.shape()).enumerate().rev() {
        let offsets = boxes.map(|it| (first - it.start()[axis]) as usize);
        let is_one_run = strides == [length; 2] && starts.len() == 1;
        let moved = |step: usize, start: [usize; 2]| [0, 1].map(|it| start[it] + (offsets[it] + step) * strides[it]);
        let steps = 0..if is_one_run { 1 } else { count as usize };
        starts = steps.flat_map(|step| starts.iter().map(move |&start| moved(step, start))).collect();
        length *= if is_one_run { count as usize } else { 1 };
        strides = [0, 1].map(|it| strides[it] * boxes[it].shape()[axis] as usize);
    }
    starts.into_iter().for_each(|start| visit(start, length));
}

/// Whether three quarters of a sample of a chunk's elements have these bytes.
fn is_mostly(chunk: &ArrayBytes, element: &[u8]) -> bool {
    /// A prime, so that the sample meets every layer.
    const STRIDE: usize = 1009;
    let ArrayBytes::Fixed(bytes) = chunk else { return false };
    let sample = bytes.chunks_exact(element.len().max(1)).step_by(STRIDE);
    4 * sample.clone().filter(|&it| it == element).count() >= 3 * sample.len()
}
