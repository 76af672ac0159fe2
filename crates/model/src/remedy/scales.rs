//! Finding the units in which a matrix is diagonally dominant. Every M-matrix has some (Fiedler and Pták, 1962).
//!
//! If a scaling of its rows makes the matrix symmetric, that one is read off exactly, along a spanning tree (Parter and
//! Youngs, 1962). What is still unknown then has to be searched for, by [`dominating_scales`].

use freewheel_numerics::{Csr, algebraic::dominating_scales};

use super::sample::{Sample, zones_of_units};
use crate::matrix::{Matrix, Survey};

/// Rows that are outweighed by this part of their diagonal spoil interpolation...
const SLIGHT: f64 = 0.01;
/// ...but if the other side fits, it takes this much to be worth a search.
const GROSS: f64 = 0.3;
/// With this much to spare, relaxation converges quickly in any units.
const DOMINANT: f64 = 0.1;
/// Ratios multiplied round a cycle of the graph may miss 1 by this much.
const ROUNDING: f64 = 1e-12;
/// Steady drift can be made symmetric too, but by scales that grow exponentially along it.
const WIDEST_RANGE: f64 = 1e20;

pub(crate) struct Scales {
    pub rows: Vec<f64>,
    pub columns: Vec<f64>,
    pub symmetric: bool,
}

impl Scales {
    pub(super) fn of(matrix: &Matrix, survey: &Survey) -> Option<Self> {
        let sample = Sample::of(matrix);
        let zones = zones_of_units(matrix);
        let fits = [0, 1].map(|side| sample.fits(SLIGHT)[side] && !zones[side]);
        if fits == [true; 2] || sample.is_dominant(DOMINANT) {
            return None;
        }
        let ones = || vec![1.0; matrix.rows()];
        let diagonal: Vec<f64> = (0..matrix.rows() as u32).map(|row| matrix.get(row, row)).collect();
        let signs = || diagonal.iter().map(|diagonal| diagonal.signum()).collect::<Vec<_>>();
        let can_search = sample.is_diffusive && survey.nonzeros <= u64::from(u32::MAX);

        let scales = if let Some(mirror) = survey.symmetric_pattern.then(|| symmetrising(matrix, &diagonal)).flatten() {
            let columns = match fits {
                [true, _] => ones(),
                [_, true] => mirror.iter().map(|scale| scale.abs().recip()).collect(),
                _ => {
                    let guess = product(&mirror, &diagonal).into_iter().map(|entry| entry.sqrt().recip()).collect();
                    dominating_scales(can_search.then(|| scaled(matrix, &mirror, &ones()))?.view(), guess, true)?
                }
            };
            Self { rows: product(&mirror, &columns), columns, symmetric: true }
        } else {
            (can_search && (zones != [false; 2] || fits == [false; 2] || sample.fits(GROSS) != [true; 2]))
                .then_some(())?;
            let by_diagonal = |other: &[f64]| product(other, &diagonal).iter().map(|d| d.abs().recip()).collect();
            let columns = match fits {
                [true, _] => ones(),
                [_, is_fit] => {
                    let guess = if is_fit { by_diagonal(&ones()) } else { ones() };
                    dominating_scales(scaled(matrix, &signs(), &ones()).view(), guess, false)?
                }
            };
            let rows = match fits {
                [_, true] => ones(),
                _ => {
                    let transposed = scaled(matrix, &signs(), &columns).view().transpose();
                    dominating_scales(transposed.view(), by_diagonal(&columns), false)?
                }
            };
            Self { rows: product(&rows, &signs()), columns, symmetric: false }
        };
        scales.centred(&diagonal)
    }

    /// With a typical diagonal entry of 1, for the sake of single precision. `None` if any scale has overflowed.
    fn centred(mut self, diagonal: &[f64]) -> Option<Self> {
        let entries = product(&product(&self.rows, diagonal), &self.columns);
        let typical = libm::exp(entries.iter().map(|&entry| libm::log(entry)).sum::<f64>() / entries.len() as f64);
        self.rows.iter_mut().for_each(|scale| *scale /= typical);
        self.rows.iter().chain(&self.columns).all(|scale| scale.is_normal()).then_some(self)
    }
}

/// Scales for the rows that make the matrix symmetric and its diagonal positive, if there are any.
fn symmetrising(matrix: &Matrix, diagonal: &[f64]) -> Option<Vec<f64>> {
    let (mut scales, mut queue) = (vec![0.0; matrix.rows()], std::collections::VecDeque::new());
    for root in 0..matrix.rows() {
        if scales[root] == 0.0 {
            scales[root] = diagonal[root].recip();
            queue.push_back(root);
        }
        while let Some(i) = queue.pop_front() {
            for (column, value) in matrix.row(i as u32) {
                let (j, scale) = (column as usize, scales[i] * value / matrix.get(column, i as u32));
                if scales[j] == 0.0 {
                    (WIDEST_RANGE.recip()..WIDEST_RANGE).contains(&(scale * diagonal[j])).then_some(())?;
                    scales[j] = scale;
                    queue.push_back(j);
                }
                ((scale / scales[j] - 1.0).abs() <= ROUNDING).then_some(())?;
            }
        }
    }
    Some(scales)
}

fn scaled(matrix: &Matrix, rows: &[f64], columns: &[f64]) -> Csr {
    let mut scaled = Csr::with_capacity(rows.len(), rows.len(), matrix.columns.len());
    for (row, scale) in (0..).zip(rows) {
        matrix.row(row).for_each(|(column, value)| scaled.push(column, scale * value * columns[column as usize]));
        scaled.end_row();
    }
    scaled
}

fn product(a: &[f64], b: &[f64]) -> Vec<f64> {
    a.iter().zip(b).map(|(a, b)| a * b).collect()
}
