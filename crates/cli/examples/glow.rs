//! A kind of problem from outside the solver: a heated plate that loses heat by radiation, `A T + c (T⁴ − T₀⁴) = b`.
//!
//! This program is the whole `freewheel` command with one more kind, so it also runs a cluster's workers.
//!
//! ```text
//! cargo build --release --example glow
//! target/release/examples/glow plate my_plate/
//! target/release/examples/glow solve my_plate/ --out kelvin.npy
//! ```

use freewheel_model::{
    System,
    kind::{self, Kind, Rounded, Row, Terms},
};

/// A row's terms are `c` and `T₀`.
struct Glow;

impl Kind for Glow {
    fn name(&self) -> &'static str {
        "glow"
    }

    fn check(&self, row: Row) -> Result<(), String> {
        match row.terms {
            &[c, ambient] if c > 0.0 && ambient > 0.0 => Ok(()),
            _ => Err("give an emissivity and an ambient temperature, both positive".into()),
        }
    }

    fn value(&self, row: Row, x: &[f64]) -> Rounded {
        let conducted: Rounded = row.entries.iter().zip(x).map(|(&entry, &x)| Rounded::exact(entry) * x).sum();
        let fourth = |t: f64| Rounded::exact(t) * t * t * t.abs();
        conducted + (fourth(x[row.own]) - fourth(row.terms[1])) * row.terms[0]
    }

    fn slopes(&self, row: Row, x: &[f64], slopes: &mut [f64]) {
        slopes.copy_from_slice(row.entries);
        slopes[row.own] += 4.0 * row.terms[0] * x[row.own].abs().powi(3);
    }

    // The rest is optional. The first allows `--max-error`, the second lets a grid use the quickest method, and the third
    // saves many steps.

    fn reach(&self, row: Row, _: &[f64]) -> f64 {
        let never_rises = row.entries.iter().enumerate().all(|(at, &entry)| at == row.own || entry <= 0.0);
        if never_rises { f64::INFINITY } else { 0.0 }
    }

    fn keeps_symmetry(&self, _: Row) -> bool {
        true
    }

    fn start(&self, row: Row) -> f64 {
        row.terms[1]
    }
}

/// A square metre of steel, 2 mm thick and insulated at its edges, with 5 kW spread over one corner.
fn plate() -> freewheel_model::Result<System> {
    const SIDE: u32 = 200;
    let (conductance, cells) = (45.0 * 2e-3, SIDE * SIDE);
    let mut entries = Vec::new();
    for cell in 0..cells {
        let neighbours = [((cell + 1) % SIDE != 0, cell + 1), (cell + SIDE < cells, cell + SIDE)];
        for (_, other) in neighbours.into_iter().filter(|&(inside, _)| inside) {
            entries.extend([(cell, cell, conductance), (other, other, conductance)]);
            entries.extend([(cell, other, -conductance), (other, cell, -conductance)]);
        }
    }
    let heat = |cell: u32| if (cell % SIDE).max(cell / SIDE) < SIDE / 4 { 16.0 * 5e3 / f64::from(cells) } else { 0.0 };
    let terms = Terms::tabulate(&Glow, cells as usize, |_, terms| terms.extend([5.67e-8 / f64::from(cells), 293.0]));
    System::from_triplets(&entries, (0..cells).map(heat).collect())?.with_terms(terms)
}

fn main() -> freewheel_model::Result<()> {
    kind::register(&Glow);
    match &Vec::from_iter(std::env::args())[..] {
        [_, command, folder] if command == "plate" => plate()?.save(folder),
        _ => freewheel_cli::main(),
    }
}
