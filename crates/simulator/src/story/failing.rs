//! Disks that give errors for a while and lose nothing, as when a link to them is reset or a mount drops.

use std::time::Duration;

use crate::{Breach, Dice, Simulation};

/// One after another, until about the time that is given. Each takes a whole machine's disk, or one worker's.
pub(super) async fn strike(simulation: &Simulation, until: Duration, mut dice: Dice) -> Result<(), Breach> {
    loop {
        simulation.sleep(dice.seconds(0.1, 1.5)).await;
        let (lasts, is_shared) = (dice.seconds(0.05, 4.0), dice.chance(0.5));
        let victims = {
            let world = simulation.world();
            let target = dice.pick(&Vec::from_iter(world.nodes()));
            let is_hit = |node| node == target || is_shared && world[node].machine == world[target].machine;
            Vec::from_iter(world.nodes().filter(|&node| is_hit(node)))
        };
        simulation.auditor().note_fault(format_args!("FailingDisk of {victims:?} for {lasts:.2?}"));
        simulation.auditor().count("faults: FailingDisk");
        simulation.world().note_fault(lasts);
        victims.iter().for_each(|&node| simulation.world()[node].disk.is_failing = true);
        simulation.sleep(lasts).await;
        victims.iter().for_each(|&node| simulation.world()[node].disk.is_failing = false);
        if simulation.now() >= until {
            return Ok(());
        }
    }
}
