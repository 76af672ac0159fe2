//! Gathering the pieces of a layered result. Each is made where its block lies, so only what is wanted travels.

use std::collections::BTreeMap;

use axum::http::Method;
use bytes::Bytes;
use freewheel_layered::results::{Content, Piece, Variable};
use freewheel_model::{BlockId, Grid, Slab, Tile};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Call, Reader, assembly::origin, blocks_at_once};
use crate::{
    Error, Result, blocking,
    json::{GetFlows, GetPieces, Picked},
};

/// A rim is a few kilobytes, so only sockets limit this.
const RIMS_AT_ONCE: usize = 64;

/// Some unknowns, and their values.
type Heads = (Slab<u64>, Slab<f64>);

/// The heads along the edges of some blocks' tiles.
#[derive(Default)]
pub(super) struct Rims(BTreeMap<BlockId, Vec<Heads>>);

impl Reader {
    /// Refuses a result of which this cannot be written.
    pub(super) async fn grid_for(&self, content: &Content) -> Result<Grid> {
        let is_tiled = self.layout.block_ids().all(|block| self.layout.tile(block).is_some());
        let grid = self.layout.grid.filter(|_| is_tiled);
        let grid = grid
            .ok_or(Error::invalid("only the heads of a layered grid can be written so; fetch this result as a .npy"))?;
        self.check_axes("fetch its result as a .npy, and give that your grid's shape").await?;
        if !content.is_heads() {
            origin(&self.layout)?;
        }
        if content.needs_statistics() && self.stored.sums.is_none() {
            return Err(Error::invalid("this result has no statistics; they come of `simulate --statistics`"));
        }
        // A face to a fixed head is known only to the free cell's equation.
        if content.has_faces() && self.layout.overlap == 0 && self.layout.blocks.len() > 1 {
            return Err(Error::invalid("the flows across faces need blocks that overlap; load it without --overlap 0"));
        }
        Ok(grid)
    }

    /// For each of some windows that do not overlap, a piece from each block that meets it.
    pub(super) async fn pieces(&self, content: &Content, windows: &[Tile]) -> Result<Vec<Vec<Piece>>> {
        let hull = windows.iter().cloned().reduce(|hull, window| hull.hull(&window));
        let mut parts = Vec::new();
        for (block, tile) in hull.iter().flat_map(|hull| self.tiles_meeting(hull)) {
            let met = windows.iter().map(|it| it.intersection(tile)).enumerate().filter(|(_, it)| it.area() > 0);
            let (places, windows): (Vec<_>, Vec<_>) = met.unzip();
            parts.extend((!places.is_empty()).then_some((block, places, windows)));
        }
        let worked = match content {
            // A block works out all of its gradient at once.
            Content::Gradient(_) => parts.iter().filter_map(|part| self.layout.block(part.0).tile.clone()).collect(),
            _ => Vec::from_iter(hull.filter(|_| content.has_faces())),
        };
        let (rims, adjoint) = &tokio::try_join!(self.rims(&worked), self.adjoint_for(content, &worked))?;
        let asked = Vec::from_iter(parts.iter().map(|&(block, _, ref windows)| async move {
            match adjoint {
                Some(adjoint) => self.pieces_of_gradient(block, adjoint, windows, rims).await,
                None => self.pieces_of(block, content, windows, rims).await,
            }
        }));
        let found: Vec<_> = stream::iter(asked).buffered(blocks_at_once().max(9)).try_collect().await?;
        let mut all = Vec::from_iter(windows.iter().map(|_| Vec::new()));
        for ((_, places, _), pieces) in parts.iter().zip(found) {
            places.iter().zip(pieces).for_each(|(&at, piece)| all[at].push(piece));
        }
        Ok(all)
    }

    /// One block's piece of each of some windows within its tile.
    pub(super) async fn pieces_of(
        &self,
        block: BlockId,
        content: &Content,
        windows: &[Tile],
        rims: &Rims,
    ) -> Result<Vec<Piece>> {
        let ((grid, _), windows) = (self.layout.tile(block).expect("only a tile meets a window"), windows.to_vec());
        if content.is_heads() {
            let heads = self.heads_in(block, windows.clone()).await?;
            let piece = move |(window, (ids, heads)): (Tile, Heads)| {
                Piece::of_cells(grid, &window, &ids, [(Variable::Head, 0, &*heads)])
            };
            return blocking(move || Ok(windows.into_iter().zip(heads).map(piece).collect())).await;
        }
        let around = self.around(block, rims);
        let (wanted, get) =
            (windows.len(), GetFlows { of: self.stored(block), content: content.clone(), windows, around });
        let call =
            Call::new(Method::POST, "/v1/flows").bulk(postcard::to_stdvec(&get).expect("it is plain data").into());
        self.rows.ask_home_first(block, &call, move |bytes| Piece::decode(bytes).filter(|it| it.len() == wanted)).await
    }

