//! Finding how far a body of water reaches from a *seed*, in whichever tiles it lies.
//!
//! What a change of head does to a column far away, and that column does in return, dies away through running drains and on steep
//! faces. The *distance* between them is the number of times that it falls by e, on the way where that is least.
//!
//! But a film feeds the pond below it and feels nothing in return. The tier above may stir such films, and so keep the pond from rest.
//! So a body that has not cured its stall *grows*, over any ground, until that tier's errors are too far away to matter.

use std::collections::{BTreeSet, BinaryHeap};

use freewheel_numerics::grid::Place;

use super::{
    super::{
        System,
        excerpt::{Column, NOBODY},
        flows::Flows,
    },
    Neighbour,
    body::Body,
    stacks::Stack,
};

/// Columns are fetched in squares of this side.
const SIDE: u32 = 16;
/// A body has at most so many rows.
const MOST_ROWS: usize = 1 << 16;
/// A search goes so far, and so much further with each growth.
const REACH: f64 = 2.0;
const FURTHER: f64 = 1.5;
/// After the first growth no step to the next column is longer than this, and each later one halves that.
const LONGEST_STEP: f64 = 0.25;
/// A body that is cut out of wider water reaches no more than so many columns from its seed.
const RADIUS: f64 = 96.0;
/// Any other must end by itself within this distance, and a core reaches this part of the way.
const LEAST_REACH: f64 = 1.0;
const CORE: f64 = 0.6;
/// So many columns round it are solved with it. They hold the films through which it spills.
const MARGIN: usize = 2;

/// The neighbour that has some columns, unless the frame has them itself, and their square.
pub(super) type Square = (Option<usize>, Place);

/// What has been tried at a seed already, and has not cured its stall.
#[derive(Clone, Copy)]
pub(super) struct Scope {
    /// So many bodies.
    pub growth: u32,
    /// Leaving water that is too wide to the tier above. A part of it is then cut out.
    pub is_cut: bool,
}

pub(super) struct Search {
    pub seed: Place,
    scope: Scope,
    /// In order.
    stacks: Vec<Stack>,
    asked: BTreeSet<Square>,
    pub awaited: BTreeSet<Square>,
    /// How many squares to fetch beyond those that are missed: of the frame, and of others.
    ahead: [u32; 2],
    /// The columns that it has reached so far, in order.
    pub reached: Vec<Place>,
}

pub(super) enum Found {
    Waiting,
    Body(Box<Body>),
    /// The water is too wide, and must be left to the tier above.
    Nothing,
}

/// Those of some squares, in order.
pub(super) fn places_in(squares: impl Iterator<Item = Place>) -> Vec<Place> {
    let (corners, mut places) = (Vec::from_iter(BTreeSet::from_iter(squares.map(corner))), Vec::new());
    for row in corners.chunk_by(|a, b| a[0] == b[0]) {
        for down in 0..SIDE {
            row.iter().for_each(|&[y, x]| places.extend((0..SIDE).map(|across| [y + down, x + across])));
        }
    }
    places
}

impl Search {
    pub fn new(seed: Place, scope: Scope) -> Self {
        let (stacks, asked, awaited, reached) = Default::default();
        Self { seed, scope, stacks, asked, awaited, ahead: [1; 2], reached }
    }

    /// Takes what a neighbour has sent for some squares.
    pub fn receive(&mut self, neighbour: usize, squares: &[Place], stacks: &[Stack]) {
        let wanted = BTreeSet::from_iter(squares.iter().filter(|&&it| self.awaited.remove(&(Some(neighbour), it))));
        let is_wanted = |stack: &&Stack| wanted.contains(&corner(stack.place)) && stack.is_sound();
        Stack::merge(&mut self.stacks, stacks.iter().filter(is_wanted).cloned());
    }

