//! A patch's stored form: its arrays one after another, so that decoding copies no entry.
//!
//! After the magic and the version come [arrays](ArrayWriter): the blocks (this one, then its neighbours) and `within`. A layered
//! aquifer then has its grid, its [`Tile`] and the withdrawals that it was loaded with. Any other has `cells` (empty if there are none), then
//! the two arrays of [`Stencils`], from which the `ids` follow, or else an empty one, `ids` and the three of [`Sparse`] rows.
//! All then have each neighbour's imports and exports, the name of the kind (empty if linear or a tile), the two arrays of any [`Listed`]
//! terms or else an empty one and the three of [`Folded`] terms, and any remedy's three arrays, with three more for its pins'
//! levels and parts and its islands, one more for those that are drained, and two for its initial heads. Each of those groups is
//! left out if neither it nor a later one has anything. Equal patches have equal bytes.
//!
//! Any but a tile may begin with an *annex*: one more array, of bytes that whoever made the patch wants kept as safely as its rows.
//! A solve reads only its [`Reservoirs`](crate::groundwater::Reservoirs), and only in a time step.

use bytemuck::Pod;
use bytes::Bytes;
use freewheel_groundwater::{Tile, tile::Withdrawals};
use freewheel_numerics::{ArrayReader, ArrayWriter};

use super::stencils::{Stack, Stencils};
use crate::{
    BlockId, ClosedPart, DrainedPart, Entries, Error, Grid, InitialHeads, Layout, Neighbour, Patch, Remedy, Result,
    Slab, Sparse,
    error::{ensure, invalid},
    kind::{self, Folded, Listed, Numbers, Terms},
};

const MAGIC: &[u8; 7] = b"FWPATCH";
const VERSION: u8 = 1;
const VERSION_OF_TILE: u8 = 2;
const VERSION_WITH_ANNEX: u8 = VERSION | 0x80;

impl Patch {
    pub fn encode(&self) -> Bytes {
        self.encode_with_annex(&[])
    }

    pub fn encode_with_annex(&self, annex: &[u8]) -> Bytes {
        let others = self.neighbours.iter().map(|neighbour| neighbour.block);
        let blocks: Vec<u32> = [self.block].into_iter().chain(others).map(|block| block.0).collect();
        let tile = self.tile_rows().filter(|_| annex.is_empty());
        let headers = tile.map(|rows| {
            let Grid { rows: height, columns, layers } = rows.points.grid;
            ([height, columns, layers, self.terms.is_some().into()], rows.tile.header())
        });
        let folded = self.terms.as_ref().filter(|terms| tile.is_none() && matches!(terms.numbers, Numbers::Tile(_)));
        let folded = folded.map(Terms::folded);
        let mut to = ArrayWriter::default();
        if !annex.is_empty() {
            to.push(annex);
        }
        to.push(&blocks).push(&self.within);
        match (tile.zip(headers.as_ref()), &self.entries) {
            (Some((rows, (grid, header))), _) => {
                rows.tile.write(header, to.push(grid));
                rows.withdrawals.write(&mut to);
            }
            (_, Entries::Stencils(stencils)) => {
                to.push(self.cells.as_deref().unwrap_or_default()).push(&stencils.stacks).push(&stencils.halves);
            }
            _ => {
                let Sparse { starts, columns, values } = self.sparse();
                to.push(self.cells.as_deref().unwrap_or_default()).push::<Stack>(&[]);
                to.push(&self.ids).push(starts).push(columns).push(values);
            }
        }
        for points in self.neighbours.iter().flat_map(|it| it.imports.iter().chain(&it.exports)) {
            to.push(points);
        }
        match folded.as_ref().or(self.terms.as_ref()).map(|terms| (terms.kind.name().as_bytes(), &terms.numbers)) {
            Some((name, Numbers::Listed(Listed { starts, numbers }))) => to.push(name).push(starts).push(numbers),
            Some((name, Numbers::Folded(it))) => {
                to.push(name).push::<u64>(&[]).push(&it.starts).push(&it.values).push(&it.forms)
            }
            Some((_, Numbers::Tile(_))) | None => to.push::<u8>(&[]),
        };
        let lists = self.lists_of_remedy();
        self.write_remedy(&lists, &mut to);
        let mut magic = [VERSION; 8];
        magic[..7].copy_from_slice(MAGIC);
        magic[7] = if tile.is_some() {
            VERSION_OF_TILE
        } else if annex.is_empty() {
            VERSION
        } else {
            VERSION_WITH_ANNEX
        };
        to.after(magic)
    }

    /// Its closed and its drained parts, as they are stored.
    pub(super) fn lists_of_remedy(&self) -> [Vec<u64>; 2] {
        let lists = |remedy: &Remedy| [ClosedPart::encode(&remedy.parts), DrainedPart::encode(&remedy.drained)];
        self.remedy.as_ref().map(lists).unwrap_or_default()
    }