    /// The unknowns and the values just outside a block's tile.
    pub(super) fn around(&self, block: BlockId, rims: &Rims) -> Vec<(u64, f64)> {
        let (grid, tile) = self.layout.tile(block).expect("only a tile has a rim");
        let (near, mut around) = (grid.around(tile, 1), Vec::new());
        let others = self.tiles_meeting(&near).filter(|&(other, _)| other != block);
        for (ids, heads) in others.filter_map(|(other, _)| rims.0.get(&other)).flatten() {
            around.extend(ids.iter().copied().zip(heads.iter().copied()).filter(|&(id, _)| {
                let (row, column, _) = grid.cell(id);
                near.contains(row, column)
            }));
        }
        around
    }

    /// All that the blocks need of each other for their flows within these windows.
    pub(super) async fn rims(&self, windows: &[Tile]) -> Result<Rims> {
        let Some(grid) = self.layout.grid.filter(|_| self.layout.blocks.len() > 1) else { return Ok(Rims::default()) };
        let mut needed = BTreeMap::<BlockId, (&Tile, Tile)>::new();
        for near in windows.iter().map(|window| grid.around(window, 1)) {
            for (block, tile) in self.tiles_meeting(&near) {
                let part = near.intersection(tile);
                needed.entry(block).and_modify(|(_, hull)| *hull = hull.hull(&part)).or_insert((tile, part));
            }
        }
        let ask = |(block, (tile, part)): (BlockId, (&Tile, Tile))| {
            let strips = Vec::from_iter(rim(tile).iter().map(|it| it.intersection(&part)).filter(|it| it.area() > 0));
            async move {
                let heads = if strips.is_empty() { Vec::new() } else { self.heads_in(block, strips).await? };
                Ok((block, heads))
            }
        };
        let asked = Vec::from_iter(needed.into_iter().map(ask));
        stream::iter(asked).buffer_unordered(RIMS_AT_ONCE).try_collect().await.map(Rims)
    }

    fn tiles_meeting<'a>(&'a self, window: &Tile) -> impl Iterator<Item = (BlockId, &'a Tile)> + use<'a> {
        let (window, blocks) = (window.clone(), self.layout.block_ids());
        let tiles = blocks.filter_map(|block| Some((block, self.layout.tile(block)?.1)));
        tiles.filter(move |(_, tile)| tile.intersection(&window).area() > 0)
    }

    /// A tile's unknowns and values in each window.
    async fn heads_in(&self, block: BlockId, windows: Vec<Tile>) -> Result<Vec<Heads>> {
        let [rows, values] = [&self.rows, &self.values].map(|it| it.pinned().blob(block));
        let ((grid, _), wanted) = (self.layout.tile(block).expect("only a tile meets a window"), windows.len());
        let call = Call::post("/v1/pieces", &GetPieces { grid, rows, values, windows }).slow();
        let unknowns = self.layout.unknowns;
        let accept = move |bytes: Bytes| {
            let pieces = postcard::from_bytes::<Vec<Picked>>(&bytes).ok().filter(|pieces| pieces.len() == wanted)?;
            let open = |Picked(runs, values)| runs.ids(unknowns).zip(Slab::from_bytes(values));
            pieces.into_iter().map(|piece| open(piece).filter(|(ids, values)| ids.len() == values.len())).collect()
        };
        self.rows.ask_listers(block, &call, accept).await
    }
}

/// A tile's outermost rows and columns, as strips that do not overlap. Some may be empty.
fn rim(Tile { rows, columns }: &Tile) -> [Tile; 4] {
    let ends = |it: &std::ops::Range<u32>| [it.start..it.start + 1, (it.end - 1).max(it.start + 1)..it.end];
    let [north, south] = ends(rows).map(|rows| Tile { rows, columns: columns.clone() });
    let [west, east] = ends(columns).map(|columns| Tile { rows: rows.start + 1..rows.end - 1, columns });
    [north, south, west, east]
}
