//! A slice of the search that `simulate` makes.

use freewheel_simulator::{
    Breach, FIRST_THREADED_SEED, Statistics, VARIED_EVERY, simulate, simulate_chain, simulate_crowd,
    simulate_failing_disks, simulate_hollows, simulate_lost_site, simulate_lost_store, simulate_repair,
    simulate_restore, simulate_series, simulate_sickness, simulate_switches, simulate_unattended_site,
};

/// Runs them on two threads, and checks that they did not pass for want of these things to judge.
fn assert_clean(simulate: fn(u64) -> Result<Statistics, Breach>, seeds: Vec<u64>, having: &[&str]) {
    let run = |seeds: &[u64]| {
        let verdicts =
            seeds.iter().map(|&seed| simulate(seed).unwrap_or_else(|breach| panic!("seed {seed}: {breach}")));
        Vec::from_iter(verdicts)
    };
    let (first, second) = seeds.split_at(seeds.len() / 2);
    let halves = std::thread::scope(|scope| {
        let first = scope.spawn(|| run(first));
        [run(second), first.join().unwrap()]
    });
    let mut total = Statistics::default();
    halves.into_iter().flatten().for_each(|statistics| total.include(statistics));
    // These seeds end within the usual limit, so one that needs longer shows that the system has slowed.
    assert!(!total.counts.contains_key("crowds given longer"), "a crowd has outlasted the usual limit");
    having.iter().for_each(|&what| assert!(total.counts.contains_key(what), "no {what} in any run"));
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let having = ["reports recomputed", "jobs paused", "workers drained", "jobs certified by tiers", "makings"];
    let aims = ["faults aimed at the host of an upper tier", "faults before a running job's first report"];
    assert_clean(simulate, (0..160).collect(), &[&having[..], &aims, &["faults: Destroy", "faults: Rot"]].concat());
}

#[test]
fn and_so_do_workers_of_several_threads() {
    let seeds = |count| Vec::from_iter((FIRST_THREADED_SEED..).take(count));
    assert_clean(simulate, seeds(40), &["express tasks", "workers drained", "jobs certified by tiers"]);
    assert_clean(simulate_chain, seeds(10), &["steps acknowledged ahead of their past"]);
    assert_clean(simulate_sickness, seeds(10), &[]);
}

#[test]
fn a_backup_that_is_accepted_costs_no_file_and_gives_no_number_twice() {
    assert_clean(simulate_restore, (0..24).collect(), &["backups accepted"]);
}

#[test]
fn a_store_that_is_lost_is_restored_with_all_that_clients_were_told() {
    let having = [
        "stores restored from a replica",
        "stores restored from a backup",
        "sites passed over for their disks",
        "stores put back",
    ];
    assert_clean(simulate_lost_store, (0..24).collect(), &having);
}

#[test]
fn jobs_end_without_a_lost_site_and_go_on_from_their_results_once_it_is_rebuilt() {
    let having = ["jobs ended without a site", "jobs submitted again by the cluster", "results carried to other sites"];
    assert_clean(simulate_lost_site, (0..12).chain([2730004410]).collect(), &having);
}

#[test]
fn work_soon_leaves_a_site_that_is_lost_or_has_one_machine_left_and_returns_unasked() {
    let having = ["sites left with one machine", "moves that began in time", "models that returned unasked"];
    assert_clean(simulate_unattended_site, (0..16).collect(), &having);
}

#[test]
fn so_do_the_first_of_those_with_the_rarer_kinds_of_work() {
    let having = [
        "jobs certified of kind decision",
        "jobs certified of kind groundwater",
        "results judged by their reduction",
        "error bounds checked",
        "reports after an amplification",
        "workers that refused a backup",
    ];
    assert_clean(simulate, (16..96).map(|seed| seed * VARIED_EVERY).collect(), &having);
}

#[test]
fn results_outlast_racks_and_sites_and_their_spares_give_way() {
    let having = [
        "disasters: Rack",
        "disasters: Site",
        "disasters: SiteRebuilt",
        "spares that gave way",
        "results certified in two racks",
        "manifests filed with their spares",
        "results read after a disaster",
        "claims to survive a site",
        "claims not to survive a site",
    ];
    assert_clean(
        freewheel_simulator::simulate_disaster,
        (0..40).chain([5001019, 5001182, 6000414, 2710900241, 2730004006]).collect(),
        &having,
    );
}

#[test]
fn guests_come_and_go_and_are_never_counted_on() {
    let having = ["sites whose guests have swept", "mishaps of guests: PowerLoss", "mishaps of guests: Restart"];
    assert_clean(
        freewheel_simulator::simulate_guests,
        (0..40).chain([113, 135, 212, 292, 294, 2250]).collect(),
        &having,
    );
}

