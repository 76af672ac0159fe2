//! Tiny nonlinear systems: decision processes, and aquifers with every kind of term.

use freewheel_model::{
    System,
    groundwater::Formulation,
    kind::{
        Terms,
        decision::{Decision, write_action},
        groundwater::{Beyond, Extent, Fall, Groundwater, Term, Upper},
    },
};
use freewheel_simulator::Dice;

use crate::specimens::{Kind, Specimen};

impl Specimen {
    pub fn draw_nonlinear(rows: usize, is_tame: bool, dice: &mut Dice) -> Self {
        let kind = dice.pick(&[Kind::Decision, Kind::Switches, Kind::WaterTable]);
        let (density, mut links) = (dice.pick(&[0.0, 0.15, 0.3]), Vec::new());
        for (i, j) in (0..rows).flat_map(|i| (0..i).map(move |j| (i, j))) {
            links.extend((j + 1 == i || dice.chance(density)).then_some((i, j)));
        }
        let units = if is_tame || dice.chance(0.6) { 1.0 } else { dice.scale(1e-140, 1e140) };
        let (system, level, size, rhs_size) = match kind {
            Kind::Decision => process(rows, &links, units, is_tame, dice),
            _ => Aquifer::draw(kind, rows, units, is_tame, dice).system(&links, dice),
        };
        Self { kind, system, level, sizes: vec![size; rows], rhs_size, is_tame }
    }
}

/// With the level of its unknowns, how far they lie from that, and the size of a residual.
type Drawn = (System, f64, f64, f64);

fn process(rows: usize, links: &[(usize, usize)], units: f64, is_tame: bool, dice: &mut Dice) -> Drawn {
    let both_ways = links.iter().flat_map(|&(i, j)| [(i as u32, j as u32, -0.01), (j as u32, i as u32, -0.01)]);
    let entries = Vec::from_iter(both_ways.chain((0..rows as u32).map(|i| (i, i, 1.0))));
    let graph = System::from_triplets(&entries, vec![0.0; rows]).expect("it is well formed");
    let impatience = if is_tame || dice.chance(0.5) { dice.scale(0.05, 1.0) } else { dice.scale(1e-14, 0.05) };
    let (spread, least) = (if is_tame { 1.0 } else { dice.pick(&[1.0, 1e6]) }, dice.pick(&[-1.0, 0.99]));
    let terms = Terms::tabulate(&Decision, rows, |state, terms| {
        terms.push(1.0 - impatience);
        for _ in 0..dice.count(1..=3) {
            let weights = Vec::from_iter((0..dice.count(1..=3)).map(|_| dice.scale(0.1 / spread, 1.0)));
            let (total, last) = (weights.iter().sum::<f64>(), graph.row(state as u64).count() - 1);
            let reward = units * dice.scale(1.0 / spread, 1.0) * dice.between(least, 1.0);
            write_action(reward, weights.iter().map(|weight| (dice.count(0..=last), weight / total)), terms);
        }
    });
    (graph.with_terms(terms).expect("it is well formed"), 0.0, units / impatience, units)
}

/// Its stages lie within a metre of its level.
struct Aquifer {
    is_tame: bool,
    level: f64,
    /// The usual conductance, and the factor by which one may differ from it.
    units: f64,
    spread: f64,
    extents: Vec<Extent>,
    /// Each cell's terms. A face or a fall names the cell beyond it, until the rows are known.
    terms: Vec<Vec<Term>>,
    entries: Vec<(u32, u32, f64)>,
}

impl Aquifer {
    fn draw(kind: Kind, rows: usize, units: f64, is_tame: bool, dice: &mut Dice) -> Self {
        let level = dice.pick(&[0.0, 20.0, if is_tame { 0.0 } else { 4000.0 }]);
        let depth = if is_tame { 20.0 } else { dice.pick(&[20.0, 20.0, 3.0, 0.5]) };
        let extent = |_| {
            let bottom = if kind == Kind::Switches || dice.chance(0.2) {
                f64::NEG_INFINITY
            } else {
                level - depth * dice.scale(0.5, 2.0)
            };
            Extent { bottom, thickness: depth * dice.scale(0.7, 3.0) }
        };
        let extents = Vec::from_iter((0..rows).map(extent));
        let spread = if is_tame { 3.0 } else { dice.pick(&[3.0, 3.0, 1e2, 1e5]) };
        Self { is_tame, level, units, spread, extents, terms: vec![Vec::new(); rows], entries: Vec::new() }
    }

