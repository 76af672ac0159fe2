//! A body of water that one block solves for all. Its *core* is the part that hardly feels the rim, and that the others are given.

use freewheel_numerics::grid::Place;

use super::{
    super::{
        System,
        excerpt::Excerpt,
        leap::{Course, Patience},
        newton::{Newton, Stall},
    },
    letters::Heads,
    search::Scope,
    stacks::Stack,
};

/// Each sweep leaves this part of the imbalance.
const REDUCTION: f64 = 0.01;
/// One sweep in so many solves it, however little it matters to the block's residual.
const MOST_IDLE: u32 = 4;
/// It is at the floor if a leap misses its aim, and leaves no more than so many times what rounding would.
const ROUNDINGS: f64 = 30.0;

pub(super) struct Body {
    pub seed: Place,
    pub scope: Scope,
    /// In the spells of the watch.
    pub age: u32,
    /// For how many sweeps it has been left as it was.
    idle: u32,
    pub patience: Patience,
    /// That of a leap which the last sweep could not finish.
    course: Option<Course>,
    excerpt: Excerpt,
    /// For each of its columns but nobody's, and for each free one.
    places: Vec<Place>,
    is_core: Vec<bool>,
    /// For each row. Only those in the frame have slots there.
    heads: Vec<f64>,
    slots: Vec<u32>,
}

impl Body {
    pub fn new(seed: Place, scope: Scope, [free, rim]: [&[&Stack]; 2], is_core: Vec<bool>, is_upstream: bool) -> Self {
        let mut excerpt = Excerpt::default();
        excerpt.is_upstream = is_upstream;
        let heads = Stack::join(free, rim, &mut excerpt);
        let places = free.iter().chain(rim).map(|stack| stack.place).collect();
        Self {
            seed,
            scope,
            age: 0,
            idle: 0,
            patience: Patience::default(),
            course: None,
            excerpt,
            places,
            is_core,
            slots: vec![u32::MAX; heads.len()],
            heads,
        }
    }

    pub fn find_slots(&mut self, system: &System) {
        for (&place, column) in self.places.iter().zip(&self.excerpt.columns[1..]) {
            self.slots[column.rows()].iter_mut().zip(system.slots_at(place)).for_each(|(slot, it)| *slot = it as u32);
        }
    }

    pub fn rows(&self) -> usize {
        self.heads.len()
    }

    pub fn has_in_core(&self, place: Place) -> bool {
        self.places[..self.is_core.len()].binary_search(&place).is_ok_and(|k| self.is_core[k])
    }

    pub fn rim(&self) -> &[Place] {
        &self.places[self.is_core.len()..]
    }

    /// Each column's place and heads.
    pub fn core(&self) -> impl Iterator<Item = (Place, &[f64])> {
        let columns = self.places.iter().zip(&self.excerpt.columns[1..]).zip(&self.is_core).filter(|it| *it.1);
        columns.map(|((&place, column), _)| (place, &self.heads[column.rows()]))
    }

    pub fn take_rim(&mut self, rim: &Heads) {
        for (place, heads) in rim.iter() {
            let Ok(k) = self.rim().binary_search(&place) else { continue };
            let rows = self.excerpt.columns[1 + self.is_core.len() + k].rows();
            self.heads[rows].iter_mut().zip(heads).for_each(|(head, new)| *head = *new);
        }
    }

    /// Starts from the frame's heads in `x`, or from its own last ones if they are better. A `negligible` imbalance is left, but for a while only.
    ///
    /// Returns whether it is still worth keeping. At the floor, the rounding of its stiff rows hides what only the cycle can mend in its faint ones.
    pub fn solve(
        &mut self,
        newton: &mut Newton,
        x: &mut [f64],
        span: f64,
        negligible: f64,
        budget: &mut usize,
    ) -> bool {
        let of_frame = |(&head, &slot): (&f64, &u32)| x.get(slot as usize).copied().unwrap_or(head);
        let (mut newer, free) =
            (Vec::from_iter(self.heads.iter().zip(&self.slots).map(of_frame)), self.excerpt.free_rows.clone());
        self.heads[free.end..].copy_from_slice(&newer[free.end..]);
        std::mem::swap(&mut newton.flows.excerpt, &mut self.excerpt);
        let mut evaluate = |heads: &[f64]| {
            newton.flows.read(heads);
            newton.flows.evaluate()
        };
        let (of_newer, mut imbalance) = (evaluate(&newer), evaluate(&self.heads));
        if of_newer < imbalance {
            std::mem::swap(&mut self.heads, &mut newer);
            imbalance = evaluate(&self.heads);
        }
        self.idle = if imbalance <= negligible { (self.idle + 1) % MOST_IDLE } else { 0 };
        let negligible = if self.idle > 0 { negligible } else { 0.0 };
        let stall = Stall { imbalance, enough: negligible.max(REDUCTION * imbalance) };
        let mut course = self.course.take().unwrap_or(Course::new(span));
        // However much the others have spent, it gets on by a step.
        *budget = free.len().max(*budget);
        let left = newton.follow(&mut course, stall, &mut self.heads, span, self.patience, budget);
        match course.is_unfinished() {
            true => self.course = Some(course),
            false => self.patience.learn(stall, left),
        }
        let is_at_the_floor = self.idle == 0 && left > stall.enough && {
            newton.flows.read(&self.heads);
            newton.flows.evaluate() <= ROUNDINGS * newton.linear.take(&newton.flows, span)
        };
        newton.flows.sunk.clear();
        std::mem::swap(&mut newton.flows.excerpt, &mut self.excerpt);
        for i in free {
            x.get_mut(self.slots[i] as usize).into_iter().for_each(|head| *head = self.heads[i]);
        }
        !is_at_the_floor
    }
}