    pub fn advance(&mut self, system: &System, x: &[f64], neighbours: &[Neighbour], flows: &mut Flows) -> Found {
        let holder = |place: Place| match system.shape.index(place).is_some() && !system.shape.is_on_ring(place) {
            true => Some(None),
            false => neighbours.iter().position(|it| it.shape.owns(place)).map(Some),
        };
        let mut missed = Vec::from_iter(self.asked.is_empty().then_some((None, corner(self.seed))));
        while self.awaited.is_empty() {
            // The frame's own come first, so that nothing is sent for water that is too wide anyway.
            let is_foreign = missed.iter().all(|it| it.0.is_some());
            missed.retain(|it| it.0.is_some() == is_foreign);
            let fetched = self.round(&missed, is_foreign, neighbours);
            if is_foreign && !fetched.is_empty() {
                self.awaited = fetched;
                break;
            }
            let own = Stack::copy(system, x, places_in(fetched.iter().map(|it| it.1)).into_iter(), &mut flows.excerpt);
            Stack::merge(&mut self.stacks, own);

            let ([free, rim], lacking) = Stack::free_and_rim(&self.stacks);
            let Ok(seed) = free.binary_search_by_key(&self.seed, |it| it.place) else { return Found::Nothing };
            flows.excerpt.is_upstream = system.tile.is_upstream;
            let heads = Stack::join(&free, &rim, &mut flows.excerpt);
            flows.read(&heads);
            flows.evaluate();
            let (distances, mut reach) = distances(flows, seed + 1, self.scope);
            missed.clear();
            let lacking = lacking.into_iter().map(|(k, place)| (distances[1 + free.len() + k], place));
            for (distance, place) in lacking.filter(|it| it.0.is_finite()) {
                match holder(place).map(|it| (it, corner(place))).filter(|it| !self.asked.contains(it)) {
                    Some(square) => missed.push(square),
                    None => reach = reach.min(distance),
                }
            }
            let within = free.iter().zip(&distances[1..]).filter(|it| it.1.is_finite());
            self.reached = within.map(|it| it.0.place).collect();
            if reach < LEAST_REACH {
                return Found::Nothing;
            } else if missed.is_empty() {
                return Found::Body(self.body(flows, &[free, rim].concat(), &distances, reach).into());
            }
        }
        Found::Waiting
    }

    /// The squares that are yet to be asked for, round some that are missed.
    fn round(&mut self, missed: &[Square], is_foreign: bool, neighbours: &[Neighbour]) -> BTreeSet<Square> {
        let ahead = &mut self.ahead[usize::from(is_foreign)];
        let (span, mut squares) = (*ahead * SIDE, BTreeSet::new());
        *ahead += u32::from(!missed.is_empty());
        let near = |at: u32| (at.saturating_sub(span)..=at.saturating_add(span)).step_by(SIDE as usize);
        for &(holder, [y, x]) in BTreeSet::from_iter(missed) {
            for square in near(y).flat_map(|y| near(x).map(move |x| [y, x])) {
                let has_any = |k: &usize| neighbours[*k].shape.owns(square) || Some(*k) == holder;
                let holders = (0..neighbours.len()).filter(has_any).map(Some).filter(|_| is_foreign);
                squares.extend(holders.chain((!is_foreign).then_some(None)).map(|it| (it, square)));
            }
        }
        squares.retain(|&it| self.asked.insert(it));
        squares
    }

    /// `stacks` and `distances` are in the order of the excerpt's columns, but the first have none for nobody.
    fn body(&self, flows: &Flows, stacks: &[&Stack], distances: &[f64], reach: f64) -> Body {
        let (columns, free) = (&flows.excerpt.columns, flows.excerpt.free_columns.clone());
        let widened = |marks: Vec<bool>| {
            let is_near = |k: usize| marks[k] || columns[k].beside.iter().any(|&it| marks[it as usize]);
            Vec::from_iter((0..columns.len()).map(is_near))
        };
        let only_free = |marks: Vec<bool>| Vec::from_iter((0..).zip(marks).map(|(k, it)| it && free.contains(&k)));
        let within = |reach: f64| with_holes(columns, free.end, distances.iter().map(|&it| it <= reach).collect());
        let solved = (0..MARGIN).fold(only_free(within(reach)), |marks, _| only_free(widened(marks)));
        let (with_rim, numbers) = (widened(solved.clone()), || 1..columns.len());
        let mut rim = Vec::from_iter(numbers().filter(|&k| with_rim[k] && !solved[k]).map(|k| stacks[k - 1]));
        rim.sort_unstable_by_key(|it| it.place);
        let core = within(CORE * reach);
        let (free, is_core): (Vec<_>, _) = numbers().filter(|&k| solved[k]).map(|k| (stacks[k - 1], core[k])).unzip();
        Body::new(self.seed, self.scope, [&free, &rim], is_core, flows.excerpt.is_upstream)
    }
}

