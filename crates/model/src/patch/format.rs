//! A patch's stored form: its arrays one after another, so that decoding copies no entry.
//!
//! After the magic and the version come arrays, each a 64-bit count and its little-endian elements, padded with zeros
//! to a multiple of 8 bytes: the blocks (this one, then its neighbours), `within`, `cells` (empty if there are none), then
//! the two arrays of [`Stencils`], from which the `ids` follow, or else an empty one, `ids` and the three of [`Sparse`] rows,
//! then each neighbour's imports and exports, the name of the kind (empty if linear), the two arrays of any [`Listed`]
//! terms or else an empty one and the three of [`Folded`] terms, and any remedy's three arrays, with three more for its pins'
//! levels and parts and its islands, one more for those that are drained, and two for its initial heads. Each of those groups is
//! left out if neither it nor a later one has anything. Equal patches have equal bytes.
//!
//! A stored patch may begin with an *annex*: one more array, of bytes that whoever made the patch wants kept as safely as
//! its rows. It is no part of the equations, and neither the iteration nor the certificate reads it.

use bytemuck::Pod;
use bytes::Bytes;

use super::stencils::{Stack, Stencils};
use crate::{
    BlockId, ClosedPart, DrainedPart, Entries, Error, InitialHeads, Layout, Neighbour, Patch, Remedy, Result, Slab,
    Sparse,
    error::{ensure, invalid},
    kind::{self, Folded, Listed, Numbers, Terms},
};

const MAGIC: &[u8; 7] = b"FWPATCH";
const VERSION: u8 = 1;
const VERSION_WITH_ANNEX: u8 = VERSION | 0x80;

impl Patch {
    pub fn encode(&self) -> Bytes {
        self.encode_with_annex(&[])
    }

    pub fn encode_with_annex(&self, annex: &[u8]) -> Bytes {
        fn array<T: Pod>(elements: &[T]) -> (usize, &[u8]) {
            (elements.len(), bytemuck::cast_slice(elements))
        }
        let others = self.neighbours.iter().map(|neighbour| neighbour.block);
        let blocks: Vec<u32> = [self.block].into_iter().chain(others).map(|block| block.0).collect();
        let mut arrays = Vec::from_iter((!annex.is_empty()).then(|| array(annex)));
        arrays.extend([array(&blocks), array(&self.within), array(self.cells.as_deref().unwrap_or_default())]);
        match &self.entries {
            Entries::Stencils(stencils) => arrays.extend([array(&stencils.stacks), array(&stencils.halves)]),
            Entries::Sparse(Sparse { starts, columns, values }) => {
                arrays.extend([array::<Stack>(&[]), array(&self.ids), array(starts), array(columns), array(values)]);
            }
        }
        for neighbour in &self.neighbours {
            arrays.extend(neighbour.imports.iter().chain(&neighbour.exports).map(|points| array(points)));
        }
        match &self.terms {
            Some(Terms { kind, numbers: Numbers::Listed(Listed { starts, numbers }) }) => {
                arrays.extend([array(kind.name().as_bytes()), array(starts), array(numbers)]);
            }
            Some(Terms { kind, numbers: Numbers::Folded(folded) }) => {
                arrays.extend([array(kind.name().as_bytes()), array::<u64>(&[])]);
                arrays.extend([array(&folded.starts), array(&folded.values), array(&folded.forms)]);
            }
            None => arrays.push(array::<u8>(&[])),
        }
        let parts = self.remedy.as_ref().map_or_else(Vec::new, |remedy| ClosedPart::encode(&remedy.parts));
        let drained = self.remedy.as_ref().map_or_else(Vec::new, |remedy| DrainedPart::encode(&remedy.drained));
        if let Some(Remedy { row_scales, column_scales, pins, levels, islands, initial_heads, .. }) = &self.remedy {
            arrays.extend([array(row_scales), array(column_scales), array(pins)]);
            let InitialHeads { ends, heads } = initial_heads;
            if !(parts.is_empty() && islands.is_empty() && ends.is_empty()) {
                arrays.extend([array(levels), array(&parts), array(islands)]);
                arrays.extend((!(drained.is_empty() && ends.is_empty())).then(|| array(&drained)));
                arrays.extend([array(ends), array(heads)].into_iter().filter(|_| !ends.is_empty()));
            }
        }

        let mut bytes = Vec::with_capacity(8 + arrays.iter().map(|(_, bytes)| 16 + bytes.len()).sum::<usize>());
        bytes.extend(MAGIC);
        bytes.push(if annex.is_empty() { VERSION } else { VERSION_WITH_ANNEX });
        for (count, elements) in arrays {
            bytes.extend((count as u64).to_le_bytes());
            bytes.extend_from_slice(elements);
            bytes.resize(bytes.len().next_multiple_of(8), 0);
        }
        bytes.into()
    }

