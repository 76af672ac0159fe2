//! The premises of a tolerance: the starting residual, the amplification, witnesses and fences.

use freewheel_certificate::{Amplification, Dominance, Enclosure, Proof, Residual, Side, Tolerance};
use freewheel_iteration::Method;
use freewheel_model::Hash;
use freewheel_strategy::{Aim, Findings, Next, Purpose, Sighting, Subject};
use serde_json::json;

use crate::job::{AGAIN, Job, ROUNDING, dominance, gives_up, residual};

const BASIN: &str = "basin:side=100";
const WETLAND: &str = "wetland:side=100";

fn to_a_millimetre() -> Tolerance {
    Tolerance::of(None, None, None, None, Some(1e-3))
}

/// The 2-norm is under its rounding, and the worst scaled row is some hundreds of roundings, as in
/// `simulate --crowd --replay 72005150`. Fences round such a vector stand under a millimetre apart.
#[test]
fn fences_are_tried_round_the_best_vector_before_newtons_steps_are_given_up() {
    let tolerance = Tolerance::of(None, None, None, None, Some(0.25));
    let mut job = Job::resumed(WETLAND, tolerance, Some(Method::Tiers), Findings::default());
    let mut at_the_floor = residual(0.1 * ROUNDING);
    at_the_floor.scaled.computed = 500.0 * ROUNDING;
    for _ in 0..100 {
        let next = job.shows(at_the_floor, Purpose::Finish);
        assert!(!matches!(next, Next::GiveUp(_)), "it gave up without trying: {next:?}");
        if matches!(job.strategy.stage().aim, Aim::Fence { .. }) {
            return;
        }
    }
    panic!("it never looked for fences");
}

/// A job on the basin that has its centre, and is solving for a witness.
fn tailoring() -> Job {
    let mut job = Job::new(BASIN, to_a_millimetre());
    assert_eq!(job.strategy.handle_matrix(dominance(1.0), Vec::new()), Next::CarryOn);
    assert_eq!(job.runs([1e-4, 1e-9]), AGAIN);
    assert!(matches!(job.strategy.stage().aim, Aim::TailoredWitness { centre: 2, .. }));
    job
}

/// A job on the wetland that has taken one of Newton's steps.
fn taking_steps() -> Job {
    let mut job = Job::resumed(WETLAND, to_a_millimetre(), Some(Method::GridTiers), Findings::default());
    assert_eq!(job.steps_to(1e-9), Next::Begin { set_up_anew: true });
    job
}

pub fn fence(side: Side, gap: f64) -> Sighting {
    let fields =
        json!({"side": side, "gap": gap, "reach": 1.0, "least_reaching_row": 0, "subject_hash": Hash::default()});
    Sighting { clearance: serde_json::from_value(fields).unwrap(), enclosure: None, ..witness_of_radius(0.0) }
}

fn witness_of_radius(radius: f64) -> Sighting {
    let (purpose, enclosure) = (Purpose::Finish, Some(Enclosure { radius, subject_hash: Hash::default() }));
    let (is_of_solution, is_stored_anyway) = (false, false);
    Sighting { is_of_solution, purpose, residual: residual(0.01), clearance: None, enclosure, is_stored_anyway }
}

#[test]
fn a_reduction_has_the_guess_measured_first() {
    let mut job = Job::new(BASIN, Tolerance::of(None, None, Some(1e-6), None, None));
    assert_eq!(job.strategy.subject(), Subject::Guess);
    assert_eq!((job.strategy.handle_start(&residual(5.0)), job.strategy.subject()), (Next::CarryOn, Subject::Iterate));
    assert!((4.99..5.0).contains(&job.strategy.findings().start.unwrap()));
}

