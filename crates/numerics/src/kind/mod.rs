//! The one trait that defines a kind of nonlinear system `f(x) = b`. A kind sees one equation at a time.

mod rounded;

use std::ops::Range;

pub use rounded::{Rounded, Summing};

/// One equation as it is stored. Wherever it comes with an `x`, that has the unknown of each entry.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The row's nonzero entries in `A`, in order of column.
    pub entries: &'a [f64],
    /// Which entry is the row's own.
    pub own: usize,
    /// Never empty, and never NaN.
    pub terms: &'a [f64],
}

/// A kind of nonlinear equation `fᵢ(x) = bᵢ`.
///
/// A certificate relies on [`value`](Kind::value), and an error bound on [`margin`](Kind::margin) or
/// [`reach`](Kind::reach) too. The rest is advice to the methods: a mistake there may cost time, but never gives a wrong
/// answer. Where the equations have several solutions, any of them may be returned.
pub trait Kind: Sync {
    /// What stored models call it.
    fn name(&self) -> &'static str;

    /// Says what is wrong with a row, if anything. The other methods see only rows that passed.
    fn check(&self, row: Row) -> Result<(), String>;

    /// `fᵢ(x)`. Computing it with [`Rounded`] numbers is all that it takes to bound its rounding.
    fn value(&self, row: Row, x: &[f64]) -> Rounded;

    /// In a water balance, the part of `fᵢ(x)` that flows to no other unknown's cell.
    /// It may depend only on the own unknown. A relative tolerance relies on it.
    fn outer_loss(&self, _row: Row, _x: &[f64]) -> Rounded {
        Rounded::exact(0.0)
    }

    /// Whether `fᵢ(x)` is exactly 0, but for a *trickle*: what comes of a floor that only keeps it from dividing by zero.
    fn is_at_rest(&self, _row: Row, _x: &[f64]) -> bool {
        false
    }

    /// Whether the row, with this as its own unknown, gives less than is demanded of it, as a dry cell does to a well.
    fn falls_short(&self, _row: Row, _own: f64) -> bool {
        false
    }

    /// Sets `∂fᵢ/∂xⱼ` for each entry, or something near it. They come as zeros, and the own one must not stay so.
    fn slopes(&self, row: Row, x: &[f64], slopes: &mut [f64]);

    /// Sets slopes that are nearer to the true derivatives, and need not be symmetric. Only the last resort uses them.
    fn derivatives(&self, row: Row, x: &[f64], derivatives: &mut [f64]) {
        self.slopes(row, x, derivatives);
    }

    /// Sets the [slopes](Kind::slopes), whatever they come as, and returns `fᵢ(x)` with no bound on its rounding. Blocks do
    /// this often, so it may be worth doing both in one pass.
    fn linearise(&self, row: Row, x: &[f64], slopes: &mut [f64]) -> f64 {
        slopes.fill(0.0);
        self.slopes(row, x, slopes);
        self.value(row, x).value()
    }

    /// The values around `own` that the own unknown may take with no slope changing by more than about a tenth, and with
    /// nothing to [restrain](Kind::restrain). [Relaxing](Kind::relax) a row within them takes one evaluation, and not two.
    fn leeway(&self, _row: Row, own: f64) -> Range<f64> {
        own..own
    }

    /// A number `m` such that `|fᵢ(x) − fᵢ(y)| ≥ m |xᵢ − yᵢ|` whenever no unknown differs by more than the own one.
    /// If every row has a positive one and `f` is continuous, the residual bounds the error. For `x − g(x)`, it is 1 less
    /// `g`'s contraction.
    fn margin(&self, _row: Row) -> f64 {
        0.0
    }

    /// How far every unknown may move from `x` with `fᵢ` still continuous, and never rising with any unknown but its own.
    /// Where there is no margin, this lets the error be bounded by a vector on each side of the answer.
    fn reach(&self, _row: Row, _x: &[f64]) -> f64 {
        0.0
    }

    /// Whether the row's slopes keep a symmetric `A` symmetric.
    fn keeps_symmetry(&self, _row: Row) -> bool {
        false
    }

    /// The own unknown's value when there is no guess.
    fn start(&self, _row: Row) -> f64 {
        0.0
    }

    /// The same for the last resort, which solves single rows against their neighbours. `level` is the highest start in the block.
    fn start_under(&self, row: Row, _level: f64) -> f64 {
        self.start(row)
    }

    /// Where the own unknown should go, when slopes taken at `from` would send it `to`.
    fn restrain(&self, _row: Row, _from: f64, to: f64) -> f64 {
        to
    }

    /// Whether the row has nearly let go of its own unknown, as a cell has that is dry. Rows like that which lie upon each other
    /// are solved together.
    fn is_loose(&self, _row: Row, _own: f64) -> bool {
        false
    }

    /// Whether the row's own slope may be many times its derivative, so that steps by the slopes would only creep. Newton's
    /// steps then [relax](Kind::relax) it after each.
    fn is_strained(&self, _row: Row, _own: f64) -> bool {
        false
    }

    /// A value of the own unknown that suits the others better, and the residual that it met. `room` is as long as `x`.
    fn relax(&self, row: Row, rhs: f64, x: &[f64], room: &mut [f64]) -> (f64, f64) {
        relax_by_slope(self, row, rhs, x, room)
    }
}

/// What [`Kind::relax`] does unless a kind knows better.
pub fn relax_by_slope(kind: &(impl Kind + ?Sized), row: Row, rhs: f64, x: &[f64], room: &mut [f64]) -> (f64, f64) {
    let (from, residual) = (x[row.own], rhs - kind.linearise(row, x, room));
    let to = kind.restrain(row, from, from + residual / room[row.own]);
    if kind.leeway(row, from).contains(&to) {
        return (to, residual);
    }
    // A step across a kink may overshoot, and then swing to and fro for ever. The secant stays between the two.
    room.copy_from_slice(x);
    room[row.own] = to;
    let left = rhs - kind.value(row, room).value();
    let overshoots = left.signum() != residual.signum() && left.abs() > 0.5 * residual.abs();
    (if overshoots { from + (to - from) * (residual / (residual - left)) } else { to }, residual)
}

/// A number that stands for one of `0..count`.
#[inline]
pub fn index_below(number: f64, count: usize) -> Option<usize> {
    // Converting by way of 32 bits is several times quicker.
    let index = number as u32;
    (f64::from(index) == number && (index as usize) < count).then_some(index as usize)
}
