//! Makes a whole layout from arbitrary bytes, and holds the certificate's opinion of it against an exact check.
//!
//! The fuzz target `ownership` runs this too.

use std::{collections::BTreeSet, sync::Arc};

use freewheel_certificate::{Equations, Frozen, Miscut, Residual, Tally, Territory, Void};
use freewheel_model::{BlockId, BlockInfo, Entries, Grid, Hash, Layout, Patch, System, Tile};

/// Choices, made by the bytes in turn.
struct Choices<'a>(std::slice::Iter<'a, u8>);

impl Choices<'_> {
    fn below(&mut self, end: u32) -> u32 {
        self.0.next().map_or(0, |&byte| u32::from(byte) % end)
    }
}

/// Cuts a matrix into blocks, some of which are mistaken about who owns a row or about which entries there are.
///
/// Returns the flaw that the exact check and the certificate agreed on, or nothing if some block had no rows.
pub fn of_a_matrix(bytes: &[u8]) -> Option<Result<(), Miscut>> {
    let mut choices = Choices(bytes.iter());
    let (rows, overlap) = (2 + choices.below(10), choices.below(2));
    let blocks = 1 + choices.below(rows.min(4));
    let owners = Vec::from_iter((0..rows).map(|_| choices.below(blocks)));
    let entry = |choices: &mut Choices| (choices.below(rows), choices.below(rows), -1.0);
    let mut entries = Vec::from_iter((0..rows).map(|row| (row, row, 100.0)));
    entries.extend((0..choices.below(2 * rows)).map(|_| entry(&mut choices)));

    let (mut layout, mut patches) = (Layout { unknowns: rows.into(), ..Layout::default() }, Vec::new());
    for block in 0..blocks as usize {
        let (mut owners, mut entries) = (owners.clone(), entries.clone());
        match choices.below(8) {
            1 => owners[choices.below(rows) as usize] = choices.below(blocks),
            2 => owners.swap(choices.below(rows) as usize, choices.below(rows) as usize),
            3 => entries.push(entry(&mut choices)),
            _ => {}
        }
        let system = System::from_triplets(&entries, vec![0.0; rows as usize]).expect("it has a diagonal");
        let parts = system.cut_by(&owners, overlap).ok()?.parts().ok()?;
        (parts.patches.len() == blocks as usize).then_some(())?;
        layout.blocks.push(parts.layout.blocks[block].clone());
        patches.push(parts.patches[block].clone());
    }

    let mut owned = Vec::from_iter(patches.iter().flat_map(|patch| own(patch).iter().copied()));
    owned.sort_unstable();
    let [imports, exports] = halos(&patches);
    let exact = match () {
        () if !owned.into_iter().eq(0..rows.into()) => Err(Miscut::Rows),
        () if imports != exports => Err(Miscut::Halos),
        () => Ok(()),
    };
    Some(compare(&layout, &patches, exact))
}

/// Lays any tiles on a grid, and gives each block some cells of its own tile, and now and then a cell from anywhere.
pub fn of_a_grid(bytes: &[u8]) -> Option<Result<(), Miscut>> {
    let mut choices = Choices(bytes.iter());
    let grid = Grid { rows: 1 + choices.below(6), columns: 1 + choices.below(6), layers: 1 + choices.below(2) };
    let mut layout = Layout { unknowns: grid.cells(), grid: Some(grid), ..Layout::default() };
    let (mut patches, mut taken, mut is_sound) = (Vec::new(), BTreeSet::new(), true);
    for block in 0..1 + choices.below(4) {
        let [rows, columns] = [grid.rows, grid.columns].map(|length| {
            let start = choices.below(length);
            start..start + 1 + choices.below(length - start)
        });
        let tile = Tile { rows, columns };
        let cells =
            Vec::from_iter((0..grid.cells()).filter(|&id| tile.distance(grid.cell(id).0, grid.cell(id).1) == 0));
        let mut ids = BTreeSet::from_iter(cells.iter().copied().filter(|_| choices.below(4) != 1));
        if choices.below(8) == 1 {
            ids.insert(choices.below(grid.cells() as u32).into());
        }
        is_sound &= ids.iter().all(|id| cells.contains(id)) && tile.places().all(|place| taken.insert(place));
        let span = *ids.first()?..*ids.last()? + 1;
        layout.blocks.push(BlockInfo { site: 0, rows: ids.len() as u32, cost: 1, span, tile: Some(tile) });
        patches.push(diagonal(BlockId(block), Vec::from_iter(ids)));
    }
    Some(compare(&layout, &patches, if is_sound { Ok(()) } else { Err(Miscut::Rows) }))
}

