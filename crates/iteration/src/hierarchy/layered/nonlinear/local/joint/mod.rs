//! Joint solves: one owner for a body of water that lies across a border and does not come to rest.
//!
//! The tier above knows a border by points and weights that were chosen with every cell wet. A pond between dry knobs may have no point,
//! or be given those of another pond. Then the tier's moves are useless there, or do harm, and the rings alone hardly move a pond at all.
//!
//! So a block that [watches](watch) its border stall [searches](search) for the whole [body], and asks its neighbours for their
//! columns of it. From then on it solves them all at every sweep. The others take its heads, and none of them follows the tier above
//! there. They send it the heads on the body's rim. journal/joint-solves.md has the measurements.

mod body;
mod letters;
mod search;
mod stacks;
mod watch;

use std::collections::{BTreeMap, BTreeSet};

use body::Body;
use bytes::Bytes;
use freewheel_numerics::grid::{Frame, Place, Shape};
use letters::{Columns, Heads};
use search::{Found, Scope, Search, places_in};
use stacks::Stack;
use watch::Watch;

use super::{System, in_room, leap};
use crate::{
    Channel, Payload,
    channels::{COLUMNS, CORE, RIM, RIM_WANTED, SQUARES_WANTED},
    hierarchy::Letter,
};

/// A body grows if it is so many spells old and has not cured the stall.
const LEAST_AGE: u32 = 2;
/// No other search begins for so many where one has found nothing.
const PAUSE: u32 = 3;
/// Two seeds within so many columns are taken for one place.
const NEAR: u32 = 32;
/// A body is not solved further than to this part of the block's residual.
const NEGLIGIBLE: f64 = 0.1;
/// A spell begins no more searches than this.
const MOST_SEARCHES: usize = 4;
/// A block's bodies have no more rows than this together. The oldest go first.
const MOST_ROWS: usize = 1 << 17;
/// An owner sends its heads with every ring. After so many rings without, it has let go, or has been replaced.
const MOST_SILENCE: u32 = 8;

#[derive(Clone)]
pub(in crate::hierarchy::layered) struct Neighbour {
    pub shape: Shape,
    /// Where both take a body on, the senior keeps it.
    pub is_senior: bool,
}

/// What passes between the block and one neighbour.
#[derive(Default)]
struct Side {
    /// What the neighbour wants.
    squares: Vec<Place>,
    rim: Vec<Place>,
    /// The heads of its bodies' cores until they are taken, and their slots in order.
    core: Option<Heads>,
    held: Vec<usize>,
    /// A checksum of its last ring, and how many have differed since those heads came.
    ring: u64,
    silence: u32,
    /// What it has been asked for, and whether it has been sent a core.
    asked_squares: Vec<Place>,
    asked_rim: Vec<Place>,
    has_core: bool,
}

#[derive(Default)]
pub(in crate::hierarchy::layered) struct Joints {
    neighbours: Vec<Neighbour>,
    sides: Vec<Side>,
    /// Absent until the block has local solves.
    watch: Option<Watch>,
    stalled: Vec<Place>,
    searches: Vec<Search>,
    bodies: Vec<Body>,
    /// The columns that the last search to find nothing had reached, in order, and for how many spells more no other begins there.
    too_wide: (Vec<Place>, u32),
    /// The seeds of all such searches.
    left_above: Vec<Place>,
    /// The slots of all cores, its own and others', in order.
    held: Vec<usize>,
    held_points: Vec<usize>,
    /// The norm of what the block's last sweep left.
    residual: f64,
    /// About what the squared residual gains by the owner's heads being a sweep ahead of the others'.
    pub discord: f64,
}

impl Joints {
    pub fn new(neighbours: Vec<Neighbour>) -> Self {
        Self { sides: neighbours.iter().map(|_| Side::default()).collect(), neighbours, ..Self::default() }
    }

    pub fn begin(&mut self) {
        *self = Self::new(std::mem::take(&mut self.neighbours));
    }

    pub fn has_any(&self) -> bool {
        !self.bodies.is_empty() || self.sides.iter().any(|side| side.core.is_some() || !side.held.is_empty())
    }

    pub fn held(&self) -> &[usize] {
        &self.held
    }

    /// Whether a slot of the frame is in a core.
    pub fn holds(&self, slot: u32) -> bool {
        self.held.binary_search(&(slot as usize)).is_ok()
    }

    /// The coarse points in cores.
    pub fn held_points(&self) -> impl Iterator<Item = usize> {
        self.held_points.iter().copied()
    }

    pub fn awaits_round_trip(&self) -> bool {
        self.watch.as_ref().is_some_and(Watch::awaits_round_trip)
    }

    pub fn note_round_trip(&mut self) {
        self.watch.iter_mut().for_each(Watch::note_round_trip);
    }

