//! Reading a patch's rows together with their terms.

use crate::{
    Cursor, Patch,
    kind::{Kind, Row, TermsCursor, groundwater::Groundwater},
};

/// Reads rows of any patch without expanding their entries or their terms. It is quickest in order of points.
pub struct EquationCursor<'a> {
    entries: Cursor<'a>,
    terms: Option<(&'static dyn Kind, TermsCursor<'a>)>,
    /// Whether the entries' cursor has the terms too.
    is_tile: bool,
}

/// One stored row.
#[derive(Clone, Copy)]
pub struct Equation<'a> {
    pub columns: &'a [u32],
    pub entries: &'a [f64],
    /// Absent if the row is linear.
    pub nonlinear: Option<(&'static dyn Kind, Row<'a>)>,
}

impl Patch {
    /// All that the main job does with terms should go by this, and not by [`nonlinear_row`](Self::nonlinear_row).
    pub fn equations(&self) -> EquationCursor<'_> {
        let is_tile = self.tile_rows().is_some();
        let terms = self.terms.as_ref().filter(|_| !is_tile).map(|terms| (terms.kind, terms.cursor()));
        EquationCursor { entries: self.cursor(), terms, is_tile }
    }

    #[inline]
    pub fn has_terms(&self, point: usize) -> bool {
        self.terms.as_ref().is_some_and(|terms| terms.are_in(point))
    }

    /// A stored row and its kind, unless the row is linear. Stencils and folded terms are expanded for this.
    #[inline]
    pub fn nonlinear_row(&self, point: usize) -> Option<(&'static dyn Kind, Row<'_>)> {
        let all = self.terms.as_ref().filter(|all| all.are_in(point))?;
        Some((all.kind, row(point, self.row(point), all.of(point))))
    }
}

impl EquationCursor<'_> {
    #[inline(always)]
    pub fn at(&mut self, point: usize) -> Equation<'_> {
        let (columns, entries, terms) = if self.is_tile {
            let Cursor::Tile(cursor) = &mut self.entries else { unreachable!("a tile has a tile's cursor") };
            let (columns, entries, terms) = cursor.row_with_terms(point as u32);
            (columns, entries, Some((&Groundwater as &dyn Kind, terms)))
        } else {
            let (columns, entries) = self.entries.row(point);
            (columns, entries, self.terms.as_mut().map(|(kind, terms)| (*kind, terms.of(point))))
        };
        let terms = terms.filter(|(_, terms)| !terms.is_empty());
        Equation {
            columns,
            entries,
            nonlinear: terms.map(|(kind, terms)| (kind, row(point, (columns, entries), terms))),
        }
    }
}

#[inline(always)]
fn row<'a>(point: usize, (columns, entries): (&[u32], &'a [f64]), terms: &'a [f64]) -> Row<'a> {
    let own = columns.iter().position(|&column| column as usize == point).expect("every row has a diagonal");
    Row { entries, own, terms }
}
