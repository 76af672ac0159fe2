//! Sweeps that relax only the squares that are unfinished.

use super::*;

/// Rough ground with holes, in which each cell is held by so many times its links, but for those under a cover in the middle.
fn held(layers: usize, ground: f32) -> Aquifer {
    let mut aquifer = Aquifer::new([100, 150], layers, |row, column, layer| {
        let draw = random((row / 3 * 64 + column / 3) as usize * 16 + layer);
        if draw < 0.01 && layer + 1 == layers { 0.0 } else { 1.0 + draw }
    });
    for (number, column) in aquifer.cells.chunks_mut(layers).enumerate() {
        let is_covered = (30..70).contains(&(number / 150)) && (50..110).contains(&(number % 150));
        column.iter_mut().for_each(|it| it.ground = it.sideways * ground * if is_covered { 0.01 } else { 1.0 });
    }
    aquifer
}

struct Trial {
    block: Block,
    a: Csr,
    b: Vec<f64>,
    /// The areas whose equations the frame has asked for.
    areas: Vec<Option<Area>>,
}

impl Trial {
    fn new(aquifer: &Aquifer, b: impl Fn(usize) -> f64) -> Self {
        let b = (0..aquifer.cells.len()).map(|i| if aquifer.cells[i].is_unknown { b(i) } else { 0.0 }).collect();
        let mut it = Self { block: aquifer.blocks(160, 16).swap_remove(0), a: aquifer.matrix(), b, areas: Vec::new() };
        let Self { block: Block { frame, cells, .. }, a, b, .. } = &mut it;
        frame.begin(|x: &[f64], r: &mut [f32]| r.copy_from_slice(&residuals(a, b, cells, x)));
        it
    }

    /// The residuals are not taken afresh, so they are those that the relaxation has kept.
    fn sweep(&mut self, ample: f64) -> Option<f64> {
        let u = self.block.frame.coarse_values().to_vec();
        self.block
            .frame
            .sweep_unfinished(&u, Aim { ample, depth: 1e-12 }, &mut |area, _, _, _| self.areas.push(area.cloned()))
    }

    fn true_residuals(&self) -> Vec<f32> {
        residuals(&self.a, &self.b, &self.block.cells, self.block.frame.x())
    }
}

fn residuals(a: &Csr, b: &[f64], cells: &[Option<usize>], slots: &[f64]) -> Vec<f32> {
    let mut x = vec![0.0; b.len()];
    cells.iter().zip(slots).for_each(|(cell, &value)| cell.iter().for_each(|&i| x[i] = value));
    cells.iter().map(|cell| cell.map_or(0.0, |i| (b[i] - a.view().dot(i, &x)) as f32)).collect()
}

#[test]
fn one_sweep_gains_four_digits_and_knows_what_it_leaves_whatever_the_processor() {
    for layers in [1, 2, 3, 8] {
        let [widest, avx2, plain] = [16, 8, 4].map(|lanes| {
            network::MOST_LANES.set(lanes);
            let mut trial = Trial::new(&held(layers, 5.0), random);
            let ample = 1e-8 * trial.b.iter().map(|b| b * b).sum::<f64>();
            let left = trial.sweep(ample).unwrap();
            let errors = trial.block.frame.residuals().iter().zip(trial.true_residuals()).map(|(kept, it)| kept - it);
            let error = errors.map(|it| f64::from(it).powi(2)).sum::<f64>();
            assert!(left < ample && error < 0.01 * ample, "{layers} layers: {left:e} and {error:e} of {ample:e}");
            assert_eq!(trial.areas, [None]);
            trial.block.frame.x().to_vec()
        });
        assert!(widest == avx2 && widest == plain, "{layers} layers");
    }
}

#[test]
fn only_the_squares_round_a_well_move_and_are_taken_afresh() {
    let well = 2 * (87 * 150 + 31);
    let mut trial = Trial::new(&held(2, 5.0), |i| if i == well { 1.0 } else { 1e-7 * random(i) });
    assert!(trial.sweep(1e-6).unwrap() < 1e-6);
    assert_eq!(trial.areas, [Some([80..96, 16..48])]);
    let moved = trial.block.cells.iter().zip(trial.block.frame.x()).filter(|it| *it.1 != 0.0);
    assert!(
        moved.map(|it| it.0.unwrap() / 2).all(|at| (80..96).contains(&(at / 150)) && (16..48).contains(&(at % 150)))
    );

    let before = trial.block.frame.x().to_vec();
    assert!(trial.sweep(1e-6).unwrap() < 1e-6);
    assert!(trial.areas.len() == 1 && trial.block.frame.x() == before);
}

#[test]
fn ground_that_little_holds_is_left_to_the_cycles() {
    let mut trial = Trial::new(&held(2, 1e-4), random);
    assert!((0..40).all(|_| trial.sweep(0.0).is_none()));
    assert!(trial.areas.is_empty() && trial.block.frame.x().iter().all(|&x| x == 0.0));
}

#[test]
fn a_cycle_follows_a_sweep_whose_true_residual_has_not_fallen() {
    let mut trial = Trial::new(&held(2, 5.0), random);
    let (u, first) = (trial.block.frame.coarse_values().to_vec(), trial.true_residuals());
    assert!(
        trial
            .block
            .frame
            .sweep_unfinished(&u, Aim { ample: 0.0, depth: 1e-12 }, &mut |_, _, r, _| r.copy_from_slice(&first))
            .is_some()
    );
    assert!(trial.sweep(0.0).is_none() && trial.sweep(0.0).is_some());
}
