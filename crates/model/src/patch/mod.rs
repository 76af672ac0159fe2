//! The stored rows of one block: its own, and those that overlap from its neighbours.

mod check;
mod conversion;
mod embedded;
mod entries;
mod equations;
mod format;
mod grown;
mod ids;
mod outline;
mod pumps;
mod ranged;
mod stencil_cursor;
mod stencils;
mod tile_rows;
mod tiled;
mod variation;

pub use entries::{Cursor, Entries, Sparse};
pub use equations::{Equation, EquationCursor};
pub(crate) use grown::{GrownPoints, Partitioned};
pub use ids::Ids;
pub use outline::Outline;
pub use pumps::JobRows;
pub(crate) use ranged::Ranges;
pub(crate) use tile_rows::{TileCursor, TileRows};
pub use tiled::TilePoints;
pub use variation::Variation;

use std::sync::Arc;

use freewheel_groundwater::{Tile, scan::Beside, tile::Withdrawals};

use crate::{
    BlockId, Remedy, Slab,
    kind::{
        Folding, Numbers, Terms,
        groundwater::{FaceRule, Term},
    },
};

/// Rows of A exactly as they were given, with columns renumbered to the patch's own *points*.
///
/// Points are ordered by their distance from the block, and then by row number. Distance 0 is the block's own rows.
/// Distances 1 to `overlap` have their rows stored too. Distance `overlap + 1` appears only as columns.
///
/// Distance counts steps in the graph of A + Aᵀ. On a grid it is the larger of the distances in rows and in columns,
/// so that the points within any distance are the active cells of a tile. In a small world it counts steps in the graph of A alone, so a
/// block may export to a neighbour from which it imports nothing.
///
/// A block's right-hand side has a value for each stored row. Its guess and its result have one for each own row.
#[derive(Clone, Debug, PartialEq)]
pub struct Patch {
    pub block: BlockId,
    /// `within[k]` points lie at distance `k` or less. Has `overlap + 2` entries.
    pub within: Vec<u32>,
    /// Each point's row number in the whole system.
    pub ids: Ids,
    /// Each point's number in the layout's [`underlying`](crate::Layout::underlying) grid, if it has one.
    pub cells: Option<Slab<u64>>,
    pub entries: Entries,
    /// Every block that owns one of the points, and on a grid every other tile as near, in order of id. The relation is
    /// mutual.
    pub neighbours: Vec<Neighbour>,
    /// Present in all of a matrix's patches, or in none. An aquifer's has one only if it needs it.
    pub remedy: Option<Remedy>,
    /// The terms of each stored row, if the system is nonlinear.
    pub terms: Option<Terms>,
}

/// What two nearby blocks hold of each other. One's `exports` are the other's `imports`, in the same order.
#[derive(Clone, Debug, PartialEq)]
pub struct Neighbour {
    pub block: BlockId,
    /// `imports[k - 1]`: the neighbour's own points at distance `k` from this block, for `k` in `1..=overlap + 1`.
    pub imports: Vec<Slab<u32>>,
    /// `exports[k - 1]`: this block's own points at distance `k` from the neighbour.
    pub exports: Vec<Slab<u32>>,
}

impl Patch {
    pub fn overlap(&self) -> usize {
        self.within.len() - 2
    }

    /// Each point's cell, if the system is a grid in any order. A column's cells need not be consecutive points.
    pub fn cells(&self) -> &[u64] {
        self.cells.as_deref().unwrap_or_else(|| &self.ids)
    }

    /// One of those, without listing a tile's.
    pub fn cell(&self, point: usize) -> u64 {
        self.cells.as_ref().map_or_else(|| self.ids.at(point), |cells| cells[point])
    }

    /// The own row that has this row number, if any does.
    pub fn own_row(&self, id: u64) -> Option<usize> {
        match &self.entries {
            Entries::Tile(rows) => rows.points.of_id(id).filter(|&point| point < self.own_rows()),
            _ => self.ids[..self.own_rows()].binary_search(&id).ok(),
        }
    }

