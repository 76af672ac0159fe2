use freewheel_model::{Cutting, Equation, Gallery};

use super::*;

#[test]
fn the_residual_that_is_kept_under_a_water_table_is_the_true_one_while_cells_stray() {
    let gallery: Gallery = "wetland:side=60".parse().unwrap();
    let parts = gallery.parts(&gallery.layout(&Cutting::default().sites, Some(1)).unwrap());
    let (patch, rhs) = (Arc::new(parts.patches[0].clone()), &parts.rhs[0]);
    let (built, part) = Layered::build(&Geometry::of(&parts.layout).unwrap(), &patch).unwrap();
    let mut block = built.finish(true, &part.points);
    block.begin(rhs.clone());
    // From a guess the drains are the true ones at once.
    block.start_from(&vec![100.0; rhs.len()], &[]);
    let coarse_values = |share: Vec<f64>| share[share.len() / 3..][..share.len() / 3].to_vec();
    for sweep in 0..20 {
        let u = coarse_values(block.share());
        let kept = block.relax(&u);
        let u = coarse_values(block.share());
        let (x, mut rows) = (block.values(&u), patch.equations());
        let squares = (0..x.len()).map(|i| {
            let Equation { columns, entries, nonlinear } = rows.at(i);
            let near = Vec::from_iter(columns.iter().map(|&j| x[j as usize]));
            let linear = || near.iter().zip(entries).map(|(x, a)| a * x).sum();
            (rhs[i] - nonlinear.map_or_else(linear, |(kind, row)| kind.value(row, &near).value())).powi(2)
        });
        let truth: f64 = squares.sum();
        assert!((kept / truth - 1.0).abs() < 1e-4, "sweep {sweep} keeps {kept:e} for {truth:e}");
    }
}