    fn system(mut self, links: &[(usize, usize)], dice: &mut Dice) -> Drawn {
        let is_perched = !self.is_tame && dice.chance(0.2);
        let formulation =
            if is_perched { Formulation::Perched } else { dice.pick(&[Formulation::Standard, Formulation::Newton]) };
        links.iter().for_each(|&(i, j)| self.join(i, j, formulation, dice));
        // Without general heads, nothing holds the level once every switch is off.
        let anchored = if self.is_tame { 0.5 } else { dice.pick(&[0.0, 0.0, 0.3]) };
        let (switched, stored) = (dice.pick(&[0.1, 0.6]), dice.pick(&[0.0, 0.0, 1.0]));
        (0..self.extents.len()).for_each(|cell| self.furnish(cell, [anchored, switched, stored], dice));

        // With hardly any flow, the heads lie right at a switch.
        let flow = self.units * if self.is_tame { 0.3 } else { dice.pick(&[0.3, 0.3, 0.01, 1e-12, 0.0]) };
        let least = dice.pick(&[-0.5, 0.5]);
        let rhs = self.extents.iter().map(|_| flow * dice.between(least, 1.0)).collect();
        let graph = System::from_triplets(&self.entries, rhs).expect("it is well formed");
        let terms = Terms::tabulate(&Groundwater, self.extents.len(), |cell, numbers| {
            let entry = |other| graph.row(cell as u64).position(|(column, _)| column == other as u64).expect("linked");
            let extent = (!self.terms[cell].is_empty()).then_some(Term::Cell(self.extents[cell]));
            for mut term in extent.into_iter().chain(self.terms[cell].iter().copied()) {
                if let Term::Face { beyond: Beyond::Entry(other), .. }
                | Term::Upstream { beyond: Beyond::Entry(other), .. }
                | Term::Fall { beyond: Beyond::Entry(other), .. } = &mut term
                {
                    *other = entry(*other);
                }
                term.write(numbers);
            }
        });
        (graph.with_terms(terms).expect("it is well formed"), self.level, 1.0, self.units)
    }

    fn conductance(&self, dice: &mut Dice) -> f64 {
        self.units * dice.scale(1.0 / self.spread, self.spread)
    }

    fn join(&mut self, upper: usize, lower: usize, formulation: Formulation, dice: &mut Dice) {
        let (conductance, extents) = (self.conductance(dice), [self.extents[upper], self.extents[lower]]);
        let (share, wall) = (dice.between(0.1, 0.9), dice.pick(&[0.0, 0.0, 1.0]) * extents[0].thickness / conductance);
        let halves = [share * extents[0].thickness / conductance, (1.0 - share) * extents[1].thickness / conductance];
        let (falls, top) =
            (formulation == Formulation::Perched && dice.chance(0.3), self.level + dice.between(-1.0, 1.0));
        let (lip, dries) = (top + dice.pick(&[0.0, 0.0, 0.1]), extents[0].bottom.is_finite());
        let above = if dries { Upper::Convertible } else { Upper::Confined { thickness_below: extents[1].thickness } };
        let fall = Fall { conductance, top, lip, upper: above };
        for (side, here, there) in [(0, upper, lower), (1, lower, upper)] {
            self.entries.extend([(here as u32, there as u32, -conductance), (here as u32, here as u32, conductance)]);
            let (beyond, extent, near, far) = (Beyond::Entry(there), extents[1 - side], halves[side], halves[1 - side]);
            if falls {
                self.terms[here].push(Term::Fall { beyond, is_upper: side == 0, fall });
            } else if extents.iter().any(|extent| extent.bottom.is_finite()) {
                self.terms[here].push(match formulation {
                    Formulation::Newton => Term::Upstream { beyond, extent, conductance },
                    _ => Term::Face { beyond, extent, near, far, wall },
                });
            }
        }
    }

    /// The first cell always has a boundary.
    fn furnish(&mut self, cell: usize, [anchored, switched, stored]: [f64; 3], dice: &mut Dice) {
        let is_first = cell == 0;
        let has_head = dice.chance(anchored) || is_first && self.is_tame;
        let bed = (dice.chance(switched) || is_first).then(|| dice.pick(&[0.0, 0.5]));
        for depth in has_head.then_some(f64::INFINITY).into_iter().chain(bed) {
            let (conductance, stage) = (self.conductance(dice), self.level + dice.between(-1.0, 1.0));
            self.terms[cell].push(Term::Boundary { conductance, stage, floor: stage - depth, label: 0.0 });
            self.entries.push((cell as u32, cell as u32, conductance));
        }
        if dice.chance(0.1) {
            let (rate, surface) = (self.units * dice.scale(0.01, 0.3), self.level + dice.between(-1.0, 1.0));
            self.terms[cell].push(Term::Evapotranspiration { rate, surface, depth: dice.scale(0.3, 3.0) });
        }
        let extent = self.extents[cell];
        if !self.is_tame && self.extents.len().is_multiple_of(2) && extent.bottom.is_finite() && !has_head {
            self.terms[cell].push(Term::Support { conductance: 1e-6 * self.units, level: extent.bottom });
        }
        if extent.bottom.is_finite() && dice.chance(stored) {
            let pores = self.conductance(dice);
            let past = pores * (self.level - extent.bottom).min(extent.thickness);
            self.terms[cell].push(Term::Store { extent, elastic: pores / 100.0, pores, past });
            self.entries.push((cell as u32, cell as u32, pores));
        }
        if extent.bottom.is_finite() && dice.chance(0.1) {
            let rate = self.units * dice.scale(0.01, if self.is_tame { 0.3 } else { 10.0 });
            self.terms[cell].push(Term::Well { rate });
        }
    }
}
