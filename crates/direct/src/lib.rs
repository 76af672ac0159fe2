//! Sparse factorisations, by `faer`: Cholesky's if the matrix is symmetric and definite, and otherwise LU with pivoting.
//!
//! `faer` stores columns where we store rows, so it factorises the transpose. Its pivots are then chosen along our rows,
//! and do not depend on how those are scaled.
//!
//! This crate depends on none of ours, because `faer`'s generic code is compiled here and takes long.

mod pattern;
mod pivoted_fill;
mod stretching;
mod substitution;

use std::sync::Arc;

use faer::{
    Conj, MatMut, Par, Side,
    dyn_stack::{MemBuffer, MemStack},
    perm::PermRef,
    sparse::{
        SparseColMatRef,
        linalg::{
            SymbolicSupernodalParams, amd,
            cholesky::{
                CholeskySymbolicParams, LltRef, SymbolicCholesky, SymbolicCholeskyRaw, SymmetricOrdering,
                factorize_symbolic_cholesky,
            },
            lu::{LuRef, LuSymbolicParams, NumericLu, SymbolicLu, factorize_symbolic_lu},
        },
    },
};
use pattern::Pattern;
pub use pivoted_fill::PivotedFill;

/// A solution this much larger than the diagonal alone would make it has come from a pivot that is only rounding.
const SINGULAR: f64 = 1e13;
/// The diagonal of such a matrix is raised by this part, and the factors serve as a preconditioner. They then leave the
/// undetermined part of the guess nearly alone, where exact ones would add a huge multiple of it.
const SHIFT: f64 = 1e-10;
/// Supernodes of up to so many columns are merged if no more than this part of the result is zeros. `faer` would pad far
/// more, which speeds the factorisation, but every solve must then read those zeros.
const PADDING: &[(usize, f64)] = &[(4, 0.5), (16, 0.2), (usize::MAX, 0.05)];

/// A square matrix in compressed sparse rows. A row has no repeated column, but its entries may come in any order.
#[derive(Clone, Copy)]
pub struct Matrix<'a> {
    pub starts: &'a [u32],
    pub columns: &'a [u32],
    pub values: &'a [f64],
}

impl Matrix<'_> {
    fn size(self) -> usize {
        self.starts.len() - 1
    }

    fn row(self, i: usize) -> std::ops::Range<usize> {
        self.starts[i] as usize..self.starts[i + 1] as usize
    }
}

/// What follows from the pattern alone, and is kept for all values.
pub struct Analysis {
    pattern: Pattern,
    /// An order of elimination that keeps the fill low, and its inverse.
    order: [Vec<u32>; 2],
    /// The entries of Cholesky's factor in that order, and the multiplications that make it.
    pub fill: f64,
    pub multiplications: f64,
    /// Counted when LU is first considered.
    pivoted_fill: Option<PivotedFill>,
    /// What LU factorises in place of `pattern`, if long columns would fill that in.
    stretched: Option<Pattern>,
    cholesky: Option<Arc<SymbolicCholesky<u32>>>,
    lu: Option<Arc<SymbolicLu<u32>>>,
}

pub struct Factors {
    kind: Kind,
    /// The matrix was singular, and these are the factors of one with a slightly larger diagonal.
    pub is_shifted: bool,
    scratch: MemBuffer,
}

enum Kind {
    /// Of the matrix times `sign`.
    Cholesky {
        symbolic: Arc<SymbolicCholesky<u32>>,
        values: Vec<f64>,
        sign: f64,
    },
    Lu {
        symbolic: Arc<SymbolicLu<u32>>,
        numeric: Box<NumericLu<u32, f64>>,
    },
}

impl Analysis {
    /// `None` if there is not the memory for it.
    pub fn of(a: Matrix) -> Option<Self> {
        let (pattern, mut forward, mut inverse) = (Pattern::of(a), vec![0; a.size()], vec![0; a.size()]);
        let mut scratch = MemBuffer::try_new(amd::order_scratch::<u32>(a.size(), a.columns.len())).ok()?;
        let stack = MemStack::new(&mut scratch);
        let count = amd::order(&mut forward, &mut inverse, pattern.columns(), Default::default(), stack).ok()?;
        let (fill, multiplications) = (count.n_div + a.size() as f64, count.n_mult_subs_ldl);
        Some(Self {
            pattern,
            order: [forward, inverse],
            fill,
            multiplications,
            pivoted_fill: None,
            stretched: None,
            cholesky: None,
            lu: None,
        })
    }

    /// `None` if there is not the memory to find it.
    pub fn pivoted_fill(&mut self) -> Option<PivotedFill> {
        if self.pivoted_fill.is_none() {
            let plain = PivotedFill::of(self.pattern.columns())?;
            let stretched =
                stretching::stretched(&self.pattern).and_then(|it| Some((PivotedFill::of(it.columns())?, it)));
            let (fill, stretched) = stretched.filter(|(fill, _)| fill.multiplications < plain.multiplications).unzip();
            (self.pivoted_fill, self.stretched) = (fill.or(Some(plain)), stretched);
        }
        self.pivoted_fill
    }

    /// For a symmetric matrix. `None` if it is indefinite, or memory is short.
    pub fn cholesky(&mut self, a: Matrix, diagonal: &[f64]) -> Option<Factors> {
        let sign = diagonal[0].signum();
        diagonal.iter().all(|entry| entry * sign > 0.0).then_some(())?;
        shifted_if_singular(a, |shift| self.shifted_cholesky(a, sign, shift))
    }

