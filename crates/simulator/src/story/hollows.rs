//! Jobs on an aquifer with two hollows that no water reaches. Whatever the guess and the faults, both must end at their initial head.

use std::{rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_model::{
    System,
    groundwater::{Cell, Connection, Face, Formulation, Stress, Unstructured},
};
use freewheel_protocol::JobOptions;

use super::users::draw_order;
use crate::{Breach, Client, Dice, Order, Problem, Simulation, Source, audit::require};

const MOST_JOBS: usize = 8;
const INITIAL_HEAD: f64 = 14.0;
/// A line of cells: a lake, land with rain, ridges, still water, and two wells that balance.
const GROUND: &[u8] = b"Lrrrrrrr^^~~~~~~~~~~~~^^+..-";

/// They go on at least until a time.
pub(super) async fn work_through(simulation: &Simulation, until: Duration, mut dice: Dice) -> Result<(), Breach> {
    let (client, fleet) = (Client::new(simulation, dice.fork()), simulation.world().fleet.clone());
    let (sites, system) = (fleet.shares(), aquifer(dice.pick(&[0.0, 1.0])));
    let (blocks, overlap) = (sites.len() + dice.count(1..=5), dice.count(1..=3) as u32);
    let problem = Rc::new(Problem::in_strips("hollows", &system, blocks, overlap, &sites));
    client.await_cluster().await?;
    let model = client.load(&problem).await?;
    for number in (0..MOST_JOBS).take_while(|&number| number == 0 || simulation.now() < until) {
        let order = draw_order(format!("hollows-{number}"), &problem, None, &fleet, &mut dice);
        let options = JobOptions { method: None, tolerance: Tolerance::relative(1e-8), ..order.options };
        let guess = Source::File(vec![dice.between(20.0, 30.0); GROUND.len()]);
        let order = Rc::new(Order { options, guess, rhs: Source::Default, ..order });
        let job = client.see_through(client.submit(model, &order).await?).await?;
        let Some(heads) = simulation.auditor().results.get(&job.id).cloned() else { continue };
        for (head, _) in heads.iter().zip(GROUND).filter(|(_, ground)| b"~-".contains(ground)) {
            require!(Certified, (head - INITIAL_HEAD).abs() < 1e-4, "job {} has a hollow at {head}", job.id);
        }
        simulation.auditor().count("jobs with hollows certified");
    }
    Ok(())
}

fn aquifer(rate: f64) -> System {
    let cell = |&ground: &u8| {
        let bottom = if ground == b'^' { 40.0 } else { 0.0 };
        Some(Cell { top: 60.0, bottom, area: 2500.0, k: [2.0; 3], is_convertible: true, ..Cell::default() })
    };
    let stress = |(at, ground)| match ground {
        b'L' => Some((at, Stress::GeneralHead { head: 25.0, conductance: 40.0 })),
        b'r' => Some((at, Stress::Recharge { rate: 1e-3 })),
        b'+' => Some((at, Stress::Well { rate })),
        b'-' => Some((at, Stress::Well { rate: -rate })),
        _ => None,
    };
    let face = Face::between_rectangles(1, [50.0; 2], [50.0; 2], 0.0);
    let faces = Vec::from_iter((1..GROUND.len()).map(|at| Connection { cells: [at - 1, at], face }));
    let (cells, stresses) =
        (GROUND.iter().map(cell).collect(), GROUND.iter().copied().enumerate().filter_map(stress).collect());
    let aquifer = Unstructured::new(Formulation::Standard, cells, &[INITIAL_HEAD; GROUND.len()], &faces, stresses);
    aquifer.and_then(|aquifer| aquifer.system()).expect("it is well formed")
}