#[test]
fn a_dominant_matrix_needs_no_witness() {
    let mut job = Job::new(BASIN, to_a_millimetre());
    assert_eq!(job.strategy.subject(), Subject::Matrix);
    assert_eq!(job.strategy.handle_matrix(dominance(0.5), Vec::new()), Next::CarryOn);
    assert_eq!(job.strategy.findings().amplification.unwrap().proof, Proof::DominantRows);
}

#[test]
fn a_matrix_with_like_signs_solves_for_a_witness_from_zero_and_then_returns_to_the_solution() {
    let mut job = Job::new(BASIN, to_a_millimetre());
    assert_eq!(job.runs([1e-3]), Next::CarryOn);
    assert_eq!(job.strategy.handle_matrix(Dominance { has_like_signs: true, ..dominance(1.0) }, Vec::new()), AGAIN);
    assert_eq!((job.strategy.stage().aim, job.strategy.guess()), (Aim::WitnessByComparison, None));
    assert_eq!((job.runs([0.9, 0.5, 0.01]), job.strategy.findings().witness), (AGAIN, Some(4)));
    assert_eq!((job.strategy.stage().aim, job.strategy.guess()), (Aim::Solution, Some(1)));
}

#[test]
fn a_tailored_witness_ends_in_a_snapshot_of_the_centre_only_if_it_bounds_that_closely_enough() {
    let mut job = tailoring();
    assert_eq!((job.sights(witness_of_radius(1e-4)), job.strategy.subject()), (Next::CarryOn, Subject::Centre));

    let mut job = tailoring();
    assert_eq!((job.sights(witness_of_radius(1e-2)), job.strategy.stage().aim), (AGAIN, Aim::Solution));
    assert!(job.strategy.findings().amplification.is_some() && job.strategy.findings().enclosing.is_none());
}

#[test]
fn a_method_that_stalls_short_of_a_tailored_witness_leaves_its_best_attempt_to_the_next() {
    let mut job = tailoring();
    let first = job.method();
    assert_eq!(job.strategy.guess(), None);
    assert_eq!(job.runs(std::iter::repeat_n(0.5, 100)), AGAIN);
    assert!(job.method() != first && job.has_said("stalled"));
    let attempt = job.strategy.guess().expect("an attempt was kept");
    assert!(attempt > 2, "the centre is no guess at its witness");

    // A worse attempt does not displace it, and it is no guess at the solution.
    assert_eq!((job.runs([0.9]), job.strategy.guess()), (Next::CarryOn, Some(attempt)));
    assert_eq!((job.sights(witness_of_radius(1e-2)), job.strategy.guess()), (AGAIN, Some(2)));
}

#[test]
fn a_witness_that_stays_rough_at_the_floor_is_soon_polished_from_its_best_attempt() {
    let mut job = Job::new(BASIN, to_a_millimetre());
    assert_eq!(job.strategy.handle_matrix(Dominance { has_like_signs: true, ..dominance(1.0) }, Vec::new()), AGAIN);
    let (own, mut rough) = (job.method(), residual(ROUNDING));
    rough.scaled.computed = 36.0;
    assert_eq!((job.shows(rough, Purpose::Status), job.shows(rough, Purpose::Status)), (Next::CarryOn, AGAIN));
    assert_eq!((job.strategy.stage().polishes, job.strategy.guess()), (Some(own), Some(2)));
    assert_eq!((job.runs([0.01]), job.method(), job.strategy.stage().aim), (AGAIN, own, Aim::Solution));
    assert_eq!(job.strategy.guess(), None);
}

