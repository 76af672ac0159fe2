//! Solves the rule of docs/free-levels.md on the [loose](super::loose) water, in about 31 digits, at one block.
//!
//! The least and the greatest of two solutions are solutions too. So under any ceilings there is one greatest, which a trace of rain
//! picks, and over any floors one least, which a trace of loss picks. Float64 cannot see such a trace.

mod anchors;
mod elimination;
mod network;
mod newton;
mod traces;

use std::collections::{BTreeMap, BTreeSet};

use elimination::Elimination;
use freewheel_model::{BlockId, kind::groundwater::BALANCE};
pub(super) use network::{Body, Excerpt, Flow};
use network::{Edge, Network};
use newton::Solver;
use qd::Quad;
use serde::{Deserialize, Serialize};

use super::{Round, Survey, laws::Law, loose::Chosen};

/// Sources that cancel to this part of their sizes are balanced: the rest may be rounding.
const ROUNDING: f64 = 1e-14;
/// The same for water that comes from outside the network, which is known only as well as the heads there.
pub(super) const INFLOW: f64 = 1e-7;
/// The traces are pulls towards levels at least this many metres away.
const FAR: f64 = 300.0;
/// In metres. Floors and ceilings leave this much room.
const PLAY: f64 = 1e-7;
/// Of all the loose water that one block is sent, at about 100 bytes each.
const MOST_FLOWS: usize = 200_000;
/// The flows that may be computed in a survey of a solution, and in any other. Each takes about 0.1 µs.
const MOST_WORK: [usize; 2] = [200_000_000, 5_000_000];
/// In one factorisation.
const MOST_PRODUCTS: usize = 10_000_000;

