//! Chaotic relaxation, in simulated time.

mod rehearsal;

use freewheel_iteration::Method;
use freewheel_model::{Cutting, SiteShare, System};
use rehearsal::{Fleet, Rehearsal, basin, block, line};

#[test]
fn multigrid_blocks_solve_a_small_basin() {
    let fleet = Fleet { delay_s: 0.001, ..Fleet::default() };
    let outcome = Rehearsal::new(&basin(6, 4), Method::Plain, fleet).solve(1e-8, 10.0);
    assert!(outcome.residual <= 1e-8, "{outcome:?}");
}

#[test]
fn blocks_that_overlap_agree_to_the_last_digits() {
    // With ordinary residuals the steps at the seams keep this near 2e-11.
    let fleet = Fleet { delay_s: 0.001, row_s: Some(1e-5), ..Fleet::default() };
    let mut rehearsal = Rehearsal::new(&basin(7, 6), Method::Plain, fleet);
    rehearsal.run_for(1.0);
    let worst = rehearsal.worst_residual_over(0.5);
    assert!(worst < 1e-12, "{worst:e}");
}

#[test]
fn gauss_seidel_converges_whatever_the_delays() {
    for delay_s in [0.0, 0.04, 3.0] {
        let fleet = Fleet { delay_s, row_s: Some(1e-3), ..Fleet::default() };
        let outcome = Rehearsal::new(&line(60, 6), Method::GaussSeidel, fleet).solve(1e-10, 2000.0);
        assert!(outcome.residual <= 1e-10, "{outcome:?}");
    }
}

#[test]
fn a_guess_is_not_spoilt_and_neither_is_a_lost_blocks_work() {
    // Plain relaxation gains a digit in hundreds of sweeps on a basin, so the tiers find that one's guess.
    for (parts, finder) in [(basin(24, 6), Method::Tiers), (line(3000, 6), Method::Plain)] {
        let mut finding = Rehearsal::new(&parts, finder, Fleet::default());
        assert!(finding.solve(1e-7, 100.0).residual <= 1e-7);
        let (answer, mut rehearsal) = (finding.values(), Rehearsal::new(&parts, Method::Plain, Fleet::default()));
        rehearsal.run_for(0.1);
        rehearsal.begin(parts.rhs.clone(), |block| Some(answer[block].clone()));
        let worst = rehearsal.worst_residual_over(0.3);
        assert!(worst < 1e-6, "{worst:e} from the guess that {finder} found");

        rehearsal.lose(&[block(2)], 0.1);
        rehearsal.run_for(0.4);
        assert!(rehearsal.residual() < 1e-6, "{:e} after the loss", rehearsal.residual());
    }
}

#[test]
fn the_krylov_method_solves_an_indefinite_system_across_sites_and_through_middle_units() {
    let shifted = |(i, j): (u32, u32)| [(i, j, -1.0), (j, i, -1.0), (i, i, 0.99), (j, j, 0.99)];
    let entries: Vec<_> = (1..140).map(|i| (i - 1, i)).flat_map(shifted).collect();
    let system = System::from_triplets(&entries, (0..140).map(|i| f64::from(i * i).cos()).collect()).unwrap();
    let sites = [("north", 65.0), ("south", 2.0)].map(|(name, share)| SiteShare { name: name.into(), share }).to_vec();
    let parts = system
        .cut(&Cutting { sites, blocks: Some(67), overlap: Some(0), ..Cutting::default() })
        .unwrap()
        .parts()
        .unwrap();
    let fleet = Fleet { delay_s: 0.001, row_s: Some(1e-6), ..Fleet::default() };
    let outcome = Rehearsal::new(&parts, Method::Krylov, fleet).solve(1e-8, 1.5);
    assert!(outcome.residual <= 1e-8, "{outcome:?}");
}

#[test]
fn the_krylov_method_keeps_its_answer_however_long_it_goes_on() {
    let mut rehearsal = Rehearsal::new(&line(144, 4), Method::Krylov, Fleet { delay_s: 1e-4, ..Fleet::default() });
    rehearsal.solve(1e-12, 1.0);
    assert!(rehearsal.worst_residual_over(0.5) < 1e-11);
}

#[test]
fn every_method_is_known_by_its_name() {
    Method::ALL.into_iter().for_each(|method| assert_eq!(method.to_string().parse(), Ok(method)));
    assert!("jacobi".parse::<Method>().unwrap_err().contains("gauss-seidel"));
}
