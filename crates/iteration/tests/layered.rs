//! The hierarchy of layered grids: what it solves, and what it turns down before the first sweep.

mod rehearsal;

use freewheel_iteration::Method;
use freewheel_model::{Cutting, Gallery, Parts, SiteShare, System};
use rehearsal::{Fleet, Rehearsal};

const FLEET: Fleet = Fleet {
    workers_a_site: 2,
    slowdown: 1.0,
    stall_s: 0.0,
    delay_s: 0.04,
    mbit_s: 200.0,
    row_s: Some(1e-6),
    times_upper: false,
};

fn sites() -> Vec<SiteShare> {
    SiteShare::equal(["north", "south"])
}

/// Three layers with a bay of inactive cells, written as MODFLOW writes them: negative diagonals, but 1 where inactive.
fn bay(side: u32, blocks: u32, eastward: impl Fn(u32, u32) -> f64) -> Parts {
    let is_active = |row: u32, column: u32| row < side && column < side && (row > side / 3 || column < row + side / 2);
    let (mut entries, mut rhs) = (Vec::new(), Vec::new());
    for cell in 0..side * side * 3 {
        let (row, column, layer) = (cell / 3 / side, cell / 3 % side, cell % 3);
        if !is_active(row, column) {
            entries.push((cell, cell, 1.0));
            rhs.push(-7.0);
            continue;
        }
        entries.push((cell, cell, if column == 0 { -1.0 } else { 0.0 }));
        rhs.push(f64::from(cell).sin());
        let faces = [
            (layer < 2, 1, 20.0),
            (is_active(row, column + 1), 3, eastward(row, column)),
            (is_active(row + 1, column), 3 * side, 1.0),
        ];
        for (_, step, conductance) in faces.into_iter().filter(|face| face.0) {
            for (i, j) in [(cell, cell + step), (cell + step, cell)] {
                entries.extend([(i, j, conductance), (i, i, -conductance)]);
            }
        }
    }
    let cutting = Cutting { sites: sites(), blocks: Some(blocks), ..Cutting::default() };
    System::from_triplets(&entries, rhs).unwrap().cut(&cutting).unwrap().parts().unwrap()
}

fn is_turned_down(parts: &Parts) -> bool {
    let mut rehearsal = Rehearsal::new(parts, Method::GridTiers, FLEET);
    rehearsal.run_for(1.0);
    rehearsal.members.values().any(|member| member.is_unsuited)
}

#[test]
fn negative_diagonals_and_inactive_cells_are_solved() {
    let parts = bay(70, 4, |_, _| 2.0);
    assert_eq!(Method::ladder(&parts.layout)[0], Method::GridTiers);
    let outcome = Rehearsal::new(&parts, Method::GridTiers, FLEET).solve(1e-10, 3.0);
    assert!(outcome.residual <= 1e-10, "{outcome:?}");
}

#[test]
fn neither_multigrid_on_grids_nor_the_relaxation_that_fills_a_wait_expands_a_patch() {
    let gallery: Gallery = "ragged:side=64".parse().unwrap();
    let parts = gallery.parts(&gallery.layout(&sites(), Some(4)).unwrap());
    assert!(Rehearsal::new(&parts, Method::GridTiers, FLEET).solve(1e-10, 60.0).residual <= 1e-10);
    Rehearsal::new(&parts, Method::GaussSeidel, FLEET).run_for(0.2);
    assert!(!parts.patches.iter().any(|patch| patch.entries.is_expanded()));
}

#[test]
fn a_ragged_coast_is_solved_in_about_as_many_sweeps_as_the_basin() {
    let [ragged, basin] = ["ragged", "basin"].map(|model| {
        let gallery: Gallery = format!("{model}:side=256").parse().unwrap();
        let parts = gallery.parts(&gallery.layout(&sites(), Some(4)).unwrap());
        Rehearsal::new(&parts, Method::GridTiers, FLEET).solve(1e-8, 60.0)
    });
    assert!(ragged.residual <= 1e-8 && ragged.sweeps < 2.0 * basin.sweeps, "{ragged:?} against {basin:?}");
}

#[test]
fn ground_that_is_all_lenses_is_turned_down_in_set_up() {
    let gallery: Gallery = "contrast:side=256".parse().unwrap();
    assert!(is_turned_down(&gallery.parts(&gallery.layout(&sites(), Some(4)).unwrap())));
}

/// It once stalled at 4e-4, where a channel passes under the river, and then at its rounding.
#[test]
fn thin_channels_in_clay_are_solved_to_the_last_digits() {
    let gallery: Gallery = "channels:side=256,seed=5".parse().unwrap();
    let parts = gallery.parts(&gallery.layout(&sites(), Some(4)).unwrap());
    assert_eq!(Method::ladder(&parts.layout)[0], Method::GridTiers);
    let outcome = Rehearsal::new(&parts, Method::GridTiers, FLEET).solve(1e-11, 20.0);
    assert!(outcome.residual <= 1e-11, "{outcome:?}");
}

#[test]
fn one_awkward_tile_does_not_turn_the_others_down() {
    let parts = bay(256, 16, |row, column| if (192..).contains(&row) && column < 64 { 1e3 } else { 2.0 });
    let outcome = Rehearsal::new(&parts, Method::GridTiers, FLEET).solve(1e-8, 10.0);
    assert!(outcome.residual <= 1e-8, "{outcome:?}");
}

#[test]
fn a_strong_grain_within_the_layers_is_turned_down_in_set_up() {
    assert!(is_turned_down(&bay(256, 4, |_, _| 1e3)));
}

#[test]
fn a_block_weighs_its_news_in_the_units_of_the_residual() {
    let mut rehearsal = Rehearsal::new(&rehearsal::basin(192, 9), Method::GridTiers, FLEET);
    let load = rehearsal.load();
    for tolerance in [1e-2, 1e-5, 1e-8] {
        let residual = load * rehearsal.solve(tolerance, 60.0).residual;
        let squares = rehearsal.members.values_mut().filter_map(|member| member.unit.disturbance());
        let ratio = squares.sum::<f64>().sqrt() / residual;
        assert!((0.1..10.0).contains(&ratio), "at {tolerance}: {ratio}");
    }
}