#[test]
fn the_tiers_take_over_a_witness_on_which_plain_relaxation_crawls_but_never_the_answer() {
    let crawl = || (0..12).map(|snapshot| 0.9 * 0.99_f64.powi(snapshot));
    let handed_over = || {
        let mut job = Job::resumed(BASIN, to_a_millimetre(), Some(Method::Plain), Findings::default());
        assert_eq!(job.strategy.handle_matrix(dominance(1.0), Vec::new()), AGAIN);
        assert_eq!((job.runs(crawl()), job.method()), (AGAIN, Method::GridTiers));
        job
    };
    let mut job = handed_over();
    assert_eq!((job.runs([0.01]), job.method(), job.strategy.stage().aim), (AGAIN, Method::Plain, Aim::Solution));

    let mut job = handed_over();
    assert_eq!((job.strategy.handle_unsuited(), job.method()), (AGAIN, Method::Plain));
    assert_eq!((job.runs(crawl()), job.strategy.stage().aim), (Next::CarryOn, Aim::Witness), "they are tried once");
}

#[test]
fn a_lost_centre_is_found_again() {
    let mut job = tailoring();
    assert_eq!((job.strategy.abandon_centre(), job.strategy.stage().aim), (AGAIN, Aim::Solution));
}

#[test]
fn a_new_driver_takes_up_the_search_for_a_fence_from_the_findings_alone() {
    let mut job = taking_steps();
    assert_eq!(job.steps_to(0.5 * ROUNDING), AGAIN);
    let aim = job.strategy.stage().aim;
    assert!(matches!(aim, Aim::Fence { fence, centre: 2 } if fence.side == Side::Above));

    let mut successor = Job::resumed(WETLAND, to_a_millimetre(), None, *job.strategy.findings());
    assert_eq!((successor.strategy.reconsider(), successor.strategy.stage().aim), (AGAIN, aim));
}

#[test]
fn a_vector_that_solves_a_fences_equations_and_is_no_fence_ends_the_job() {
    let mut job = taking_steps();
    assert_eq!(job.steps_to(0.5 * ROUNDING), AGAIN);
    assert!(gives_up(job.steps_to(0.0), "for want of fences: a larger right-hand side does not raise every unknown"));
}

#[test]
fn the_nonlinear_tiers_find_the_centre_and_its_fences_by_themselves() {
    let mut job = Job::new(WETLAND, to_a_millimetre());
    assert_eq!((job.runs([1e-6, 1e-9]), job.runs([0.5 * ROUNDING])), (Next::CarryOn, AGAIN));
    assert!(matches!(job.strategy.stage().aim, Aim::Fence { .. }) && job.method() == Method::NonlinearTiers);
}

#[test]
fn the_nonlinear_tiers_go_back_for_a_finer_centre_once_if_its_fences_stand_too_far_apart() {
    let mut job = Job::new(WETLAND, to_a_millimetre());
    assert_eq!(job.runs([5.0 * ROUNDING]), AGAIN);
    assert_eq!((job.sights(fence(Side::Above, 1e-2)), job.sights(fence(Side::Below, 1e-2))), (AGAIN, AGAIN));
    assert_eq!((job.strategy.stage().aim, job.runs([5.0 * ROUNDING])), (Aim::Solution, Next::CarryOn));

    // If it can come no nearer to the floor, it makes do.
    assert_eq!((job.runs(std::iter::repeat_n(5.0 * ROUNDING, 10)), job.method()), (AGAIN, Method::NonlinearTiers));
    assert_eq!(job.sights(fence(Side::Above, 1e-2)), AGAIN);
    assert!(gives_up(job.sights(fence(Side::Below, 1e-2)), "too far apart"));
}

#[test]
fn newtons_steps_go_back_for_a_finer_centre_and_blame_rounding_only_once_its_fences_have_been_tried_too() {
    let (mut job, mut at_the_floor) = (taking_steps(), residual(0.1 * ROUNDING));
    at_the_floor.scaled.computed = 5000.0 * ROUNDING;
    let mut try_fences = || {
        let steps = (0..30).take_while(|_| job.shows(at_the_floor, Purpose::Finish) != AGAIN).count();
        assert_eq!(job.sights(fence(Side::Above, 1e-2)), AGAIN);
        (steps, job.sights(fence(Side::Below, 1e-2)))
    };
    assert_eq!(try_fences(), (2, AGAIN));
    let (steps, end) = try_fences();
    assert!(steps == 20 && gives_up(end, "an error of 3e-2 or more"));
}

