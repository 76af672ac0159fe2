//! Random fields that are pure functions of place, so that any window can be made by itself.

use crate::{Tile, hash::mix};

/// The same on every machine, unlike the system's own: a block made again elsewhere must have the same hash.
pub(super) use libm::exp;

#[derive(Clone, Copy)]
pub(super) struct Noise {
    pub seed: u64,
}

impl Noise {
    /// 64 random bits for each lattice point.
    pub fn bits(self, stream: u64, row: u64, column: u64) -> u64 {
        let stream = self.seed.wrapping_mul(1_000_003).wrapping_add(stream).wrapping_mul(0xD6E8_FEB8_6659_FD93);
        let z = row.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(column.wrapping_mul(0xC2B2_AE3D_27D4_EB4F));
        mix(z.wrapping_add(stream))
    }

    /// A number in [0, 1) for each lattice point.
    pub fn uniform(self, stream: u64, row: u32, column: u32) -> f64 {
        (self.bits(stream, row.into(), column.into()) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// A random permutation of `0..count`: a Feistel network, walked until it lands inside (Black and Rogaway 2002).
    pub fn shuffle(self, mut index: u64, count: u64) -> u64 {
        let half = count.next_power_of_two().ilog2().div_ceil(2);
        let mask = (1 << half) - 1;
        loop {
            let round = |(high, low): (u64, u64), round| (low, high ^ (self.bits(51 * 16, round, low) & mask));
            let (high, low) = (0..4).fold((index >> half, index & mask), round);
            index = high << half | low;
            if index < count {
                return index;
            }
        }
    }

    /// Bilinear value noise at each place of a window, one octave a wavelength, with mean 0 and variance near 1.
    pub fn field(self, stream: u64, window: &Tile, wavelengths: &[u32]) -> Vec<f64> {
        let mut total = vec![0.0; window.area() as usize];
        for (octave, &length) in (0..).zip(wavelengths) {
            let fraction = |at: u32| f64::from(at % length) / f64::from(length);
            let first = window.columns.start / length;
            let places =
                Vec::from_iter(window.columns.clone().map(|at| ((at / length - first) as usize, fraction(at))));
            let lattice_row = |row: u32| -> Vec<f64> {
                let corner = |column| self.uniform(stream * 16 + octave, row, column) - 0.5;
                let corners = Vec::from_iter((first..window.columns.end / length + 2).map(corner));
                places.iter().map(|&(west, s)| (1.0 - s) * corners[west] + s * corners[west + 1]).collect()
            };
            let (mut north, mut south) = (Vec::new(), lattice_row(window.rows.start / length));
            for (row, total) in window.rows.clone().zip(total.chunks_exact_mut(window.columns.len())) {
                if row == window.rows.start || row % length == 0 {
                    north = std::mem::replace(&mut south, lattice_row(row / length + 1));
                }
                let s = fraction(row);
                for ((total, north), south) in total.iter_mut().zip(&north).zip(&south) {
                    *total += (1.0 - s) * north + s * south;
                }
            }
        }
        let scale = (27.0 / wavelengths.len() as f64).sqrt();
        total.iter_mut().for_each(|total| *total *= scale);
        total
    }
}
