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
    sync::{Arc, Mutex},
};

use zarrs::array::{Array, ArrayBytes, ArrayShardedExt, ArraySubset, CodecOptions};

use crate::{folder::Folder, memory};

/// For each variable. That is four chunks of 256 x 256 x 8 doubles.
const KEPT_BYTES: usize = 16 << 20;
/// Smaller chunks waste little anyway.
const MOST_KEPT: usize = 64;
const BYTES_PER_LISTED_CHUNK: u64 = 96;

type Outcome<T> = Result<T, Box<dyn Error>>;

/// By their indices, with the newest last.
#[derive(Default)]
pub(crate) struct RecentChunks(Mutex<VecDeque<(Vec<u64>, Arc<ArrayBytes<'static>>)>>);

impl RecentChunks {
    /// Hands over a window in runs of consecutive elements, each with its place in the window.
    pub fn read(&self, array: &Array<Folder>, window: &ArraySubset, take: &mut dyn FnMut(usize, &[u8])) -> Outcome<()> {
        // A worker has one core.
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
            let bytes = if whole_bytes > KEPT_BYTES {
                let _turn = if array.is_sharded() { None } else { memory::turn_for(whole_bytes as u64) };
                // Such as a shard, of which only the parts that are needed are decoded.
                array.retrieve_array_subset_opt::<ArrayBytes>(&part, &options)?
            } else {
                let chunk = match self.find(&indices) {
                    Some(chunk) => chunk,
                    None => match array.retrieve_chunk_opt(&indices, &options)? {
                        chunk if is_mostly(&chunk, array.fill_value().as_ne_bytes()) => Arc::new(chunk),
                        chunk => self.keep(&indices, chunk),
                    },
                };
                chunk
                    .extract_array_subset(&part.relative_to(whole.start())?, whole.shape(), array.data_type())?
                    .into_owned()
            };
            let bytes = bytes.into_fixed()?;
            let runs = part.relative_to(window.start())?.contiguous_linearised_indices(window.shape())?;
            let length = runs.contiguous_elements_usize() * size;
            runs.iter().zip(bytes.chunks(length.max(1))).for_each(|((at, _), run)| take(at as usize, run));
        }
        Ok(())
    }

    fn find(&self, indices: &[u64]) -> Option<Arc<ArrayBytes<'static>>> {
        self.0.lock().expect("no holder panics").iter().find(|(kept, _)| kept == indices).map(|(_, it)| it.clone())
    }

    fn keep(&self, indices: &[u64], chunk: ArrayBytes<'static>) -> Arc<ArrayBytes<'static>> {
        let (chunk, mut kept) = (Arc::new(chunk), self.0.lock().expect("no holder panics"));
        kept.push_back((indices.to_vec(), chunk.clone()));
        if kept.len() > (KEPT_BYTES / chunk.size().max(1)).min(MOST_KEPT) {
            kept.pop_front();
        }
        chunk
    }
}

/// Whether three quarters of a sample of a chunk's elements have these bytes.
fn is_mostly(chunk: &ArrayBytes, element: &[u8]) -> bool {
    /// A prime, so that the sample meets every layer.
    const STRIDE: usize = 1009;
    let ArrayBytes::Fixed(bytes) = chunk else { return false };
    let sample = bytes.chunks_exact(element.len().max(1)).step_by(STRIDE);
    4 * sample.clone().filter(|&it| it == element).count() >= 3 * sample.len()
}
