//! Many kept jobs, each on a derived model of its own.

use std::{rc::Rc, sync::Arc, time::Duration};

use freewheel_protocol::{Derivation, Difference, JobRecord, ModelId, Request};

use super::{order, play, problem, see_certified};
use crate::{
    Breach, Client, Order, Problem, Simulation, Source,
    world::{Death, Image},
};

async fn keep_one(
    simulation: &Simulation,
    client: &Client,
    parent: ModelId,
    at: usize,
) -> Result<(Order, JobRecord), Breach> {
    let (name, source) = (format!("cube+{at}"), problem(simulation, "cube:side=4,seed=1", 4));
    let edited = Rc::new(Problem { name: name.clone(), gallery: None, ..Problem::clone(&source) });
    let (source, difference) = (source.name.clone(), Difference::Edited);
    let derivation = Arc::new(Derivation { parent, source, owner: None, difference, is_of_gallery: false });
    let model = client.try_to_load(&edited, Some(derivation)).await?.expect("nothing is in its way");
    let order = order(&name, &edited);
    let job = see_certified(client, client.submit(model, &Rc::new(order.clone())).await?).await?;
    Ok((order, job))
}

/// What the workers tell each other for one change to the orders.
async fn bytes_of_a_change(simulation: &Simulation, client: &Client, model: ModelId, key: &str) -> Result<u64, Breach> {
    let mut bytes = [0; 3];
    for (at, bytes) in bytes.iter_mut().enumerate() {
        simulation.sleep(Duration::from_secs(30)).await;
        let before = simulation.world().network.frame_bytes;
        client.ask(Request::BeginUpload { key: key.repeat(at + 1), model }).await?.expect("the model is there");
        simulation.sleep(Duration::from_millis(300)).await;
        *bytes = simulation.world().network.frame_bytes - before;
    }
    // The median, since something else may be said at the same time.
    bytes.sort();
    Ok(bytes[1])
}

#[test]
fn the_models_of_archived_jobs_add_nothing_to_what_the_workers_tell_each_other() {
    play(0..2, &[2, 2], async |simulation, client, _| {
        let (parent, mut bytes) = (client.load(&problem(simulation, "cube:side=4,seed=1", 4)).await?, Vec::new());
        for at in 1..=90 {
            keep_one(simulation, client, parent, at).await?;
            if at % 60 == 30 {
                bytes.push(bytes_of_a_change(simulation, client, parent, &at.to_string()).await?);
            }
        }
        assert!(bytes[1] < bytes[0] * 5 / 4, "{bytes:?}");
        Ok(())
    });
}

#[test]
fn a_resting_model_is_repaired_and_takes_jobs_though_its_parent_and_its_elders_are_deleted() {
    play(0..4, &[3, 3], async |simulation, client, dice| {
        let (parent, mut kept) = (client.load(&problem(simulation, "cube:side=4,seed=1", 4)).await?, Vec::new());
        for at in 0..30 {
            kept.push(keep_one(simulation, client, parent, at).await?);
        }
        client.delete_model(parent).await?;
        let nodes = Vec::from_iter(simulation.world().nodes());
        for (at, node) in nodes.into_iter().enumerate() {
            client.delete_job(kept[at].1.id).await?;
            client.delete_model(kept[at].1.model).await?;
            {
                let (now, world) = (simulation.now(), &mut *simulation.world());
                world.note_fault(Duration::ZERO);
                world.crash(node, Death::Killed);
                world[node].disk.restore(now, Image::default());
                world.start(node);
            }
            simulation.sleep(dice.seconds(0.001, 5.0)).await;
            let (first, job) = &kept[dice.count(6..=10)];
            let again = Rc::new(Order { key: format!("again {at}"), guess: Source::ResultOf(job.id), ..first.clone() });
            let again = client.submit(job.model, &again).await?;
            assert!(again.missing_blocks.is_empty());
            see_certified(client, again).await?;
            simulation.sleep(Duration::from_secs(40)).await;
            simulation.auditor().judge_disks(&simulation.world())?;
        }
        kept[6..].iter().try_for_each(|(_, job)| simulation.auditor().judge_spares(job.id, &simulation.world()))
    });
}