/// Adds what some marked columns enclose. A well's cone is steep, but it takes what it must, so its head cannot be held.
/// The columns from the `first_open` on have neighbours that are not known.
fn with_holes(columns: &[Column], first_open: usize, marks: Vec<bool>) -> Vec<bool> {
    let (mut is_inside, mut stack) = (vec![true; columns.len()], Vec::from_iter(first_open..columns.len()));
    while let Some(k) = stack.pop() {
        if k != NOBODY as usize && !marks[k] && std::mem::take(&mut is_inside[k]) {
            stack.extend(columns[k].beside.map(|it| it as usize));
        }
    }
    // Other islands are enclosed by nothing.
    let (mut filled, mut stack) =
        (vec![false; columns.len()], Vec::from_iter((1..columns.len()).filter(|&k| marks[k])));
    while let Some(k) = stack.pop() {
        if k != NOBODY as usize && is_inside[k] && !std::mem::replace(&mut filled[k], true) {
            stack.extend(columns[k].beside.map(|it| it as usize));
        }
    }
    let rows = columns.iter().zip(&filled).filter(|it| *it.1).map(|it| it.0.rows().len());
    if rows.sum::<usize>() <= MOST_ROWS { filled } else { marks }
}

fn corner(place: Place) -> Place {
    place.map(|it| it / SIDE * SIDE)
}

/// From the `seed` to each column that is within reach, by Dijkstra's method. Also returns how far the most rows allow.
fn distances(flows: &Flows, seed: usize, Scope { growth, is_cut }: Scope) -> (Vec<f64>, f64) {
    let reach = REACH + FURTHER * f64::from(growth);
    let longest = growth.checked_sub(1).map_or(f64::INFINITY, |more| LONGEST_STEP * 0.5_f64.powf(more.into()));
    let shortest = if is_cut { reach / RADIUS } else { 0.0 };
    let (columns, mut rows) = (&flows.excerpt.columns, 0);
    let (mut distances, mut queue) = (vec![f64::INFINITY; columns.len()], BinaryHeap::from([(!0_u64, seed)]));
    while let Some((key, column)) = queue.pop() {
        let distance = f64::from_bits(!key);
        if rows > MOST_ROWS {
            return (distances, distance);
        } else if distances[column].is_finite() {
            continue;
        }
        (distances[column], rows) = (distance, rows + columns[column].rows().len());
        if !flows.excerpt.free_columns.contains(&column) {
            continue;
        }
        let decay = decay(flows, column);
        for (side, other) in columns[column].beside.into_iter().enumerate().filter(|it| it.1 != NOBODY) {
            let of_layers = columns[column].rows().map(|i| pulls(flows, i, side));
            let [one, another] = of_layers.fold([0.0; 2], |sums, it| [sums[0] + it[0], sums[1] + it[1]]);
            let further = distance + (decay + (one / another).ln().abs()).min(longest).max(shortest);
            if further <= reach && distances[other as usize].is_infinite() {
                queue.push((!further.to_bits(), other as usize));
            }
        }
    }
    (distances, reach)
}

fn pulls(flows: &Flows, i: usize, side: usize) -> [f64; 2] {
    let [north, west, ..] = flows.excerpt.beside[i].map(|it| it as usize);
    let (first, axis) = [(north, 1), (west, 0), (i, 0), (i, 1)][side];
    flows.faces[axis].pulls.each_ref().map(|it| it[first])
}

/// The width of a column over the leakage factor of its most conductive layer.
fn decay(flows: &Flows, column: usize) -> f64 {
    let rows = flows.excerpt.columns[column].rows();
    let sideways = |i: usize| flows.sideways_slope(i) - flows.grounds[i];
    let Some(main) = rows.clone().max_by(|&a, &b| sideways(a).total_cmp(&sideways(b))) else { return 0.0 };
    let in_series = |held: f64, link: f64| held * link / (held + link + f64::MIN_POSITIVE);
    let above = (rows.start..main).fold(0.0, |held, i| in_series(held + flows.grounds[i], flows.below(i)));
    let below = (main + 1..rows.end).rfold(0.0, |held, i| in_series(held + flows.grounds[i], flows.below(i - 1)));
    (4.0 * (above + flows.grounds[main] + below) / sideways(main)).sqrt()
}