#[test]
fn and_so_do_time_steps() {
    let having = ["steps from a result on another model", "steps discarded", "jobs paused"];
    assert_clean(simulate_series, (0..80).collect(), &having);
}

#[test]
fn and_so_do_simulations_whose_steps_the_workers_take_by_themselves() {
    let having = [
        "steps that repeat a forcing",
        "steps certified and never stored",
        "steps certified after workers were recalled from a march",
        "statistics checked",
        "transient runs taken up again",
        "chains lengthened",
        "jobs certified by nonlinear-tiers",
    ];
    assert_clean(freewheel_simulator::simulate_march, (0..32).collect(), &having);
}

#[test]
fn and_so_do_transient_runs() {
    let having = [
        "steps acknowledged ahead of their past",
        "transient runs taken up again",
        "steps discarded",
        "commands interrupted",
        "members deleted at once",
        "chains lengthened",
        "batches deleted",
    ];
    assert_clean(
        simulate_chain,
        (0..60).chain([82, 139, 295, 363, 1659, 3200001, 3201168, 3201441]).collect(),
        &[&having[..], &["jobs certified by nonlinear-tiers"]].concat(),
    );
}

#[test]
fn and_so_do_jobs_under_a_fault_that_lasts() {
    let having =
        ["sicknesses: HungDisk", "sicknesses: PairCutOneWay", "sicknesses: SitesCut", "sicknesses: CrawlingLead"];
    assert_clean(simulate_sickness, (0..120).collect(), &having);
}

#[test]
fn and_so_do_storms_with_disks_that_give_errors() {
    assert_clean(
        simulate_failing_disks,
        (0..100).collect(),
        &["faults: FailingDisk", "workers drained", "jobs archived"],
    );
}

#[test]
fn and_repair_does_not_wait_for_quiet() {
    let losses =
        ["losses: Destroyed", "losses: BackEmpty", "losses: HungDisk", "losses: FailedDisk", "losses: Drained"];
    assert_clean(
        simulate_repair,
        (0..16).collect(),
        &[&losses[..], &["jobs archived", "repairs while a job ran"]].concat(),
    );
}

#[test]
fn and_so_do_nights_with_switches() {
    let having = ["jobs certified by nonlinear-tiers", "faults aimed at the host of an upper tier"];
    assert_clean(simulate_switches, (0..24).collect(), &having);
}

#[test]
fn and_no_fault_moves_the_water_in_a_hollow() {
    assert_clean(simulate_hollows, (0..24).collect(), &["jobs with hollows certified"]);
}

/// In the last four, jobs with little time to themselves were taken for stuck, one was charged for a pause, and two paused ones fought for a track.
#[test]
fn and_so_do_jobs_side_by_side() {
    let having = [
        "jobs certified beside another",
        "jobs that gave way to another",
        "jobs that passed one of a lower priority",
        "jobs paused",
        "reports recomputed",
    ];
    assert_clean(simulate_crowd, (0..30).chain([185, 765, 779, 828, 52705005, 52706004]).collect(), &having);
}

/// In the first, jobs that were not yet acknowledged had a queued one's places. In the second, a user repeated a deleted job.
#[test]
fn the_seeds_that_the_checks_once_misjudged_are_clean() {
    assert_clean(simulate_crowd, vec![93000064], &[]);
    assert_clean(simulate, vec![93005847], &[]);
}

/// `tiers` ran away on one cut of a wet basin, or Newton's steps were slow, or a bound was staked on the floor.
#[test]
fn the_seeds_in_which_a_job_once_stepped_down_or_stalled_are_clean() {
    let crowded =
        [52703080, 52721040, 72002440, 72012050, 440, 72004260, 52726050, 52733130, 72005150, 71000855, 90002540];
    assert_clean(simulate_crowd, crowded.into(), &[]);
    assert_clean(simulate, vec![74010510, 74038560, 38850, 26087, 48500, 2056370, 1200530, 1376280], &[]);
    assert_clean(simulate_switches, vec![8360023, 9600095], &[]);
    assert_clean(simulate_sickness, vec![7070010, 92000803], &[]);
}

/// One user submits a paused job again, while its own user sees it end and deletes it.
#[test]
fn a_repeat_that_a_deletion_overtakes_is_refused() {
    simulate(93005847).unwrap_or_else(|breach| panic!("{breach}"));
}

/// Not all of the six jobs that run on a model are acknowledged yet, and a job on another model goes first.
#[test]
fn a_job_that_is_not_yet_acknowledged_holds_a_place() {
    simulate_crowd(93000064).unwrap_or_else(|breach| panic!("{breach}"));
}

