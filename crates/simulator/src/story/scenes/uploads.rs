//! An upload that was given up leaves its key free, and a job that was deleted does not.

use std::{pin::pin, rc::Rc, time::Duration};

use futures::future::{Either, select};

use super::{order, play, problem, see_certified, submit};
use crate::{Node, Order, Source, story::settle, world::Death};

#[test]
fn a_key_whose_upload_was_abandoned_takes_another_vector() {
    play(0..3, &[2], async |simulation, client, _| {
        let basin = problem(simulation, "basin:side=8,seed=1", 4);
        let model = client.load(&basin).await?;
        let submit_within = async |seconds, scale: f64| {
            let rhs = Source::File(basin.rhs.iter().map(|value| scale * value).collect());
            let order = Rc::new(Order { rhs, ..order("tonight", &basin) });
            match select(pin!(client.submit(model, &order)), pin!(simulation.sleep(Duration::from_secs(seconds)))).await
            {
                Either::Left((job, _)) => job.map(Some),
                Either::Right(_) => Ok(None),
            }
        };
        let coordinator = simulation.world().seated("coordinator");
        let rebooting = (0..2).map(Node).find(|node| !coordinator.contains(node)).expect("there are two");
        simulation.world().crash(rebooting, Death::Killed);
        simulation.sleep(Duration::from_secs(3)).await;
        assert!(submit_within(4, 2.0).await?.is_none(), "one machine is too few to acknowledge a job");
        simulation.sleep(Duration::from_secs(70)).await;
        simulation.world().start(rebooting);
        client.await_cluster().await?;

        simulation.auditor().forget_order("tonight");
        let job = submit_within(60, 3.0).await?.expect("the key takes no other vector");
        see_certified(client, job).await.map(drop)
    });
}

/// One user sees a job paused and submits it again. Meanwhile it ends, and its own user deletes it.
#[test]
fn a_repeat_that_comes_after_the_deletion_of_its_job_is_refused() {
    let statistics = play(0..3, &[2], async |simulation, client, _| {
        let order = Rc::new(order("tonight", &problem(simulation, "basin:side=8,seed=1", 4)));
        let job = see_certified(client, submit(client, &order).await?).await?;
        assert!(simulation.auditor().judge_late_repeat(job.id).is_err(), "no refusal is excused while the job exists");
        client.delete_job(job.id).await?;
        client.revive(job.id, &order).await
    });
    assert_eq!(statistics.counts["repeats that a deletion overtook"], 3);
}

#[test]
fn what_a_late_repeat_has_uploaded_is_collected() {
    play(0..2, &[2], async |simulation, client, _| {
        let basin = problem(simulation, "basin:side=8,seed=1", 2);
        let order = Rc::new(Order { guess: Source::File(basin.rhs.clone()), ..order("late", &basin) });
        let job = see_certified(client, submit(client, &order).await?).await?;
        client.delete_job(job.id).await?;
        client.revive(job.id, &order).await?;
        settle(simulation, client).await
    });
}