    pub fn note_ring(&mut self, neighbour: usize, detail: &[f64]) {
        let Some(side) = self.sides.get_mut(neighbour).filter(|side| !side.held.is_empty()) else { return };
        let sum = detail.iter().fold(0, |sum: u64, it| sum.wrapping_add(it.to_bits()));
        side.silence += u32::from(std::mem::replace(&mut side.ring, sum) != sum);
    }

    pub fn read(&mut self, Letter { neighbour, channel, bytes }: &Letter) -> Option<()> {
        let heads = || postcard::from_bytes(bytes).ok().filter(Heads::is_finite);
        let side = self.sides.get_mut(*neighbour)?;
        match *channel {
            SQUARES_WANTED => side.squares = postcard::from_bytes(bytes).ok()?,
            RIM_WANTED => side.rim = postcard::from_bytes(bytes).ok()?,
            CORE => (side.core, side.silence) = (Some(heads()?), 0),
            RIM => heads().into_iter().for_each(|rim| self.bodies.iter_mut().for_each(|body| body.take_rim(&rim))),
            COLUMNS => {
                let Columns { squares, stacks } = postcard::from_bytes(bytes).ok()?;
                self.searches.iter_mut().for_each(|search| search.receive(*neighbour, &squares, &stacks));
            }
            _ => return None,
        }
        Some(())
    }

    /// After the cycle, whose moves in the cores are undone. The heads `before` it are given the others' cores too, so that no local
    /// solve goes back behind those.
    pub fn take_cores(&mut self, system: &System, x: &mut [f64], before: &mut [f64]) {
        self.held.iter().for_each(|&slot| x[slot] = before[slot]);
        self.watch.iter_mut().for_each(|watch| watch.note_cycle(x));
        for side in &mut self.sides {
            if side.core.is_some() || side.silence > MOST_SILENCE {
                side.held.clear();
            }
            for (place, heads) in side.core.take().iter().flat_map(Heads::iter) {
                for (slot, &head) in system.slots_at(place).zip(heads) {
                    (x[slot], before[slot]) = (head, head);
                    side.held.push(slot);
                }
            }
            side.held.sort_unstable();
        }
        let bodies = std::mem::take(&mut self.bodies);
        self.bodies = bodies.into_iter().filter(|body| !self.is_a_seniors(system, body.seed)).collect();
    }

    /// About the squared residual that is left on the border until the cores that have come are taken. No ring need show that.
    /// It is not known before the border is watched.
    pub fn disturbance(&self, system: &System, x: &[f64]) -> Option<f64> {
        let columns = self.sides.iter().flat_map(|side| &side.core).flat_map(Heads::iter);
        let mut heads =
            Vec::from_iter(columns.flat_map(|(place, heads)| system.slots_at(place).zip(heads.iter().copied())));
        if heads.is_empty() {
            return Some(0.0);
        }
        heads.sort_unstable_by_key(|it| it.0);
        Some(self.watch.as_ref()?.squared_stirs(x, &heads))
    }

    fn is_a_seniors(&self, system: &System, place: Place) -> bool {
        let seniors = || self.sides.iter().zip(&self.neighbours).filter(|it| it.1.is_senior);
        system.slots_at(place).any(|slot| seniors().any(|(side, _)| side.held.binary_search(&slot).is_ok()))
    }

    /// `span` is about how far the heads differ across the frame.
    pub fn solve(&mut self, system: &System, frame: &mut Frame, span: f64) {
        let x = frame.x_mut();
        let (negligible, mut budget) = (NEGLIGIBLE * self.residual, leap::BUDGET);
        let mut bodies = Vec::from_iter(std::mem::take(&mut self.bodies).into_iter().enumerate());
        // Those that are stuck get what the others leave.
        bodies.sort_by_key(|it| it.1.patience);
        bodies.retain_mut(|(_, body)| in_room(|newton| body.solve(newton, x, span, negligible, &mut budget)));
        bodies.sort_by_key(|it| it.0);
        self.bodies = bodies.into_iter().map(|it| it.1).collect();
        let own = self.bodies.iter().flat_map(Body::core).flat_map(|(place, _)| system.slots_at(place));
        let mut held = Vec::from_iter(own.chain(self.sides.iter().flat_map(|side| &side.held).copied()));
        held.sort_unstable();
        if std::mem::replace(&mut self.held, held) == self.held {
            return;
        }
        let points = frame.coarse_points();
        self.held_points = (0..points.len()).filter(|&point| self.holds(points[point])).collect();
    }

    /// Of one with local solves.
    pub fn note_sweep(&mut self, system: &System, x: &[f64], residual_squared: f64, is_on_hard_ground: bool) {
        if self.neighbours.is_empty() || system.tile.tables.is_empty() {
            return;
        }
        let Some(watch) = &mut self.watch else {
            let new = in_room(|room| Watch::new(system, &self.neighbours, x, &mut room.flows.excerpt));
            return self.watch = Some(new);
        };
        self.residual = residual_squared.sqrt();
        self.discord = watch.note_sweep(x, residual_squared, |slot| self.held.binary_search(&slot).is_ok());
        if let Some(stalled) = watch.judge(is_on_hard_ground) {
            self.too_wide.1 = self.too_wide.1.saturating_sub(1);
            self.stalled = stalled;
            self.bodies.iter_mut().for_each(|body| body.age += 1);
        }
    }

