//! Multigrid for a matrix that would suit it but for a few rows and columns, such as a constraint on a sum.
//!
//! Those unknowns are the *border*, and the rest the *interior*. With `A = [K B; C D]`, the interior `K` gets a solver of its
//! own, and the border is solved by the Schur complement `D − C K⁻¹ B`. That costs one solve for each unknown of the border.

use freewheel_certificate::Tolerance;
use freewheel_numerics::{Csr, CsrView};

use crate::{
    Error, Reason, Solver,
    closed::{ClosedParts, entry},
    room::SET_UP,
};

/// A row or a column is long if it has more entries than this, and than `LONG_OVER_MEAN` times the mean.
const LONG: usize = 100;
const LONG_OVER_MEAN: usize = 10;
/// A diagonal that falls short of the rest of its row by less than this part still dominates it.
const SLACK: f64 = 1e-6;
/// With a wider border, factors of the whole are likely to be cheaper.
const WIDEST: usize = 200;
/// The responses may take 2 GB, as factors may.
const MOST_BYTES: usize = 2 << 30;
/// What is asked of the interior for a response, whose error the border's values may magnify, and for one correction.
const EXACT: f64 = 1e-11;
const ROUGH: f64 = 1e-5;

pub(crate) struct Bordered {
    /// The unknowns of the interior, and of the border.
    inside: Vec<usize>,
    border: Vec<usize>,
    interior: Solver,
    /// `C`.
    rows: Csr,
    /// The columns of `K⁻¹ B`.
    responses: Vec<Vec<f64>>,
    complement: Solver,
}

impl Bordered {
    /// The unknowns that multigrid cannot take: those with no diagonal, and those with a long row or column that it does not dominate.
    pub fn border_of(a: CsrView, diagonal: &[f64]) -> Vec<usize> {
        let longest_kept = LONG.max(LONG_OVER_MEAN * a.nonzeros() / a.width);
        let mut columns = vec![(0, 0.0); a.width];
        for (&j, value) in a.columns.iter().zip(a.values) {
            let (length, size) = &mut columns[j as usize];
            (*length, *size) = (*length + 1, *size + value.abs());
        }
        let is_unfit = |&i: &usize| {
            let (row, (length, size)) = (a.row(i).1, columns[i]);
            let lesser_size = || size.min(row.iter().map(|value| value.abs()).sum());
            diagonal[i] == 0.0
                || row.len().max(length) > longest_kept && lesser_size() > (2.0 + SLACK) * diagonal[i].abs()
        };
        (0..a.width).filter(is_unfit).collect()
    }

    /// `None` if the border is too wide, or the interior cannot be solved by itself.
    pub fn new(a: CsrView, mut border: Vec<usize>) -> Option<Self> {
        let fits = |border: &[usize]| {
            let bytes = 8 * a.width * border.len();
            border.len() <= WIDEST.min(a.width / 2) && bytes <= MOST_BYTES && SET_UP.fits_beside(a, bytes)
        };
        fits(&border).then_some(())?;
        // A constraint often fixes the level of a closed part. With one of its unknowns in the border, the interior has a level too.
        let inside = others(&border, a.width);
        border.extend(ClosedParts::of(part(a, &inside, &inside).view()).pins().map(|pin| inside[pin]));
        fits(&border).then_some(())?;
        border.sort_unstable();

        let inside = others(&border, a.width);
        let mut interior = Solver::new(part(a, &inside, &inside)).ok()?;
        let (rows, columns) = (part(a, &border, &inside), part(a, &inside, &border).view().transpose());
        let (corner, mut responses, mut entries) = (part(a, &border, &border), Vec::new(), Vec::new());
        for k in 0..border.len() {
            let mut column = vec![0.0; inside.len()];
            columns.view().entries(k).for_each(|(i, value)| column[i] = value);
            let response = solved(&mut interior, &column, EXACT)?;
            for i in 0..border.len() {
                entries.push((i as u32, k as u32, entry(corner.view(), i, k) - rows.view().dot(i, &response)));
            }
            responses.push(response);
        }
        let complement = Solver::new(Csr::from_triplets(border.len(), border.len(), entries)).ok()?;
        Some(Self { inside, border, interior, rows, responses, complement })
    }

    /// How many solves of the interior its set-up took.
    pub fn width(&self) -> usize {
        self.border.len()
    }

    /// Writes a guess at `A⁻¹ r` into `z`, unless one of the two solves fails.
    pub fn correct(&mut self, r: &[f64], z: &mut [f64]) -> Option<()> {
        let mut inner = solved(&mut self.interior, &Vec::from_iter(self.inside.iter().map(|&i| r[i])), ROUGH)?;
        let left = self.border.iter().enumerate().map(|(k, &i)| r[i] - self.rows.view().dot(k, &inner));
        let outer = solved(&mut self.complement, &Vec::from_iter(left), EXACT)?;
        for (response, value) in self.responses.iter().zip(&outer) {
            inner.iter_mut().zip(response).for_each(|(inner, response)| *inner -= value * response);
        }
        let found = self.inside.iter().zip(inner).chain(self.border.iter().zip(outer));
        found.for_each(|(&i, value)| z[i] = value);
        Some(())
    }
}

/// To this relative residual, or as nearly as rounding allows.
fn solved(solver: &mut Solver, b: &[f64], tolerance: f64) -> Option<Vec<f64>> {
    let mut x = vec![0.0; b.len()];
    match solver.solve(b, &mut x, Tolerance::relative(tolerance)) {
        Ok(_) => Some(x),
        Err(Error::NotCertified(shortfall)) if shortfall.reason == Reason::Rounding => Some(x),
        Err(_) => None,
    }
}

/// The unknowns that are not among these, which are in order.
fn others(these: &[usize], count: usize) -> Vec<usize> {
    (0..count).filter(|i| these.binary_search(i).is_err()).collect()
}

/// The submatrix of some rows and columns.
fn part(a: CsrView, rows: &[usize], columns: &[usize]) -> Csr {
    let (mut places, mut part) = (vec![None; a.width], Csr::new(columns.len()));
    (0..).zip(columns).for_each(|(place, &j)| places[j] = Some(place));
    for &i in rows {
        a.entries(i).filter_map(|(j, value)| Some((places[j]?, value))).for_each(|(j, value)| part.push(j, value));
        part.end_row();
    }
    part
}
