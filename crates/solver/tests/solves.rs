//! What the solver object promises beyond what Python can ask of it. `tests/test_solver_object.py` has the rest.

use freewheel_solver::{Aim, Criterion, Csr, Error, Reason, Route, Solver, Tolerance};

const SIDE: usize = 40;
const CELLS: usize = SIDE * SIDE;

/// Diffusion on a square with a drift along its rows. As in MODFLOW, each row's diagonal comes first.
fn plume(drift: f64) -> Csr {
    let mut a = Csr::new(CELLS);
    for i in 0..CELLS {
        a.push(i as u32, 4.0 + drift);
        let before = [(i % SIDE > 0).then(|| (i - 1, -1.0 - drift)), i.checked_sub(SIDE).map(|j| (j, -1.0))];
        let after = [(i % SIDE + 1 < SIDE).then_some((i + 1, -1.0)), (i + SIDE < CELLS).then_some((i + SIDE, -1.0))];
        before.into_iter().chain(after).flatten().for_each(|(j, value)| a.push(j as u32, value));
        a.end_row();
    }
    a
}

/// A solution, and its right-hand side.
fn problem(a: &Csr) -> (Vec<f64>, Vec<f64>) {
    let (exact, mut b) = (Vec::from_iter((0..CELLS).map(|i| 100.0 + (i as f64 / 300.0).sin())), vec![0.0; CELLS]);
    a.view().multiply(&exact, &mut b);
    (exact, b)
}

fn distance(x: &[f64], y: &[f64]) -> f64 {
    x.iter().zip(y).map(|(x, y)| (x - y).abs()).fold(0.0, f64::max)
}

#[test]
fn rows_need_not_be_sorted_on_any_route() {
    for (drift, route) in [(0.0, Route::Direct), (2.0, Route::Direct), (2.0, Route::Multigrid)] {
        let ((exact, b), mut x) = (problem(&plume(drift)), vec![0.0; CELLS]);
        let aim = Aim { route: Some(route), ..Tolerance::relative(1e-12).into() };
        let solved = Solver::new(plume(drift)).unwrap().solve(&b, &mut x, aim).unwrap();
        assert!(distance(&x, &exact) < 1e-7 && (route == Route::Multigrid || solved.steps == 1), "{solved:?}");
    }
}

#[test]
fn a_penalty_excuses_neither_another_row_nor_a_part_that_has_run_away() {
    // The last two rows only pass water between them.
    let a = Csr::from_triplets(3, 3, [(0, 0, 1e20), (1, 1, 1.0), (1, 2, -1.0), (2, 1, -1.0), (2, 2, 1.0)]);
    let solver = Solver::new(a).unwrap();
    let passes = |last: f64, x: [f64; 3]| {
        Criterion::from(Tolerance::relative(1e-8)).certify(solver.residual(&[1e20, 1.0, last], &x).unwrap()).is_some()
    };
    assert!(passes(-1.0, [1.0, 1.0, 0.0]));
    assert!(!passes(-1.0, [1.0, 1.0 + 1e-7, 0.0]));
    assert!(!passes(1.0, [1.0, 1e16, 1e16]));
}

#[test]
fn the_equilibrated_residual_gives_way_to_the_rounding_of_unknowns_in_small_units() {
    let a = Csr::from_triplets(3, 3, [(0, 0, 1.0), (1, 0, -1.0), (1, 1, 3e-12), (2, 1, -1e-12), (2, 2, 7e-12)]);
    let mut x = [0.0; 3];
    let solved = Solver::new(a).unwrap().solve(&[1.0, 0.0, 0.0], &mut x, Tolerance::relative(1e-8)).unwrap();
    assert!(solved.certificate.residual.equilibrated.unwrap().relative().rounding > 1e-8);
    assert!((x[2] * 21e-12 - 1.0).abs() < 1e-12);
}

#[test]
fn a_limit_on_the_change_moves_a_guess_that_the_tolerance_would_pass() {
    let ((exact, b), mut solver) = (problem(&plume(0.0)), Solver::new(plume(0.0)).unwrap());
    let mut x = Vec::from_iter(exact.iter().map(|value| value + 0.01));
    assert_eq!(solver.solve(&b, &mut x, Tolerance::relative(0.1)).unwrap().steps, 0);
    solver.solve(&b, &mut x, Aim { max_change: Some(1e-7), ..Tolerance::relative(0.1).into() }).unwrap();
    assert!(distance(&x, &exact) < 1e-7);
}

#[test]
fn a_callers_preconditioner_cannot_forge_a_certificate_or_spoil_the_guess() {
    let ((_, b), mut solver) = (problem(&plume(0.0)), Solver::new(plume(0.0)).unwrap());
    for nonsense in [0.0, f64::NAN, 1e300] {
        let mut x = vec![7.0; CELLS];
        let outcome = solver.solve_by(&b, &mut x, Tolerance::relative(1e-8), |_, _, z| z[0] = nonsense);
        assert!(matches!(&outcome, Err(Error::NotCertified(it)) if it.reason == Reason::Stalled), "{outcome:?}");
        assert!(x.iter().all(|value| value.abs() < 1e3));
    }
}

#[test]
fn a_malformed_matrix_is_refused_with_its_place() {
    let refusal = |starts: &[u32], columns: &[u32]| {
        let a = Csr { width: 2, starts: starts.into(), columns: columns.into(), values: vec![1.0; columns.len()] };
        Solver::new(a).err().expect("it is malformed").to_string()
    };
    assert!(refusal(&[0, 3, 2], &[0, 1]).contains("must rise"));
    assert!(refusal(&[0, 1, 2], &[0, 2]).contains("row 1 (counting from 0) has an entry outside"));
    assert!(refusal(&[0, 2, 3], &[0, 0, 1]).contains("row 0 (counting from 0) has two entries"));
    assert!(refusal(&[], &[]).contains("square"));
}

#[test]
fn the_monitor_can_stop_the_search_for_a_witness_and_the_next_solve_seeks_one_again() {
    let ((exact, b), mut solver) = (problem(&plume(2.0)), Solver::new(plume(2.0)).unwrap());
    let (mut x, tolerance) = (exact.clone(), Tolerance { max_error: Some(1e-6), ..Tolerance::relative(1e-6) });
    // The guess needs no step, so any that is taken is for the witness.
    let aim = Aim { monitor: Some(&mut |_| std::ops::ControlFlow::Break(())), ..tolerance.into() };
    let stopped = solver.solve(&b, &mut x, aim);
    assert!(matches!(&stopped, Err(Error::NotCertified(it)) if (it.reason, it.steps) == (Reason::Stopped, 1)));
    assert!(solver.solve(&b, &mut x, tolerance).is_ok() && x == exact);
}