    pub(super) fn write_remedy<'a>(&'a self, [parts, drained]: &'a [Vec<u64>; 2], to: &mut ArrayWriter<'a>) {
        if let Some(Remedy { row_scales, column_scales, pins, levels, islands, initial_heads, .. }) = &self.remedy {
            to.push(row_scales).push(column_scales).push(pins);
            let InitialHeads { ends, heads } = initial_heads;
            if !(parts.is_empty() && islands.is_empty() && ends.is_empty()) {
                to.push(levels).push(parts).push(islands);
            }
            if !(drained.is_empty() && ends.is_empty()) {
                to.push(drained);
            }
            if !ends.is_empty() {
                to.push(ends).push(heads);
            }
        }
    }

    /// Views stored bytes as a patch, and checks all that it promises by itself. See also [`fits`](Self::fits).
    ///
    /// Nothing is copied if the bytes begin at a multiple of 8, as those of a whole buffer or file do.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        ensure!(bytes.len() >= 8 && bytes.starts_with(MAGIC), "this is not a stored patch; load the model again");
        let (version, mut arrays) = (bytes[7], Arrays(ArrayReader(bytes.slice(8..))));
        ensure!(
            [VERSION, VERSION_OF_TILE, VERSION_WITH_ANNEX].contains(&version),
            "the patch has format {version}, which this build cannot read; load it again"
        );
        let is_past_annex = version != VERSION_WITH_ANNEX || arrays.next::<u8>().is_some_and(|annex| !annex.is_empty());
        let patch = is_past_annex.then(|| arrays.patch(version == VERSION_OF_TILE)).flatten();
        let patch = patch.ok_or_else(|| invalid!("a stored patch is cut short or damaged; load the model again"))??;
        patch.check().map_err(|flaw| damaged(patch.block, flaw))?;
        Ok(patch)
    }

    /// The annex of a stored patch, if it has one.
    pub fn annex(bytes: &Bytes) -> Option<Slab<u8>> {
        bytes
            .strip_prefix(MAGIC)?
            .starts_with(&[VERSION_WITH_ANNEX])
            .then(|| Arrays(ArrayReader(bytes.slice(8..))).next())?
    }
}

fn damaged(block: BlockId, flaw: Error) -> Error {
    invalid!("block {block} is damaged ({flaw}); load the model again")
}

/// The bytes still to be read.
pub(super) struct Arrays(pub ArrayReader);

impl Arrays {
    fn patch(mut self, is_tile: bool) -> Option<Result<Patch>> {
        let (blocks, within) = (self.next::<u32>()?, self.next::<u32>()?);
        let (&block, others) = blocks.split_first()?;
        let overlap = within.len().checked_sub(2).filter(|&overlap| overlap <= Layout::MAX_OVERLAP as usize)?;
        let (mut cells, mut terms) = (None, None);
        let opened = if is_tile {
            let &[rows, columns, layers, is_nonlinear @ (0 | 1)] = &*self.next::<u32>()? else { return None };
            let (tile, withdrawals) = (Tile::read(&mut self.0)?, Withdrawals::read(&mut self.0)?);
            Patch::parts_of_tile(
                tile,
                Tile::check,
                withdrawals,
                Grid { rows, columns, layers },
                &within,
                is_nonlinear == 1,
            )
            .map(|parts| {
                terms = parts.2;
                (parts.0, parts.1)
            })
        } else {
            cells = Some(self.next()?).filter(|cells| !cells.is_empty());
            match self.next::<Stack>()? {
                stacks if stacks.is_empty() => {
                    Ok((self.next::<u64>()?.into(), Entries::sparse(self.next()?, self.next()?, self.next()?)))
                }
                stacks => Stencils::open(stacks, self.next()?, &within)
                    .map(|(it, ids)| (ids.into(), Entries::Stencils(it.into()))),
            }
        };
        let (ids, entries) = match opened {
            Ok(opened) => opened,
            Err(flaw) => return Some(Err(damaged(BlockId(block), flaw))),
        };
        let mut shells = || (0..=overlap).map(|_| self.next()).collect::<Option<Vec<_>>>();
        let neighbour = |&block| Some(Neighbour { block: BlockId(block), imports: shells()?, exports: shells()? });
        let neighbours = others.iter().map(neighbour).collect::<Option<_>>()?;
        let name = self.next::<u8>().filter(|name| !is_tile || name.is_empty())?;
        let terms = match (!name.is_empty()).then(|| kind::named(&String::from_utf8_lossy(&name))) {
            Some(Ok(kind)) => match self.numbers()? {
                Ok(numbers) => Some(Terms { kind, numbers }),
                Err(flaw) => return Some(Err(damaged(BlockId(block), flaw))),
            },
            Some(Err(unknown)) => return Some(Err(unknown)),
            None => terms,
        };
        let remedy = match self.0.is_empty() {
            true => None,
            false => Some(self.remedy()?),
        };
        let patch =
            Patch { block: BlockId(block), within: within.to_vec(), ids, cells, entries, neighbours, remedy, terms };
        self.0.is_empty().then_some(Ok(patch))
    }

    pub fn remedy(&mut self) -> Option<Remedy> {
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
        self.0.take()
    }
}