    /// `None` if the matrix is singular in its very pattern, or memory is short.
    pub fn lu(&mut self, a: Matrix) -> Option<Factors> {
        shifted_if_singular(a, |shift| self.shifted_lu(a, shift))
    }

    fn shifted_cholesky(&mut self, a: Matrix, sign: f64, shift: f64) -> Option<Factors> {
        if self.cholesky.is_none() {
            let order = SymmetricOrdering::Custom(PermRef::new_checked(&self.order[0], &self.order[1], a.size()));
            let supernodal_params = SymbolicSupernodalParams { relax: Some(PADDING) };
            let params = CholeskySymbolicParams { supernodal_params, ..Default::default() };
            let symbolic = factorize_symbolic_cholesky(self.pattern.columns(), Side::Lower, order, params).ok()?;
            self.cholesky = Some(Arc::new(symbolic));
        }
        let symbolic = self.cholesky.clone()?;
        let (entries, mut values) = (self.pattern.entries(a, sign, shift), Vec::new());
        values.try_reserve_exact(symbolic.len_val()).ok()?;
        values.resize(symbolic.len_val(), 0.0);
        let needs = symbolic.factorize_numeric_llt_scratch::<f64>(Par::Seq, Default::default());
        let (matrix, mut scratch) =
            (SparseColMatRef::new(self.pattern.columns(), &entries), MemBuffer::try_new(needs).ok()?);
        let (stack, exactly) = (MemStack::new(&mut scratch), Default::default());
        symbolic
            .factorize_numeric_llt(&mut values, matrix, Side::Lower, exactly, Par::Seq, stack, Default::default())
            .ok()?;
        let scratch = MemBuffer::try_new(symbolic.solve_in_place_scratch::<f64>(1, Par::Seq)).ok()?;
        Some(Factors { kind: Kind::Cholesky { symbolic, values, sign }, is_shifted: shift != 0.0, scratch })
    }

    fn shifted_lu(&mut self, a: Matrix, shift: f64) -> Option<Factors> {
        self.pivoted_fill()?;
        let pattern = self.stretched.as_ref().unwrap_or(&self.pattern);
        if self.lu.is_none() {
            let params =
                LuSymbolicParams { colamd_params: pivoted_fill::ordering(pattern.size()), ..Default::default() };
            self.lu = Some(Arc::new(factorize_symbolic_lu(pattern.columns(), params).ok()?));
        }
        let symbolic = self.lu.clone()?;
        let (entries, mut numeric) = (pattern.entries(a, 1.0, shift), Box::new(NumericLu::new()));
        let needs = symbolic.factorize_numeric_lu_scratch::<f64>(Par::Seq, Default::default());
        let (matrix, mut scratch) =
            (SparseColMatRef::new(pattern.columns(), &entries), MemBuffer::try_new(needs).ok()?);
        let stack = MemStack::new(&mut scratch);
        symbolic.factorize_numeric_lu(&mut numeric, matrix, Par::Seq, stack, Default::default()).ok()?;
        let scratch = MemBuffer::try_new(symbolic.solve_transpose_in_place_scratch::<f64>(1, Par::Seq)).ok()?;
        Some(Factors { kind: Kind::Lu { symbolic, numeric }, is_shifted: shift != 0.0, scratch })
    }
}

impl Factors {
    /// Turns a right-hand side into its solution.
    pub fn solve(&mut self, vector: &mut [f64]) {
        let (length, stack) = (vector.len(), MemStack::new(&mut self.scratch));
        match &self.kind {
            Kind::Cholesky { symbolic, values, sign } => {
                vector.iter_mut().for_each(|value| *value *= sign);
                if let (SymbolicCholeskyRaw::Supernodal(factor), Some(order)) = (symbolic.raw(), symbolic.perm()) {
                    return substitution::solve(factor, order, values, vector);
                }
                let column = MatMut::from_column_major_slice_mut(vector, length, 1);
                LltRef::new(symbolic, values).solve_in_place_with_conj(Conj::No, column, Par::Seq, stack);
            }
            Kind::Lu { symbolic, numeric } => {
                // The rows that stretching has added have a right-hand side of 0.
                let mut padded = vector.to_vec();
                padded.resize(symbolic.nrows(), 0.0);
                let column = MatMut::from_column_major_slice_mut(&mut padded, symbolic.nrows(), 1);
                LuRef::new_unchecked(symbolic, numeric).solve_transpose_in_place_with_conj(
                    Conj::No,
                    column,
                    Par::Seq,
                    stack,
                );
                vector.copy_from_slice(&padded[..length]);
            }
        }
    }

    /// The largest value in the solution for a right-hand side of the rows' own sizes, and so about the condition number.
    fn amplification(&mut self, a: Matrix) -> f64 {
        let size = |i| a.values[a.row(i)].iter().fold(0.0, |largest, value| value.abs().max(largest));
        let mut probe =
            Vec::from_iter((0..a.size()).map(|i| size(i) * (0.618_033_988_749_895 * (i + 1) as f64).fract()));
        self.solve(&mut probe);
        probe.iter().fold(0.0, |largest, value| if value.is_nan() { f64::INFINITY } else { value.abs().max(largest) })
    }
}

fn shifted_if_singular(a: Matrix, mut factorise: impl FnMut(f64) -> Option<Factors>) -> Option<Factors> {
    let exact = factorise(0.0).and_then(|mut exact| (exact.amplification(a) < SINGULAR).then_some(exact));
    exact.or_else(|| factorise(SHIFT))
}