    /// Views stored bytes as a patch, and checks all that it promises by itself. See also [`fits`](Self::fits).
    ///
    /// Nothing is copied if the bytes begin at a multiple of 8, as those of a whole buffer or file do.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        ensure!(bytes.len() >= 8 && bytes.starts_with(MAGIC), "this is not a stored patch; load the model again");
        let (version, mut arrays) = (bytes[7], Arrays(bytes.slice(8..)));
        ensure!(
            [VERSION, VERSION_WITH_ANNEX].contains(&version),
            "the patch has format {version}, which this build cannot read; load it again"
        );
        let is_past_annex = version == VERSION || arrays.next::<u8>().is_some_and(|annex| !annex.is_empty());
        let patch = is_past_annex.then(|| arrays.patch()).flatten();
        let patch = patch.ok_or_else(|| invalid!("a stored patch is cut short or damaged; load the model again"))??;
        patch.check().map_err(|flaw| damaged(patch.block, flaw))?;
        Ok(patch)
    }

    /// The annex of a stored patch, if it has one.
    pub fn annex(bytes: &Bytes) -> Option<Slab<u8>> {
        bytes.strip_prefix(MAGIC)?.starts_with(&[VERSION_WITH_ANNEX]).then(|| Arrays(bytes.slice(8..)).next())?
    }
}

fn damaged(block: BlockId, flaw: Error) -> Error {
    invalid!("block {block} is damaged ({flaw}); load the model again")
}

/// The bytes still to be read.
struct Arrays(Bytes);

impl Arrays {
    fn patch(mut self) -> Option<Result<Patch>> {
        let (blocks, within) = (self.next::<u32>()?, self.next::<u32>()?);
        let (&block, others) = blocks.split_first()?;
        let overlap = within.len().checked_sub(2).filter(|&overlap| overlap <= Layout::MAX_OVERLAP as usize)?;
        let (cells, stacks) = (Some(self.next()?).filter(|cells| !cells.is_empty()), self.next::<Stack>()?);
        let (ids, entries) = match stacks.is_empty() {
            true => (self.next()?, Entries::sparse(self.next()?, self.next()?, self.next()?)),
            false => match Stencils::open(stacks, self.next()?, &within) {
                Ok((stencils, ids)) => (ids.into(), Entries::Stencils(stencils.into())),
                Err(flaw) => return Some(Err(damaged(BlockId(block), flaw))),
            },
        };
        let mut shells = || (0..=overlap).map(|_| self.next()).collect::<Option<Vec<_>>>();
        let neighbour = |&block| Some(Neighbour { block: BlockId(block), imports: shells()?, exports: shells()? });
        let neighbours = others.iter().map(neighbour).collect::<Option<_>>()?;
        let name = self.next::<u8>()?;
        let terms = match (!name.is_empty()).then(|| kind::named(&String::from_utf8_lossy(&name))) {
            Some(Ok(kind)) => match self.numbers()? {
                Ok(numbers) => Some(Terms { kind, numbers }),
                Err(flaw) => return Some(Err(damaged(BlockId(block), flaw))),
            },
            Some(Err(unknown)) => return Some(Err(unknown)),
            None => None,
        };
        let remedy = match self.0.is_empty() {
            true => None,
            false => Some(self.remedy()?),
        };
        let patch =
            Patch { block: BlockId(block), within: within.to_vec(), ids, cells, entries, neighbours, remedy, terms };
        self.0.is_empty().then_some(Ok(patch))
    }

    fn remedy(&mut self) -> Option<Remedy> {
        let (row_scales, column_scales, pins) = (self.next()?, self.next()?, self.next()?);
        let mut remedy = Remedy { row_scales, column_scales, pins, ..Remedy::default() };
        if self.0.is_empty() {
            return Some(remedy);
        }
        (remedy.levels, remedy.parts, remedy.islands) =
            (self.next()?, ClosedPart::decode(&self.next()?)?, self.next()?);
        if self.0.is_empty() {
            return (!(remedy.parts.is_empty() && remedy.islands.is_empty())).then_some(remedy);
        }
        remedy.drained = DrainedPart::decode(&self.next()?)?;
        if self.0.is_empty() {
            return (!remedy.drained.is_empty()).then_some(remedy);
        }
        remedy.initial_heads = InitialHeads { ends: self.next()?, heads: self.next()? };
        (!remedy.initial_heads.is_empty()).then_some(remedy)
    }

    fn numbers(&mut self) -> Option<Result<Numbers>> {
        let starts = self.next::<u64>()?;
        Some(match starts.is_empty() {
            true => Folded::open(self.next()?, self.next()?, self.next()?).map(|it| Numbers::Folded(it.into())),
            false => Ok(Numbers::Listed(Listed { starts, numbers: self.next()? })),
        })
    }

    fn next<T: Pod + Send>(&mut self) -> Option<Slab<T>> {
        let (count, rest) = self.0.split_first_chunk()?;
        let length = usize::try_from(u64::from_le_bytes(*count)).ok()?.checked_mul(size_of::<T>())?;
        let padded = length.checked_next_multiple_of(8)?;
        if rest.get(length..padded)?.iter().any(|&padding| padding != 0) {
            return None;
        }
        Slab::from_bytes(self.0.split_to(8 + padded).slice(8..8 + length))
    }
}