    /// The tile of an aquifer and what is withdrawn from it, if those are its very equations. See also [`tile`](Self::tile).
    pub fn stored_tile(&self) -> Option<(&Arc<Tile>, &Withdrawals)> {
        self.tile_rows().map(|rows| (&rows.tile, &rows.withdrawals))
    }

    /// The neighbours of that tile's columns, which all its readers share.
    pub fn beside(&self) -> Option<&Arc<Beside>> {
        self.tile_rows().map(|rows| rows.points.beside())
    }

    pub(crate) fn tile_rows(&self) -> Option<&Arc<TileRows>> {
        let Entries::Tile(rows) = &self.entries else { return None };
        let has_its_terms = match self.terms.as_ref().map(|terms| &terms.numbers) {
            Some(numbers) => matches!(numbers, Numbers::Tile(theirs) if Arc::ptr_eq(rows, theirs)),
            None => rows.is_linear,
        };
        has_its_terms.then_some(rows)
    }

    fn with_tile_rows(&self, rows: TileRows) -> Self {
        let rows = Arc::new(rows);
        let terms = self.terms.as_ref().map(|terms| Terms { numbers: Numbers::Tile(rows.clone()), ..terms.clone() });
        Self { entries: Entries::Tile(rows), terms, ..self.clone() }
    }

    pub fn own_rows(&self) -> usize {
        self.within[0] as usize
    }

    pub fn stored_rows(&self) -> usize {
        self.within[self.overlap()] as usize
    }

    /// The points at exactly this distance from the block.
    pub fn shell(&self, distance: usize) -> std::ops::Range<u32> {
        distance.checked_sub(1).map_or(0, |nearer| self.within[nearer])..self.within[distance]
    }

