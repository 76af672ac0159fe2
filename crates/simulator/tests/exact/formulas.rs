//! The built-in nonlinear kinds in rational arithmetic, written from `docs/nonlinear.md` and sharing no code with them.

use dashu_ratio::RBig;

use crate::rational::exactly;

const SEALED: f64 = 1e-14;

/// One equation, with the unknown of each of its entries.
pub struct Equation<'a> {
    pub terms: &'a [f64],
    pub entries: Vec<&'a RBig>,
    pub x: Vec<&'a RBig>,
    pub own: usize,
}

impl Equation<'_> {
    pub fn value(&self, kind: &str) -> RBig {
        match kind {
            _ if self.terms.is_empty() => sum(self.entries.iter().zip(&self.x).map(|(&entry, &x)| entry * x)),
            "decision" => self.x[self.own] - self.best_worth(),
            _ => self.outflow(),
        }
    }

    /// What a cell loses, other than to the cells of other unknowns.
    pub fn outer_loss(&self) -> RBig {
        if self.terms.is_empty() {
            return sum(self.entries.iter().map(|&entry| entry * self.x[self.own]));
        }
        let is_outer = |term: &&[f64; 8]| !matches!(term[0], 2.0 | 3.0 | 6.0) || term[1] < 0.0;
        sum(self.terms.as_chunks().0.iter().filter(is_outer).map(|term| self.loss(term)))
    }

    fn best_worth(&self) -> RBig {
        let (mut actions, mut worths) = (&self.terms[1..], Vec::new());
        while let [reward, count, rest @ ..] = actions {
            let outcomes;
            (outcomes, actions) = rest.split_at(2 * *count as usize);
            let expected = sum(outcomes.chunks(2).map(|outcome| exactly(outcome[1]) * self.x[outcome[0] as usize]));
            worths.push(exactly(*reward) + exactly(self.terms[0]) * expected);
        }
        worths.into_iter().max().expect("a state has an action")
    }

    fn outflow(&self) -> RBig {
        let terms = self.terms.as_chunks().0;
        let is_named = |entry| terms.iter().any(|term| matches!(term[0], 2.0 | 3.0 | 6.0) && term[1] == entry as f64);
        let unnamed = (0..self.x.len()).filter(|&entry| !is_named(entry));
        let plain = unnamed.map(|entry| self.entries[entry] * (self.x[entry] - self.x[self.own]));
        sum(terms.iter().map(|term| self.loss(term)).chain(plain))
    }

    fn loss(&self, &[tag, a, b, c, d, e, f, g]: &[f64; 8]) -> RBig {
        let (head, bottom, thickness) = (self.x[self.own], self.terms[1], self.terms[2]);
        let beyond = || if a < 0.0 { exactly(b) } else { self.x[a as usize].clone() };
        match tag {
            0.0 => RBig::ZERO,
            1.0 if c.is_infinite() => exactly(a) * (head - exactly(b)),
            1.0 => exactly(a) * (exactly(c).max(head.clone()) - exactly(b)),
            2.0 if *head > beyond() => downhill((head, bottom, thickness), (&beyond(), c, d), [e, f, g]),
            2.0 => -downhill((&beyond(), c, d), (head, bottom, thickness), [f, e, g]),
            3.0 => {
                let (upper, lower) = if d == 0.0 { (beyond(), head.clone()) } else { (head.clone(), beyond()) };
                let fall = &upper - exactly(f);
                let drop = match g {
                    1.0 if lower >= exactly(f) => upper.max(exactly(f)) - lower,
                    _ if lower >= exactly(f) => upper - lower,
                    1.0 => fall.max(RBig::ZERO),
                    _ if g == 0.0 || fall >= RBig::ZERO => fall,
                    _ => {
                        let height = lower - exactly(e) + exactly(-g);
                        fall * (height / (exactly(-g) * exactly(1e-3))).clamp(RBig::ZERO, RBig::ONE)
                    }
                };
                exactly(if d == 0.0 { -c } else { c }) * drop
            }
            4.0 => {
                let wet = wet(head, a, b, 0.0);
                let pressure = head - exactly(a) - &wet / exactly(2.0);
                exactly(c) * &wet / exactly(b) * pressure + exactly(d) * wet - exactly(e)
            }
            5.0 => {
                exactly(a) * (wet(head, bottom, thickness, 0.0) / (exactly(thickness) * exactly(1e-3))).min(RBig::ONE)
            }
            6.0 if *head > beyond() => {
                exactly(e) * wet(head, bottom, thickness, SEALED) / exactly(thickness) * (head - beyond())
            }
            6.0 => exactly(e) * wet(&beyond(), c, d, SEALED) / exactly(d) * (head - beyond()),
            8.0 => exactly(a) * (head - exactly(b)).min(RBig::ZERO),
            _ => exactly(a) * (RBig::ONE - (exactly(b) - head) / exactly(c)).clamp(RBig::ZERO, RBig::ONE),
        }
    }
}

/// A cell's head, bottom and thickness.
type Cell<'a> = (&'a RBig, f64, f64);

/// The capped flow. Its peak is irrational, but is flat: with its place good to 100 bits, its height is good to 200.
fn downhill((high, floor, full): Cell, (low, bottom, thickness): Cell, resistances: [f64; 3]) -> RBig {
    let (above, depth) = (wet(high, floor, full, SEALED), wet(low, bottom, thickness, SEALED));
    let [near, far, wall] = [resistances[0], resistances[1], 2.0 * resistances[2]].map(exactly);
    let resistance = |t: &RBig| &near / &above + &far / t + &wall / (&above + t);
    let standard = (high - low) / resistance(&depth);
    if depth == exactly(thickness) {
        return standard;
    }
    let height = high - exactly(bottom);
    // It has the sign of the flow's derivative.
    let rise = |t: &RBig| (&height - t) * (&far / t.sqr() + &wall / (&above + t).sqr()) - resistance(t);
    if rise(&depth) <= RBig::ZERO {
        return standard;
    }
    let (mut least, mut most) = (depth.to_f64().value().next_down(), thickness);
    let peak = if rise(&exactly(most)) >= RBig::ZERO {
        exactly(most)
    } else {
        while least.next_up() < most {
            let middle = f64::from_bits(least.to_bits().midpoint(most.to_bits()));
            *if rise(&exactly(middle)) > RBig::ZERO { &mut least } else { &mut most } = middle;
        }
        let (least, most) = (exactly(least), exactly(most));
        let part = rise(&least) / (rise(&least) - rise(&most));
        ((most - &least) * exactly(part.to_f64().value()) + least).max(depth)
    };
    standard.max((&height - &peak) / resistance(&peak))
}

fn wet(head: &RBig, bottom: f64, thickness: f64, least_part: f64) -> RBig {
    let full = exactly(thickness);
    if bottom.is_infinite() { full } else { (head - exactly(bottom)).clamp(&full * exactly(least_part), full) }
}

fn sum(terms: impl Iterator<Item = RBig>) -> RBig {
    terms.fold(RBig::ZERO, |sum, term| sum + term)
}
