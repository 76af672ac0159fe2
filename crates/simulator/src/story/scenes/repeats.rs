//! A key finds its job if the problem is the same, whatever bytes have been made of it.

use std::{rc::Rc, time::Duration};

use freewheel_model::Hash;
use freewheel_protocol::{JobSpec, ProblemId, Refusal, Reply, Request, Rhs};

use super::{order, play, problem, see_certified};
use crate::{Node, Problem, world::Death};

#[test]
fn a_repeat_is_known_by_its_problem_or_else_by_its_bytes() {
    play(0..4, &[3], async |simulation, client, _| {
        let basin = problem(simulation, "basin:side=8", 4);
        let (model, order) = (client.load(&basin).await?, Rc::new(order("night", &basin)));
        simulation.auditor().expect_job(&order, simulation.now());
        let submit = async |rhs: &Rhs, asked: Option<&str>| {
            let problem = asked.map(|it| ProblemId(Hash::of(it.as_bytes())));
            client.ask(Request::Submit(JobSpec { rhs: rhs.clone(), problem, ..order.plain_spec(model) })).await
        };
        let Ok(Reply::Job(job)) = submit(&Rhs::Model, Some("tonight")).await? else { panic!("it was refused") };
        let job = see_certified(client, *job).await?.id;
        // The next coordinator has only the record.
        let coordinator: Node = simulation.world().seated("coordinator")[0];
        simulation.world().crash(coordinator, Death::Killed);
        simulation.sleep(Duration::from_secs(1)).await;
        simulation.world().start(coordinator);

        // It stands for what another build would make.
        let other_bytes = &Rhs::Gallery(basin.on_night(1).expect("it is from the gallery").0);
        for (rhs, asked, is_found) in [
            (other_bytes, Some("tonight"), true),
            (&Rhs::Model, Some("the same in other words"), true),
            (&Rhs::Model, None, true),
            (other_bytes, Some("tomorrow"), false),
            (other_bytes, None, false),
        ] {
            match submit(rhs, asked).await? {
                Ok(Reply::Job(found)) if is_found => assert_eq!(found.id, job),
                Err(Refusal::Conflict(_)) if !is_found => {}
                answer => panic!("{rhs:?} for {asked:?}: {answer:?}"),
            }
        }
        Ok(())
    });
}

#[test] // N824
fn a_repeat_finds_its_job_when_the_model_has_come_back_to_where_that_ran() {
    play(0..1, &[2, 2], async |simulation, client, _| {
        let (cube, shares) = (problem(simulation, "cube:side=4,seed=1", 4), simulation.world().fleet.shares());
        let (mut model, mut first) = (client.load(&cube).await?, None);
        for sites in [1, 2, 1, 2] {
            let layout = cube.layout.reshared(&shares[..sites]).expect("these are shares");
            let problem = Rc::new(Problem { layout: layout.into(), ..Problem::clone(&cube) });
            model = client.try_to_load_as(&problem, None, Some(model)).await?.expect("nothing is wrong");
            let job = client.submit(model, &Rc::new(order("night", &problem))).await?;
            let job = see_certified(client, job).await?.id;
            assert_eq!(job, *first.get_or_insert(job));
        }
        Ok(())
    });
}