    /// Reads rows in whatever form they have. All that the main job does should go by this, and not by [`sparse`](Self::sparse).
    pub fn cursor(&self) -> Cursor<'_> {
        self.entries.cursor()
    }

    /// The rows in sparse form. Stencils are expanded once, which more than trebles the memory that they take.
    #[inline]
    pub fn sparse(&self) -> &Sparse {
        self.entries.expanded()
    }

    /// The columns and values of one of the [`sparse`](Self::sparse) rows.
    pub fn row(&self, point: usize) -> (&[u32], &[f64]) {
        let Sparse { starts, columns, values } = self.sparse();
        let entries = starts[point] as usize..starts[point + 1] as usize;
        (&columns[entries.clone()], &values[entries])
    }

    /// Each of those in turn, at much less cost than asking for each.
    pub fn rows(&self) -> impl Iterator<Item = (&[u32], &[f64])> + Clone {
        let Sparse { starts, columns, values } = self.sparse();
        let (columns, values) = (&**columns, &**values);
        let spans = starts.windows(2).map(|ends| ends[0] as usize..ends[1] as usize);
        spans.map(move |span| (&columns[span.clone()], &values[span]))
    }

    /// The same patch, with other values for the entries of its sparse rows. It keeps its form if it can.
    pub fn with_values(&self, values: Vec<f64>) -> Self {
        let (Sparse { starts, columns, .. }, entries) = (self.sparse(), &self.entries);
        let folded = match entries {
            Entries::Stencils(stencils) => stencils.with_values(&values),
            Entries::Tile(rows) => rows.with_values(&values),
            Entries::Sparse(_) => None,
        };
        let sparse = || Entries::sparse(starts.clone(), columns.clone(), values);
        Self { entries: folded.map_or_else(sparse, |stencils| Entries::Stencils(stencils.into())), ..self.clone() }
    }

    /// The same patch with some stored rows pinned. Nothing is expanded for it.
    pub fn with_doubled_diagonals(&self, rows: &[u32]) -> Self {
        if let Some(tile) = self.tile_rows() {
            return self.with_tile_rows(tile.with_general_heads(rows.iter().map(|&row| (row, None))));
        }
        let entries = match &self.entries {
            Entries::Stencils(stencils) => Entries::Stencils(stencils.with_doubled_diagonals(rows).into()),
            Entries::Sparse(_) | Entries::Tile(_) => {
                let Sparse { starts, columns, values } = self.sparse();
                let mut values = values.to_vec();
                for &row in rows {
                    let entries = starts[row as usize] as usize..starts[row as usize + 1] as usize;
                    entries.filter(|&at| columns[at] == row).for_each(|at| values[at] *= 2.0);
                }
                Entries::sparse(starts.clone(), columns.clone(), values)
            }
        };
        Self { entries, ..self.clone() }
    }

    /// The same patch of a nonlinear aquifer, with a general head at the given stage in each of some stored rows, which come in order.
    pub fn anchored(&self, anchors: &[(u32, f64)]) -> Self {
        if let Some(tile) = self.tile_rows() {
            return self
                .with_tile_rows(tile.with_general_heads(anchors.iter().map(|&(row, stage)| (row, Some(stage)))));
        }
        let kind = self.terms.as_ref().expect("the aquifer is nonlinear").kind;
        let (mut equations, mut terms) = (self.equations(), Folding::new(kind, self.stored_rows()));
        let mut anchors = anchors.iter().peekable();
        for (point, conductance) in self.diagonals().enumerate() {
            terms.push(|numbers| {
                numbers.extend(equations.at(point).nonlinear.map_or(&[][..], |(_, row)| row.terms));
                if let Some(&(_, stage)) = anchors.next_if(|it| it.0 as usize == point) {
                    Term::Boundary { conductance, stage, floor: f64::NEG_INFINITY, label: 0.0 }.write(numbers);
                }
            });
        }
        Self { terms: Some(terms.finish()), ..self.clone() }
    }

    /// Has it evaluated by this rule, if it is of groundwater.
    pub fn under_rule(mut self, rule: FaceRule) -> Self {
        if let Some(terms) = self.terms.as_mut().filter(|terms| terms.kind.name() == rule.kind().name()) {
            terms.kind = rule.kind();
        }
        self
    }

    /// About the mean square of the own rows' norms, in groups of so many.
    pub(crate) fn mean_squares(&self, group: usize) -> Vec<f64> {
        let (own, mut of_tile) = (self.own_rows(), None);
        let mean = |rows: std::ops::Range<usize>| {
            let sum = match &self.entries {
                Entries::Stencils(stencils) => stencils.squares(rows.clone()),
                Entries::Tile(tile) => of_tile.get_or_insert_with(|| tile.squares(own, group))[rows.start / group],
                Entries::Sparse(Sparse { starts, values, .. }) => {
                    Self::squares(&values[starts[rows.start] as usize..starts[rows.end] as usize])
                }
            };
            sum / rows.len() as f64
        };
        (0..own).step_by(group).map(|first| first..own.min(first + group)).map(mean).collect()
    }

    fn squares(entries: &[f64]) -> f64 {
        let (eights, rest) = entries.as_chunks::<8>();
        let sums = eights.iter().fold([0.0; 8], |sums, eight| std::array::from_fn(|i| sums[i] + eight[i] * eight[i]));
        rest.iter().map(|entry| entry * entry).chain(sums).sum()
    }

    /// The diagonal entry of each stored row in turn.
    pub fn diagonals(&self) -> impl Iterator<Item = f64> {
        let mut rows = self.cursor();
        (0..self.stored_rows()).map(move |point| diagonal_of(point, rows.row(point)))
    }

    /// The diagonal entry of one stored row.
    pub fn diagonal(&self, point: usize) -> f64 {
        match &self.entries {
            Entries::Sparse(_) => diagonal_of(point, self.row(point)),
            Entries::Tile(rows) => rows.cursor().diagonal(point as u32),
            Entries::Stencils(stencils) => stencils.halves[point][stencils::DIAGONAL],
        }
    }
}

#[inline]
fn diagonal_of(point: usize, (columns, values): (&[u32], &[f64])) -> f64 {
    columns.iter().position(|&column| column as usize == point).map_or(0.0, |at| values[at])
}