/// From a random guess the nonlinear tiers went round a cycle, and in the second Newton's steps did. In the third the tiers wandered.
#[test]
fn a_poor_guess_makes_no_job_step_down() {
    assert_clean(simulate_switches, vec![94000056], &[]);
    assert_clean(simulate_crowd, vec![96601750, 96637250], &[]);
}

/// A second user joins a load just after one of its holders has died.
#[test]
fn a_load_is_confirmed_by_receipts_of_its_own() {
    assert_clean(simulate, vec![96007492], &[]);
}

/// A submission is repeated just as its job ends and goes to the archive.
#[test]
fn an_answer_that_waits_for_a_write_does_not_grow_stale() {
    assert_clean(simulate_crowd, vec![96614270], &[]);
}

/// Each has a tolerance just above the bound on rounding.
#[test]
fn a_job_that_only_luck_could_certify_ends() {
    assert_clean(simulate_switches, vec![95000209], &[]);
}

/// Copies are on their way to an empty worker when it is asked to drain.
#[test]
fn a_release_holds_only_for_what_the_lead_has_seen() {
    assert_clean(simulate, vec![96017673], &[]);
}

#[test]
fn the_upload_of_a_repeat_that_is_refused_is_collected() {
    assert_clean(simulate, vec![96024359], &[]);
}

/// A coordinator is cut off for fifty seconds, and is coordinator again just as the cut heals.
#[test]
fn the_orders_of_an_earlier_term_are_not_followed_again() {
    assert_clean(simulate_crowd, vec![96403823], &[]);
}

/// A site's first lead drains before the others have heard that all of them are there.
#[test]
fn a_worker_that_has_drained_is_not_waited_for_to_delete() {
    assert_clean(simulate, vec![96050669], &[]);
}

#[test]
fn a_seed_replays_frame_for_frame() {
    for seed in 200..208 {
        assert_eq!(simulate(seed).unwrap(), simulate(seed).unwrap());
    }
    assert_ne!(simulate(200).unwrap().fingerprint, simulate(201).unwrap().fingerprint);
}

/// See `journal/bugs-found-by-the-simulator.md`.
#[test]
fn the_seeds_that_once_found_bugs_are_clean() {
    for seed in [
        41, 123, 139, 173, 387, 444, 1196, 1358, 1392, 1487, 3029, 4493, 4757, 5656, 9217, 9505, 15052, 15639, 16569,
        34718, 37844, 41357, 308, 522, 550, 622, 2420, 2650, 2880, 5820, 10180, 10480, 22010, 20142, 26878, 102418,
        118573, 118730, 112212, 51524, 61249, 186, 7310, 4520, 52300, 207073, 232300, 209320, 127680, 420450, 302258,
        302539, 1056770, 1183820, 1125400, 1209140, 1263800, 1238300, 3874,
    ] {
        simulate(seed).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    }
}

#[test]
fn a_witness_at_the_floor_of_rounding_is_found_in_time() {
    simulate(49910).unwrap_or_else(|breach| panic!("{breach}"));
}

/// The only copy of an archived result is on a worker that comes back already draining.
#[test]
fn a_worker_is_not_released_before_the_archive_has_been_seen_with_it() {
    simulate_switches(8060013).unwrap_or_else(|breach| panic!("{breach}"));
}

/// A disk hangs just after it has synced a new block, whose offer to its mirror was lost.
#[test]
fn a_block_whose_only_copy_is_on_a_disk_that_hangs_is_made_again() {
    simulate_sickness(9160101).unwrap_or_else(|breach| panic!("{breach}"));
}

/// Its jobs take longer than most stories may, even without faults.
#[test]
fn a_crowd_on_two_slow_machines_ends_within_its_story() {
    simulate_crowd(96658840).unwrap_or_else(|breach| panic!("{breach}"));
}

#[test]
fn nothing_is_left_of_a_coordinator_that_died_as_it_began() {
    simulate(2710801249).unwrap_or_else(|breach| panic!("{breach}"));
}

#[test]
fn a_job_that_was_moved_keeps_only_what_its_audited_reports_need() {
    simulate_lost_site(2710901010).unwrap_or_else(|breach| panic!("{breach}"));
}

#[test]
fn clay_beside_gravel_is_solved_to_the_equilibrated_tolerance() {
    simulate_lost_store(2730011655).unwrap_or_else(|breach| panic!("{breach}"));
}

#[test]
fn a_step_does_not_wait_for_workers_that_took_an_earlier_coordinators_next_step() {
    assert_clean(simulate_chain, vec![2730038351], &[]);
}