/// A job on a model whose amplification makes the error at the floor this large, and its rounding a sixth of it.
fn later_job(chosen: Option<Method>, error: f64) -> Job {
    let amplification =
        Amplification { proof: Proof::Witness, factor: error / (6.0 * ROUNDING), matrix_hash: Hash::default() };
    let findings = Findings { amplification: Some(amplification), ..Findings::default() };
    let mut job = Job::resumed(BASIN, to_a_millimetre(), chosen, findings);
    assert_eq!(job.strategy.handle_matrix(dominance(1.0), Vec::new()), Next::CarryOn);
    job
}

/// Shows vectors at the floor until the job ends or turns to another aim.
fn stay_at_the_floor(job: &mut Job) -> Next {
    let mut decide = || (job.runs([5.0 * ROUNDING]), job.strategy.stage().aim.is_solution());
    let mut decisions = std::iter::repeat_with(&mut decide).take(1000);
    decisions.find(|(next, is_solving)| !is_solving || matches!(next, Next::GiveUp(_))).expect("it stood still").0
}

#[test]
fn a_later_job_tailors_a_witness_if_polishing_is_not_enough_whatever_method_was_named() {
    for chosen in [None, Some(Method::Tiers)] {
        let mut job = later_job(chosen, 3e-3);
        let own = job.method();
        assert_eq!((stay_at_the_floor(&mut job), job.method()), (AGAIN, own));
        assert!(job.has_said("polish") && matches!(job.strategy.stage().aim, Aim::TailoredWitness { .. }));
        assert_eq!((job.sights(witness_of_radius(1e-4)), job.strategy.subject()), (Next::CarryOn, Subject::Centre));
    }
}

#[test]
fn a_refusal_names_an_error_that_has_been_proved() {
    for (radius, advice) in [(1e-2, "an error of 3e-2 or more"), (10.0, "an error of 3e0 or more")] {
        let mut job = later_job(None, 1.0);
        assert_eq!((stay_at_the_floor(&mut job), job.sights(witness_of_radius(radius))), (AGAIN, AGAIN));
        job.strategy.adopt_amplification(later_job(None, 1.0).strategy.findings().amplification, None);
        assert!(gives_up(stay_at_the_floor(&mut job), advice));
    }
}

#[test]
fn a_polishing_that_drifts_off_the_floor_is_no_reason_to_fail_without_a_witness() {
    let mut job = later_job(Some(Method::Tiers), 3e-3);
    // The model is so stiff that no vector off the floor can be a centre.
    let stiff = |norm| Residual { rhs_norm: 1e-5, ..residual(norm) };
    let go_on = |job: &mut Job| {
        let mut decide = || {
            let norm = if job.strategy.stage().polishes.is_some() { 300.0 } else { 5.0 } * ROUNDING;
            (job.shows(stiff(norm), Purpose::Checkpoint), job.strategy.stage().aim.is_solution())
        };
        let mut decisions = std::iter::repeat_with(&mut decide).take(5000);
        decisions.find(|(next, is_solving)| !is_solving || matches!(next, Next::GiveUp(_))).expect("it stood still").0
    };
    assert_eq!(go_on(&mut job), AGAIN);
    assert!(matches!(job.strategy.stage().aim, Aim::TailoredWitness { .. }));

    // That centre was the first vector that would do. It may try one more, once it has stayed at the floor.
    assert_eq!((job.sights(witness_of_radius(4e-3)), go_on(&mut job)), (AGAIN, AGAIN));

    // If that is not enough either, it ends, and names what it has proved.
    assert_eq!(job.sights(witness_of_radius(2e-3)), AGAIN);
    assert!(gives_up(go_on(&mut job), "an error of 6e-3 or more can be certified"));
}
