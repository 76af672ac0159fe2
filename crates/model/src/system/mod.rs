//! A whole system A x = b or f(x) = b, checked and ready to be cut.

mod files;

use std::{fmt, sync::Arc};

use crate::{
    Result, Vector,
    embedding::Embedding,
    error::ensure,
    kind::{Nonlinear, Row, Specimens, Terms},
    matrix::{Matrix, Survey},
    parallel::{self, CHUNK},
    remedy::Levels,
    storage::tabulate,
};

/// A square matrix of finite entries with a nonzero diagonal, and a right-hand side to match.
///
/// Its files are copied when it is opened, so they may change afterwards.
/// Those copies, and what has to be inflated, parsed or sorted, go to temporary files if it is large. Cloning is cheap.
#[derive(Clone)]
pub struct System {
    pub(crate) matrix: Matrix,
    pub(crate) survey: Survey,
    pub(crate) rhs: Vector,
    pub(crate) terms: Option<Box<(Terms, Nonlinear)>>,
    /// See [`Layout::damping`](crate::Layout::damping).
    pub(crate) damping: Option<f64>,
    pub(crate) is_aquifer: bool,
    pub(crate) is_fitted: bool,
    pub(crate) levels: Option<Arc<Levels>>,
    /// Present if the user gave each row's cell.
    pub(crate) embedding: Option<Arc<Embedding>>,
}

impl System {
    /// Copies compressed sparse rows. A row's entries may come in any order, and repeated ones are summed.
    pub fn from_csr<S, C>(starts: &[S], columns: &[C], values: &[f64], rhs: Vec<f64>) -> Result<Self>
    where
        S: Copy + Sync + TryInto<u64>,
        C: Copy + Sync + TryInto<u32>,
    {
        let threads = parallel::all_cores();
        let matrix = Matrix::compressed(
            tabulate(starts.len(), threads, |row| starts[row].try_into().unwrap_or(u64::MAX))?,
            tabulate(columns.len(), threads, |entry| columns[entry].try_into().unwrap_or(u32::MAX))?,
            tabulate(values.len(), threads, |entry| values[entry])?,
            threads,
        )?;
        Self::new(matrix, Vector::from_values(rhs).map_err(|error| error.within("b"))?, threads)
    }

    /// Takes (row, column, value) in any order, and sums repeated entries. There are as many rows as `rhs` has values.
    pub fn from_triplets(entries: &[(u32, u32, f64)], rhs: Vec<f64>) -> Result<Self> {
        let (threads, size) = (parallel::all_cores(), rhs.len() as u64);
        let rows = Matrix::check_shape(size, size, entries.len())?;
        ensure!(entries.iter().all(|entry| (entry.0 as usize) < rows), "an entry has a row index outside 0..{rows}");
        let matrix = Matrix::from_entries(rows, entries.iter().copied(), threads)?;
        Self::new(matrix, Vector::from_values(rhs).map_err(|error| error.within("b"))?, threads)
    }

    /// Makes the system nonlinear in the rows that have terms.
    pub fn with_terms(mut self, terms: Terms) -> Result<Self> {
        terms.check_counts(self.matrix.rows())?;
        let survey = |rows: std::ops::Range<usize>| {
            let (mut margin, mut symmetric, mut entries) = (f64::INFINITY, true, Vec::new());
            for id in rows.start as u32..rows.end as u32 {
                entries.clear();
                entries.extend(self.matrix.row(id).map(|(_, entry)| entry));
                let own = self.matrix.row(id).take_while(|&(column, _)| column < id).count();
                let (row, diagonal) =
                    (Row { entries: &entries, own, terms: terms.of(id as usize) }, entries[own].abs());
                let own_margin = if row.terms.is_empty() {
                    2.0 * diagonal - entries.iter().map(|entry| entry.abs()).sum::<f64>()
                } else {
                    terms.check_row(id.into(), row)?;
                    symmetric &= terms.kind.keeps_symmetry(row);
                    terms.kind.margin(row)
                };
                margin = margin.min(own_margin / diagonal);
            }
            Ok((margin, symmetric))
        };
        let found = parallel::try_map(parallel::all_cores(), parallel::pieces(self.matrix.rows(), CHUNK), survey)?;
        self.survey.symmetric &= found.iter().all(|&(_, symmetric)| symmetric);
        let margin = found.iter().fold(1.0, |least, &(margin, _)| margin.min(least)).max(0.0);
        let nonlinear = Nonlinear { kind: terms.kind.name().into(), margin };
        Ok(Self { terms: Some(Box::new((terms, nonlinear))), ..self })
    }

    pub(crate) fn specimens(&self) -> Specimens {
        let row_of = |id: usize| {
            let own = self.matrix.row(id as u32).take_while(|&(column, _)| (column as usize) < id).count();
            (self.matrix.row(id as u32).map(|(_, entry)| entry).collect(), own)
        };
        self.terms().map(|terms| Specimens::of(terms, self.matrix.rows(), row_of)).unwrap_or_default()
    }

    /// Says that the rows are cells of a layered grid, in any order. `cell_of` gives a row's [layer, row, column].
    ///
    /// A cell may be coupled to the four beside it, and to the nearest ones above and below it that have a row.
    pub fn with_cells(self, threads: usize, cell_of: impl Fn(usize) -> [u32; 3] + Sync) -> Result<Self> {
        let embedding = Embedding::new(&self.matrix, threads, |row| {
            let [layer, line, column] = cell_of(row);
            [line, column, layer]
        });
        Ok(Self { embedding: Some(Arc::new(embedding?)), ..self })
    }

    pub(crate) fn new(matrix: Matrix, rhs: Vector, threads: usize) -> Result<Self> {
        rhs.check_len(matrix.rows() as u64).map_err(|error| error.within("b"))?;
        let survey = Survey::of(&matrix, threads)?;
        Ok(Self {
            survey,
            matrix,
            rhs,
            terms: None,
            damping: None,
            is_aquifer: false,
            is_fitted: false,
            levels: None,
            embedding: None,
        })
    }

    pub fn unknowns(&self) -> u64 {
        self.matrix.rows() as u64
    }

    pub fn terms(&self) -> Option<&Terms> {
        self.terms.as_deref().map(|(terms, _)| terms)
    }

    pub fn rhs(&self) -> &Vector {
        &self.rhs
    }

    /// One row's nonzero entries, in order of column.
    pub fn row(&self, row: u64) -> impl Iterator<Item = (u64, f64)> {
        self.matrix.row(row as u32).map(|(column, value)| (column.into(), value))
    }
}

impl fmt::Debug for System {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("System").field("unknowns", &self.unknowns()).field("survey", &self.survey).finish()
    }
}