/// A block whose rows are coupled to nothing.
pub fn diagonal(block: BlockId, ids: Vec<u64>) -> Patch {
    let rows = ids.len() as u32;
    Patch {
        block,
        within: vec![rows, rows],
        ids: ids.into(),
        entries: Entries::sparse(Vec::from_iter(0..=rows), Vec::from_iter(0..rows), vec![2.0; rows as usize]),
        neighbours: Vec::new(),
        cells: None,
        remedy: None,
        terms: None,
    }
}

fn own(patch: &Patch) -> &[u64] {
    &patch.ids[..patch.own_rows()]
}

/// Every (owner, user, row) that some block imports, and every one that some block exports.
fn halos(patches: &[Patch]) -> [BTreeSet<(BlockId, BlockId, u64)>; 2] {
    let [mut imports, mut exports] = [BTreeSet::new(), BTreeSet::new()];
    for patch in patches {
        for other in &patch.neighbours {
            imports.extend(other.imports[0].iter().map(|&at| (other.block, patch.block, patch.ids[at as usize])));
            exports.extend(other.exports[0].iter().map(|&at| (patch.block, other.block, patch.ids[at as usize])));
        }
    }
    [imports, exports]
}

/// Small whole numbers, so that nothing is rounded.
fn x(id: u64) -> f64 {
    (id * id % 23) as f64
}

/// A sound layout must have the residual that its rows have when they are read by row number alone.
fn compare(layout: &Layout, patches: &[Patch], exact: Result<(), Miscut>) -> Result<(), Miscut> {
    let residual_of = |patch: &Patch, (columns, entries): (&[u32], &[f64])| -> f64 {
        columns.iter().zip(entries).map(|(&at, entry)| entry * x(patch.ids[at as usize])).sum::<f64>().abs()
    };
    let rows = patches.iter().flat_map(|it| it.rows().take(it.own_rows()).map(move |row| residual_of(it, row)));
    let expected = exact.map(|()| rows.sum::<f64>()).map_err(Void::Miscut);
    assert_eq!(tally(layout, patches).map(|it| it.total.computed), expected, "{layout:?}\n{patches:?}");
    exact
}

/// Of `A x = 0`. A block that expects a border from one that sends it none is given an empty one.
pub fn tally(layout: &Layout, patches: &[Patch]) -> Result<Residual, Void> {
    let freeze = |patch: &Patch| {
        let patch = Arc::new(Patch::decode(patch.encode()).expect("each block is sound by itself"));
        let (rhs, values) = (vec![0.0; patch.stored_rows()].into(), own(&patch).iter().map(|&id| x(id)).collect());
        let territory = Territory::of(layout, patch.block);
        Frozen::new(Equations::new(&territory, patch, Hash::default(), rhs, Hash::default()), values)
    };
    let (frozen, mut sum) = (Vec::from_iter(patches.iter().map(freeze)), Tally::default());
    for (block, own) in layout.block_ids().zip(&frozen) {
        let border = |from: BlockId| {
            let sent = frozen[from.index()].borders().find(|&(to, _)| to == block);
            (from, sent.map_or_else(|| Vec::new().into(), |(_, values)| values))
        };
        let tally = own.tally(&own.adjacent().map(border).collect()).expect("it has every border");
        sum.merge(&tally).expect("each block is counted once");
    }
    let pinned = vec![Hash::default(); patches.len()];
    sum.residual(layout, &pinned, &pinned)
}