/// The excerpts of some blocks or, if they are too large to send, the number of a row in them.
pub(super) type Gathered = Result<Vec<Excerpt>, u64>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Solution {
    /// For each body of each block's excerpt, unless it is left to the floods.
    moves: BTreeMap<BlockId, Vec<Option<Move>>>,
    anchors: BTreeSet<u64>,
    /// A row of some network that is too large, or has no solution.
    pub unsolved_row: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Move {
    By(f64),
    /// No water to speak of passes through the body, so all its heads are this.
    StillAt(f64),
}

/// What has become of one cell.
#[derive(Clone, Copy)]
pub(super) struct Placing {
    pub is_still: bool,
    pub is_anchored: bool,
    pub risen_by: f64,
    pub rim: f64,
}

enum Failure {
    TooHard,
    NoSolution,
}

pub(super) fn join(one: Gathered, other: Gathered) -> Gathered {
    let is_sound = |it: &Excerpt| {
        it.bodies.len() + it.unfed.len() > 0 && it.flows.iter().all(|flow| (flow.body as usize) < it.bodies.len())
    };
    let all = Vec::from_iter(one?.into_iter().chain(other?).filter(is_sound));
    let mut flows = all.iter().flat_map(|it| &it.flows);
    flows.nth(MOST_FLOWS).map(|it| it.from).map_or(Ok(all), Err)
}

impl Solution {
    pub fn of(gathered: Gathered, survey: &Survey) -> Self {
        let excerpts = match gathered {
            Ok(excerpts) => excerpts,
            Err(row) => return Self { unsolved_row: Some(row), ..Self::default() },
        };
        let (mut networks, homes) = Network::all_in(&excerpts);
        let (mut this, mut work_left) = (Self::default(), MOST_WORK[usize::from(survey.round != Round::Keep)]);
        let places = Vec::from_iter(networks.iter_mut().map(Network::thin_out));
        let moves = Vec::from_iter(networks.iter_mut().map(|it| this.solve(it, survey, &mut work_left)));
        let mut moves = homes.into_iter().map(|[network, body]| moves[network].as_ref()?[places[network][body]?]);
        this.moves = excerpts.iter().map(|it| (it.block, moves.by_ref().take(it.bodies.len()).collect())).collect();
        this
    }

    pub fn is_empty(&self) -> bool {
        self.moves.is_empty()
    }

    /// Moves the head of a cell, which has this row number.
    pub fn place(&self, block: BlockId, cell: &Chosen, row: u64, head: &mut f64) -> Option<Placing> {
        let (step, before) = ((*self.moves.get(&block)?.get(cell.body as usize)?)?, *head);
        *head = match step {
            Move::By(shift) => *head + shift,
            Move::StillAt(level) => level,
        };
        let (is_still, is_anchored) = (matches!(step, Move::StillAt(_)), self.anchors.contains(&row));
        Some(Placing { is_still, is_anchored, risen_by: *head - before, rim: cell.rim })
    }

    fn solve(&mut self, network: &mut Network, survey: &Survey, work_left: &mut usize) -> Option<Vec<Option<Move>>> {
        // A load accepts an island whose sources cancel to less than all their digits.
        let found = by_the_rule(network, survey, ROUNDING, work_left).or_else(|failure| match failure {
            Failure::NoSolution => by_the_rule(network, survey, 20.0 * BALANCE, work_left),
            Failure::TooHard => Err(failure),
        });
        let Network { bodies, edges } = &*network;
        let (shifts, trace) = match found {
            Ok(found) => found,
            Err(failure) => {
                let pumped = bodies.iter().find(|it| it.wanted.is_finite()).unwrap_or(&bodies[0]).row;
                self.unsolved_row.get_or_insert(pumped);
                // While it is held where it stands, the rest converges, and the budgets can tell what it lacks.
                let is_held = matches!(failure, Failure::NoSolution) && survey.round != Round::Release;
                self.anchors.extend(is_held.then_some(pumped));
                return is_held.then(|| bodies.iter().map(|it| it.is_fed.then_some(Move::By(0.0))).collect());
            }
        };
        let mut is_still = Vec::from_iter(bodies.iter().map(|it| it.turnover == 0.0 || !it.is_fed));
        for edge in edges.iter().filter(|it| !matches!(it.law, Law::Support { .. })) {
            let [head, beyond] = edge.heads(&shifts);
            if edge.law.loss(head, beyond)[0].0.abs() > 10.0 * trace {
                [Some(edge.from), edge.to].into_iter().flatten().for_each(|body| is_still[body] = false);
            }
        }
        let step = |((body, shift), is_still): ((&Body, Quad), bool)| {
            // The floods know all the ground that no water reaches, and the network only a part.
            if is_still {
                body.is_fed.then(|| Move::StillAt((shift + Quad::from(body.head)).0))
            } else {
                Some(Move::By(shift.0))
            }
        };
        let moves = Vec::from_iter(bodies.iter().zip(shifts.iter().copied()).zip(is_still).map(step));
        self.anchors.extend(anchors::choose(network, &shifts, |body| moves[body].is_some(), survey));
        Some(moves)
    }
}

/// The shift of each body, and the sum of the traces. Sources count as balanced if they cancel to this `part` of their sizes.
fn by_the_rule(
    network: &mut Network,
    survey: &Survey,
    part: f64,
    work_left: &mut usize,
) -> Result<(Vec<Quad>, f64), Failure> {
    let (count, metre) = (network.bodies.len(), survey.scales.metre);
    let pairs = network.edges.iter().filter_map(|it| Some([it.from, it.to?]));
    let mut elimination = Elimination::new(count, pairs, MOST_PRODUCTS).ok_or(Failure::TooHard)?;
    for edge in &mut network.edges {
        edge.places = edge.to.map_or([0; 2], |to| [elimination.place(edge.from, to), elimination.place(to, edge.from)]);
    }
    let (network, bodies) = (&*network, &network.bodies);
    let levels = bodies.iter().flat_map(|it| [it.head, it.head + it.wanted, it.head + it.ceiling]);
    let levels = levels.chain(network.edges.iter().map(|it| it.law.level())).filter(|it| it.is_finite());
    let [low, high] = levels.fold([f64::MAX, f64::MIN], |[low, high], it| [low.min(it), high.max(it)]);
    let (datum, far) = (f64::midpoint(low, high), (FAR * metre).max(10.0 * (high - low)));
    let traces = traces::of(network, survey, part, datum - far).ok_or(Failure::TooHard)?;
    let pulls = Vec::from_iter(traces.iter().map(|trace| trace / far));

    // With a trace of rain the limits are ceilings, and with a trace of loss they are floors.
    let mut solve = |is_rain: bool, limits: &[f64], from: Option<(&[Quad], f64)>| {
        let obstacle = |from: usize| {
            let (conductance, level) = (bodies[from].conductance, limits[from]);
            let law = match is_rain {
                true => Law::Boundary { conductance, stage: level, floor: level },
                false => Law::Support { conductance, level },
            };
            level.is_finite().then_some(Edge { from, to: None, law, rows: [None; 2], base: [0.0; 2], places: [0; 2] })
        };
        let (obstacles, centre) =
            ((0..limits.len()).filter_map(obstacle).collect(), datum + if is_rain { far } else { -far });
        let solver = Solver { network, elimination: &elimination, obstacles, centre, pulls: &pulls, metre, work_left };
        solver.solve(from).ok_or(Failure::TooHard)
    };
    // A trace that spills stands in a film over its sill, and a floor so high would feed what lies beyond. A quarter as much halves the film.
    let greatest = solve(true, &[], None)?;
    let fainter = solve(true, &[], Some((&greatest, -0.6)))?;
    let floor = |at: usize| bodies[at].wanted.min(3.0 * fainter[at].0 - 2.0 * greatest[at].0) - PLAY * metre;
    let floors = Vec::from_iter((0..count).map(floor));
    let least = solve(false, &floors, None)?;
    let ceilings = Vec::from_iter(bodies.iter().zip(least).map(|(it, least)| it.ceiling.max(least.0 + PLAY * metre)));
    let shifts = solve(true, &ceilings, None)?;
    let is_near = bodies.iter().zip(&shifts).all(|(it, shift)| (it.head + shift.0 - datum).abs() < far / 2.0);
    if is_near { Ok((shifts, traces.iter().sum())) } else { Err(Failure::NoSolution) }
}