    /// Goes on with any searches, and returns what the neighbours must now be told.
    pub fn write(&mut self, system: &System, x: &[f64], has_swept: bool) -> Vec<Letter> {
        for search in std::mem::take(&mut self.searches) {
            self.advance(search, system, x);
        }
        let mut begun = 0;
        for seed in std::mem::take(&mut self.stalled) {
            let mut reached =
                self.searches.iter().map(|it| &it.reached).chain((self.too_wide.1 > 0).then_some(&self.too_wide.0));
            let is_sought = reached.any(|places| places.binary_search(&seed).is_ok());
            let former = self.bodies.iter().find(|body| body.has_in_core(seed));
            let is_new = former.is_some_and(|body| body.age < LEAST_AGE);
            if begun < MOST_SEARCHES && !is_sought && !is_new && !self.is_a_seniors(system, seed) {
                let is_near = |other: &Place| (0..2).all(|axis| other[axis].abs_diff(seed[axis]) <= NEAR);
                let is_cut = self.left_above.iter().any(is_near) || former.is_some_and(|body| body.scope.is_cut);
                let growth = former.map_or(0, |body| body.scope.growth + 1);
                self.advance(Search::new(seed, Scope { growth, is_cut }), system, x);
                begun += 1;
            }
        }
        let mut letters = Vec::new();
        for neighbour in 0..self.sides.len() {
            let said = self.say_to(neighbour, system, x, has_swept);
            letters.extend(said.into_iter().map(|(channel, bytes)| Letter { neighbour, channel, bytes }));
        }
        letters
    }

    fn advance(&mut self, mut search: Search, system: &System, x: &[f64]) {
        match in_room(|room| search.advance(system, x, &self.neighbours, &mut room.flows)) {
            Found::Waiting => self.searches.push(search),
            Found::Nothing => {
                self.left_above.extend((!self.left_above.contains(&search.seed)).then_some(search.seed));
                self.too_wide = (search.reached, PAUSE);
            }
            Found::Body(_) if self.is_a_seniors(system, search.seed) => {}
            Found::Body(mut body) => {
                body.find_slots(system);
                self.bodies.retain(|other| !body.has_in_core(other.seed));
                self.bodies.push(*body);
                while self.bodies.iter().skip(1).map(Body::rows).sum::<usize>() > MOST_ROWS {
                    self.bodies.remove(0);
                }
            }
        }
    }

    fn say_to(&mut self, neighbour: usize, system: &System, x: &[f64], has_swept: bool) -> Vec<(Channel, Bytes)> {
        let (side, theirs, mut said) = (&mut self.sides[neighbour], &self.neighbours[neighbour].shape, Vec::new());
        let awaited = self.searches.iter().flat_map(|search| &search.awaited).filter(|it| it.0 == Some(neighbour));
        let awaited = Vec::from_iter(BTreeSet::from_iter(awaited.map(|it| it.1)));
        if std::mem::replace(&mut side.asked_squares, awaited) != side.asked_squares {
            said.push((SQUARES_WANTED, Payload::encoded(&side.asked_squares)));
        }
        if !side.squares.is_empty() {
            let squares = std::mem::take(&mut side.squares);
            let is_lacking =
                |&it: &Place| system.shape.owns(it) && (theirs.index(it).is_none() || theirs.is_on_ring(it));
            let places = places_in(squares.iter().copied()).into_iter().filter(is_lacking);
            let stacks = in_room(|room| Stack::copy(system, x, places, &mut room.flows.excerpt));
            said.push((COLUMNS, Payload::encoded(&Columns { squares, stacks })));
        }
        let rim = self.bodies.iter().flat_map(Body::rim).copied();
        let rim = Vec::from_iter(rim.filter(|&it| theirs.owns(it) && system.shape.index(it).is_none()));
        if std::mem::replace(&mut side.asked_rim, rim) != side.asked_rim {
            said.push((RIM_WANTED, Payload::encoded(&side.asked_rim)));
        }
        if !has_swept {
            return said;
        }
        let (mut rim, mut core) = (Heads::default(), Heads::default());
        side.rim.iter().for_each(|&place| rim.push(place, system.slots_at(place).map(|slot| x[slot])));
        said.extend((!rim.is_empty()).then(|| (RIM, Payload::encoded(&rim))));
        let columns = self.bodies.iter().flat_map(Body::core).filter(|it| theirs.index(it.0).is_some());
        BTreeMap::from_iter(columns).into_iter().for_each(|(place, heads)| core.push(place, heads.iter().copied()));
        if std::mem::replace(&mut side.has_core, !core.is_empty()) || side.has_core {
            said.push((CORE, Payload::encoded(&core)));
        }
        said
    }
}
