//! Replacing a lead costs no more for the workers that its site once had, and does not flood a store that is away.

use std::time::Duration;

use freewheel_protocol::{Reply, Request};

use super::{order, play, problem, see_certified, submit};
use crate::{Breach, Client, Fleet, Node, Simulation, world::Death};

/// Time for a lead to read the roster again.
const ROSTER_READ: Duration = Duration::from_secs(10);

async fn time_to_replace(simulation: &Simulation, lead: Node) -> Duration {
    let began = simulation.now();
    while simulation.world().seated("lead/") == [lead] {
        simulation.sleep(Duration::from_millis(50)).await;
    }
    simulation.now() - began
}

async fn living_members(client: &Client) -> Result<usize, Breach> {
    match client.ask(Request::Workers { site: Fleet::site_name(0) }).await? {
        Ok(Reply::Workers(workers, _)) => Ok(workers.iter().filter(|worker| worker.alive).count()),
        other => panic!("{other:?}"),
    }
}

#[test]
fn workers_that_have_left_the_roster_do_not_delay_the_next_lead() {
    // It depends on where in their beats the others are, so the limit is the longest at a site that has had no visitors.
    let in_peace = play(0..16, &[5], async |simulation, _, dice| {
        simulation.sleep(ROSTER_READ + dice.seconds(0.1, 1.0)).await;
        let lead = simulation.world().seated("lead/")[0];
        simulation.world().crash(lead, Death::PowerLoss);
        let vacancy = time_to_replace(simulation, lead).await;
        simulation.auditor().count(vacancy.as_millis().to_string());
        Ok(())
    });
    let usual_ms = in_peace.counts.keys().filter_map(|it| it.parse().ok()).max().expect("each was counted");
    assert!(usual_ms < 1300, "the seat is vacant for up to {usual_ms} ms anyway");
    play(0..1, &[5], async move |simulation, _, _| {
        for _ in 0..10 {
            let first = simulation.world().all_nodes().count();
            simulation.world().add_machine(0, 20, 1.0);
            simulation.sleep(Duration::from_secs(2)).await;
            let visitors = Vec::from_iter(simulation.world().all_nodes().skip(first));
            for &visitor in &visitors {
                simulation.world().crash(visitor, Death::Killed);
                simulation.world()[visitor].retired = true;
            }
            simulation.world().forget(visitors);
        }
        simulation.sleep(ROSTER_READ).await;
        let lead = simulation.world().seated("lead/")[0];
        simulation.world().crash(lead, Death::PowerLoss);
        let vacancy = time_to_replace(simulation, lead).await;
        assert!(vacancy.as_millis() <= usual_ms, "the seat was vacant for {vacancy:?}");
        Ok(())
    });
}

#[test]
fn a_worker_that_was_forgotten_while_it_was_paused_is_a_member_once_it_wakes() {
    play(0..8, &[4], async |simulation, client, _| {
        let lead = simulation.world().seated("lead/")[0];
        let sleeper = Node(u16::from(lead == Node(0)));
        let life = simulation.world().pause(sleeper);
        simulation.world().forget(vec![sleeper]);
        simulation.sleep(ROSTER_READ).await;
        assert_eq!(living_members(client).await?, 3);
        simulation.world().resume(sleeper, life);
        simulation.sleep(Duration::from_secs(2)).await;
        assert_eq!(living_members(client).await?, 4);
        Ok(())
    });
}

#[test]
fn a_vacant_seat_is_claimed_once_while_the_store_is_away_and_taken_soon_after() {
    play(0..4, &[12], async |simulation, client, _| {
        let nodes = Vec::from_iter(simulation.world().nodes());
        let lead = simulation.world().seated("lead/")[0];
        simulation.world().store.out_of_reach.extend(&nodes);
        simulation.world().crash(lead, Death::PowerLoss);
        simulation.world().store.claims.clear();
        simulation.sleep(Duration::from_secs(60)).await;
        let claims = std::mem::take(&mut simulation.world().store.claims);
        assert_eq!(claims.values().max(), Some(&1), "{claims:?}");

        simulation.world().store.out_of_reach.clear();
        let vacancy = time_to_replace(simulation, lead).await;
        assert!(vacancy < Duration::from_secs(3), "the seat was vacant for {vacancy:?}");
        let job = submit(client, &order("after", &problem(simulation, "basin:side=8", 2))).await?;
        see_certified(client, job).await.map(drop)
    });
}

#[test]
fn a_dead_worker_stays_lost_when_anothers_late_answer_lengthens_the_timeout() {
    play(0..8, &[6], async |simulation, client, _| {
        simulation.sleep(Duration::from_secs(3)).await;
        let lead = simulation.world().seated("lead/")[0];
        let others = Vec::from_iter(simulation.world().nodes().filter(|&node| node != lead));
        simulation.world().crash(others[0], Death::PowerLoss);
        simulation.world()[others[0]].retired = true;
        let paused = Vec::from_iter(others[1..].iter().map(|&node| (node, simulation.world().pause(node))));
        simulation.sleep(Duration::from_secs(6)).await;
        assert_eq!(simulation.world().seated("lead/"), [lead]);
        paused.into_iter().for_each(|(node, life)| simulation.world().resume(node, life));
        simulation.sleep(Duration::from_secs(1)).await;
        assert_eq!(living_members(client).await?, 5);
        Ok(())
    });
}
