//! Tiny systems of every linear kind, from the tame to the absurd, and tolerances of every kind to ask of them.

use freewheel_certificate::{Norm, Tolerance};
use freewheel_model::System;
use freewheel_simulator::Dice;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Symmetric,
    Nonsymmetric,
    /// An H-matrix with couplings of both signs.
    MixedSigns,
    /// `I − M`, where the rows of `|M|` sum to less than 1.
    FixedPoint,
    /// The same with columns.
    PageRank,
    /// Any entries at all.
    Arbitrary,
    Decision,
    /// A confined aquifer with drains and rivers.
    Switches,
    WaterTable,
}

pub struct Specimen {
    pub kind: Kind,
    pub system: System,
    /// Where the unknowns lie, about how far each is from there, and how large a right-hand side's entries are.
    pub level: f64,
    pub sizes: Vec<f64>,
    pub rhs_size: f64,
    /// An H-matrix that is far from singular, in ordinary units. Any tame tolerance must be certified on it.
    pub is_tame: bool,
}

impl Specimen {
    pub fn draw(rows: usize, is_tame: bool, dice: &mut Dice) -> Self {
        use Kind::*;
        let kinds = [Symmetric, Nonsymmetric, MixedSigns, FixedPoint, PageRank, Arbitrary];
        let kind = dice.pick(&kinds[..kinds.len() - usize::from(is_tame)]);
        let mut matrix = couplings(kind, rows, dice);
        add_diagonal(&mut matrix, kind, is_tame, dice);

        let units = |dice: &mut Dice, decades: &[f64]| {
            let widest = 10f64.powf(if is_tame { 0.0 } else { dice.pick(decades) });
            Vec::from_iter((0..rows).map(|_| dice.scale(widest.recip(), widest)))
        };
        let (mut row_units, column_units) = (units(dice, &[0.0, 0.0, 3.0, 12.0]), units(dice, &[0.0, 0.0, 0.0, 6.0]));
        let negated = dice.pick(&[0.0, 0.0, 0.5, 1.0]);
        // Near underflow, the usual bound on rounding does not hold.
        let extremes = [(1e-150, 1.0), (1e150, 1.0), (1.0, 1e-150), (1e-150, 1e-157), (1e-160, 1e-160), (1.0, 1e-310)];
        let (of_rows, of_unknowns) = if !is_tame && dice.chance(0.15) { dice.pick(&extremes) } else { (1.0, 1.0) };
        row_units.iter_mut().for_each(|unit| *unit *= if dice.chance(negated) { -of_rows } else { of_rows });

        let mut entries = Vec::new();
        for (i, row) in matrix.iter().enumerate() {
            let present = row.iter().enumerate().filter(|&(_, &entry)| entry != 0.0);
            entries.extend(present.map(|(j, entry)| (i as u32, j as u32, row_units[i] * entry * column_units[j])));
        }
        // Sources of one sign leave the error in the slowest mode, where a bound is tightest.
        let least = dice.pick(&[-1.0, 0.5]);
        let rhs = Vec::from_iter(row_units.iter().map(|unit| unit * of_unknowns * dice.between(least, 1.0)));
        let rhs_size = rhs.iter().fold(0.0, |most, b| b.abs().max(most));
        let sizes = column_units.iter().map(|unit| of_unknowns / unit).collect();
        Self {
            kind,
            system: System::from_triplets(&entries, rhs).expect("it is well formed"),
            level: 0.0,
            sizes,
            rhs_size,
            is_tame,
        }
    }

    /// One that is not tame may lie anywhere from there to well below what float64 can reach.
    pub fn tolerance(&self, is_tame: bool, dice: &mut Dice) -> Tolerance {
        let part = |dice: &mut Dice| match is_tame {
            true => dice.scale(1e-8, 0.5),
            false if dice.chance(0.3) => dice.scale(1e-18, 1e-13),
            false => dice.scale(1e-13, 0.5),
        };
        let of = |size: f64, dice: &mut Dice| (size * part(dice)).max(5e-324);
        let mut tolerance = Tolerance { norm: dice.pick(&[Norm::Two, Norm::Max]), ..Tolerance::default() };
        for _ in 0..dice.pick(&[1, 1, 1, 2]) {
            match dice.count(0..=4) {
                0 => tolerance.relative = part(dice),
                1 => tolerance.absolute = of(self.rhs_size, dice),
                2 => tolerance.reduction = part(dice),
                _ => tolerance.max_error = Some(of(self.sizes.iter().copied().fold(0.0, f64::max), dice)),
            }
        }
        tolerance
    }
}

/// A chain with shortcuts, as a dense matrix with nothing on its diagonal.
fn couplings(kind: Kind, rows: usize, dice: &mut Dice) -> Vec<Vec<f64>> {
    let (mut matrix, density, spread) =
        (vec![vec![0.0; rows]; rows], dice.pick(&[0.0, 0.15, 0.5]), dice.pick(&[1.0, 5.0]));
    let is_symmetric = kind == Kind::Symmetric || (kind != Kind::Nonsymmetric && dice.chance(0.3));
    let like_signs = if matches!(kind, Kind::MixedSigns | Kind::FixedPoint | Kind::Arbitrary) { 0.4 } else { 0.0 };
    for (i, j) in (0..rows).flat_map(|i| (0..i).map(move |j| (i, j))) {
        if j + 1 == i || dice.chance(density) {
            let mut entry = || dice.scale(1.0 / spread, spread) * if dice.chance(like_signs) { 1.0 } else { -1.0 };
            let (down, up) = (entry(), entry());
            (matrix[i][j], matrix[j][i]) = (down, if is_symmetric { down } else { up * dice.pick(&[0.0, 1.0, 1.0]) });
        }
    }
    matrix
}

/// Every row is coupled to the one before it, so a leak in the first is enough to make the matrix nonsingular.
fn add_diagonal(matrix: &mut [Vec<f64>], kind: Kind, is_tame: bool, dice: &mut Dice) {
    let leak = match dice.count(0..=9) {
        _ if is_tame => dice.scale(0.05, 2.0),
        0 => 0.0,
        1..=4 => dice.scale(1e-16, 1e-3),
        _ => dice.scale(1e-3, 2.0),
    };
    let is_contraction = matches!(kind, Kind::FixedPoint | Kind::PageRank);
    // Drift away from a single leak makes a matrix singular to float64 within a few rows.
    let leaking = if is_contraction { 1.0 } else { dice.pick(&[if is_tame { 0.5 } else { 0.0 }, 0.5, 1.0]) };
    for (i, row) in matrix.iter_mut().enumerate() {
        let sum: f64 = row.iter().map(|entry| entry.abs()).sum();
        let leak = if i == 0 || dice.chance(leaking) { leak } else { 0.0 };
        let diagonal = match kind {
            _ if sum == 0.0 => dice.scale(0.5, 2.0),
            Kind::Arbitrary => sum * dice.between(0.2, 1.5),
            _ => sum * (1.0 + leak),
        };
        row[i] = diagonal;
        if is_contraction {
            row.iter_mut().for_each(|entry| *entry /= diagonal);
        }
    }
    if kind == Kind::PageRank {
        let rows = matrix.to_vec();
        matrix.iter_mut().enumerate().for_each(|(i, row)| *row = rows.iter().map(|other| other[i]).collect());
    }
}
