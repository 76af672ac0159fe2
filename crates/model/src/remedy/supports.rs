//! The columns of an island that are dry down to their [supports](Term::Support).
//!
//! Their heads are the supports' levels, and no water's. Taken for water, they would move the island's level, which nothing brings back.

use crate::{
    Equation, Patch,
    kind::{
        Row,
        groundwater::{Beyond, Extent, Term},
    },
};

impl Patch {
    /// The level of the support under a stored row's cell, if at that head the cell is dry, and so are those between.
    pub fn support_under(&self, point: usize, head: f64) -> Option<f64> {
        let mut equations = self.equations();
        let Equation { columns, nonlinear, .. } = equations.at(point);
        let (_, row) = nonlinear?;
        let own = Extent::of(row).filter(|own| head <= own.bottom)?;
        let support = |term| if let Term::Support { level, .. } = term { Some(level) } else { None };
        Term::all(row).find_map(support).or_else(|| {
            let stacked = (0..columns.len()).filter(|&entry| sides(row).all(|side| side != entry));
            let extent = |other| Extent::of(self.equations().at(other).nonlinear?.1);
            let is_beneath =
                |&other: &usize| other < self.stored_rows() && extent(other).is_some_and(|it| it.bottom < own.bottom);
            self.support_under(stacked.map(|entry| columns[entry] as usize).find(is_beneath)?, head)
        })
    }

    /// The island of each own row, or nothing if no island has a support here.
    pub(crate) fn islands_if_supported(&self) -> &[u32] {
        let (islands, mut equations) = (self.islands(), self.equations());
        let has_support = |row: Row| Term::all(row).any(|term| matches!(term, Term::Support { .. }));
        let is_supported =
            |point: usize| islands[point] > 0 && equations.at(point).nonlinear.is_some_and(|(_, row)| has_support(row));
        if (0..islands.len()).any(is_supported) { islands } else { &[] }
    }

    fn islands(&self) -> &[u32] {
        self.remedy.as_ref().map_or(&[], |remedy| &remedy.islands)
    }
}

/// The entries of the cells beside a water table's.
fn sides(row: Row) -> impl Iterator<Item = usize> {
    Term::all(row).filter_map(|term| match term {
        Term::Face { beyond: Beyond::Entry(entry), .. } | Term::Upstream { beyond: Beyond::Entry(entry), .. } => {
            Some(entry)
        }
        _ => None,
    })
}
