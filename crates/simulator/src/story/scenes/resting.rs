//! Blocks that have done their part leave the processor alone, and hold nobody's rounds up.

use std::time::Duration;

use freewheel_protocol::{BlockView, Reply, Request};

use super::{order, problem, see_certified, submit};
use crate::{Breach, Client, Dice, Fleet, Simulation};

const BLOCKS: usize = 16;
const THREADS: usize = 4;
const TASK: Duration = Duration::from_millis(100);

async fn blocks(client: &Client) -> Result<Vec<BlockView>, Breach> {
    let reply = client.ask(Request::Workers { site: Fleet::site_name(0) }).await?;
    let Ok(Reply::Workers(workers, _)) = reply else { panic!("the lead does not answer") };
    Ok(workers.into_iter().flat_map(|worker| worker.progress).collect())
}

/// The job cannot end while no disk syncs, so all its blocks come to rest.
#[test]
fn blocks_that_are_done_sweep_seldom_and_their_rounds_go_on() {
    let mut dice = Dice::new(1);
    let (sites, threads) = (vec![vec![(1, 1.0); 2]], &[THREADS]);
    let fleet = Fleet { sites, threads, task: TASK, mishaps: 0.0, ..Fleet::draw(&mut dice) };
    let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
        let client = Client::new(&simulation, dice.fork());
        client.await_cluster().await?;
        let job = submit(&client, &order("night", &problem(&simulation, "basin:side=96,seed=1", BLOCKS))).await?;
        let nodes = Vec::from_iter(simulation.world().nodes());
        let until = simulation.now() + 300 * TASK;
        nodes.iter().for_each(|&node| simulation.world()[node].disk.stalled_until = until);
        simulation.sleep(200 * TASK).await;

        let sweeps = |blocks: &[BlockView]| blocks.iter().map(|block| block.sweeps).sum::<u32>();
        let before = sweeps(&blocks(&client).await?);
        for _ in 0..10 {
            simulation.sleep(8 * TASK).await;
            let blocks = blocks(&client).await?;
            assert!(blocks.len() == BLOCKS && blocks.iter().all(|it| it.age_s < 1.5), "{blocks:?}");
        }
        let made = sweeps(&blocks(&client).await?) - before;
        assert!(made < 80, "{made} sweeps, where the threads have time for 640");
        see_certified(&client, job).await.map(drop)
    });
    assert!(ending.unwrap_or_else(|breach| panic!("{breach}")).setbacks.is_empty());
}
