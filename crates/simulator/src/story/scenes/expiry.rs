//! Deletions that meet work which is still under way.

use std::{collections::BTreeSet, num::NonZeroU32, rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_protocol::{JobOptions, Priority, Request};

use super::{order, play, problem, see_certified, submit};
use crate::{Order, Problem, world::Death};

#[test]
fn an_overtaken_result_stays_for_ten_minutes_and_then_the_rule_holds_whoever_coordinates() {
    for (kept, changes_coordinator) in [(1, false), (1, true), (2, false), (2, true)] {
        play(0..1, &[2], async move |simulation, client, _| {
            let cube = problem(simulation, "cube:side=12,seed=1", 4);
            let start = async |key, priority, method, relative| {
                let (usual, tolerance, keep_last) =
                    (order(key, &cube), Tolerance::relative(relative), NonZeroU32::new(kept));
                submit(
                    client,
                    &Order { options: JobOptions { keep_last, priority, method, tolerance, ..usual.options }, ..usual },
                )
                .await
            };
            let jobs_after = async |seconds| {
                simulation.world().note_fault(Duration::from_secs(seconds));
                simulation.sleep(Duration::from_secs(seconds)).await;
                Vec::from_iter(simulation.auditor().catalog.jobs.keys().copied())
            };
            let first = see_certified(client, start("first", Priority::Normal, None, 1e-2).await?).await?.id;
            simulation.auditor().expect_deletion(first.0);
            let slow = start("slow", Priority::Low, Some(Method::GaussSeidel), 1e-9).await?;
            let newer = see_certified(client, start("newer", Priority::High, None, 1e-2).await?).await?.id;
            assert!(!simulation.auditor().catalog.jobs[&slow.id].state.has_ended(), "it was not overtaken");
            let all = [first, see_certified(client, slow).await?.id, newer];
            if changes_coordinator {
                let coordinator = simulation.world().seated("coordinator")[0];
                simulation.world().crash(coordinator, Death::Killed);
                simulation.world().start(coordinator);
            }
            assert_eq!(jobs_after(590).await, all[2 - kept as usize..]);
            simulation.auditor().expect_deletion(all[1].0);
            assert_eq!(jobs_after(30).await, all[3 - kept as usize..]);
            Ok(())
        });
    }
}

#[test]
fn a_deleted_model_does_not_return_as_the_twin_that_was_being_made() {
    play(0..2, &[2, 2], async |simulation, client, _| {
        let cube = problem(simulation, "cube:side=8,seed=1", 4);
        let (model, shares) = (client.load(&cube).await?, simulation.world().fleet.shares());
        let twin = Request::BeginLoad {
            name: cube.name.clone(),
            layout: cube.layout.reshared(&shares[..1]).expect("these are shares").into(),
            gallery: cube.gallery.clone(),
            derivation: None,
            units: None,
            follows: Some(simulation.world().store.version()),
            twin_of: Some(model),
        };
        client.ask(twin).await?.expect("the model is there");
        client.delete_model(model).await?;
        simulation.sleep(Duration::from_secs(20)).await;
        assert!(simulation.auditor().catalog.models.is_empty());
        Ok(())
    });
}

#[test]
fn nights_are_counted_across_moves_and_the_twins_that_they_empty_are_freed() {
    play(0..3, &[2, 2], async |simulation, client, _| {
        let (cube, shares) = (problem(simulation, "cube:side=4,seed=1", 4), simulation.world().fleet.shares());
        let (mut models, mut nights) = (vec![client.load(&cube).await?], Vec::new());
        let mut problem = cube.clone();
        // The model leaves a site after two nights, and returns after five.
        for night in 0..8 {
            if let 2 | 5 = night {
                let layout = cube.layout.reshared(&shares[..if night == 2 { 1 } else { 2 }]).expect("these are shares");
                problem = Rc::new(Problem { layout: layout.into(), ..Problem::clone(&cube) });
                let twin = client.try_to_load_as(&problem, None, models.last().copied()).await?;
                assert!(simulation.auditor().catalog.models.contains_key(&models[0]), "it shows where to return");
                if night == 5 {
                    models.iter().for_each(|model| simulation.auditor().expect_deletion(model.0));
                }
                models.push(twin.expect("nothing is wrong"));
            }
            let mut order = order(&night.to_string(), &problem);
            order.options.keep_last = NonZeroU32::new(2);
            let job = client.submit(models[models.len() - 1], &Rc::new(order)).await?;
            nights.push(see_certified(client, job).await?.id);
            if night < 6 {
                simulation.auditor().expect_deletion(nights[night].0);
            }
            simulation.sleep(Duration::from_secs(20)).await;
            let kept = BTreeSet::from_iter(simulation.auditor().catalog.job_lines().map(|job| job.id));
            assert!(kept.iter().eq(&nights[night.saturating_sub(1)..]), "after night {night}: {kept:?}");
        }
        assert!(simulation.auditor().catalog.models.keys().eq(&models[2..]));
        Ok(())
    });
}

#[test] // N821
fn a_model_does_not_move_back_again_once_the_twin_that_did_is_deleted() {
    play(0..2, &[2, 2], async |simulation, client, _| {
        let (cube, shares) = (problem(simulation, "cube:side=4,seed=1", 4), simulation.world().fleet.shares());
        let is_moving = || {
            let nodes = Vec::from_iter(simulation.world().nodes());
            nodes.into_iter().any(|node| !simulation.world().chores(node).is_empty())
        };
        let mut model = client.load(&cube).await?;
        for sites in [1, 2] {
            if sites == 2 {
                while !is_moving() {
                    simulation.world().note_fault(Duration::ZERO);
                    simulation.sleep(Duration::from_secs(10)).await;
                    assert!(simulation.now() < Duration::from_secs(4000), "it never began to move back");
                }
            }
            let layout = cube.layout.reshared(&shares[..sites]).expect("these are shares");
            let problem = Rc::new(Problem { layout: layout.into(), ..Problem::clone(&cube) });
            model = client.try_to_load_as(&problem, None, Some(model)).await?.expect("nothing is wrong");
        }
        simulation.auditor().expect_deletion(model.0);
        client.delete_model(model).await?;
        simulation.sleep(Duration::from_secs(20)).await;
        assert!(!is_moving());
        Ok(())
    });
}
