//! The built-in nonlinear kinds in rational arithmetic, written from `docs/nonlinear.md` and sharing no code with them.

use dashu_ratio::RBig;

use crate::rational::exactly;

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
        let [own_least, least] = [self.terms[3] == 1.0, a >= 0.0 && b == 1.0].map(|it| if it { 1e-14 } else { 1e-6 });
        match tag {
            0.0 => RBig::ZERO,
            1.0 if c.is_infinite() => exactly(a) * (head - exactly(b)),
            1.0 => exactly(a) * (exactly(c).max(head.clone()) - exactly(b)),
            2.0 => {
                let (here, there) = (wet(head, bottom, thickness, own_least), wet(&beyond(), c, d, least));
                (head - beyond()) / (exactly(e) / &here + exactly(f) / &there + exactly(2.0 * g) / (here + there))
            }
            3.0 => {
                let (upper, lower) = if d == 0.0 { (beyond(), head.clone()) } else { (head.clone(), beyond()) };
                let fall = &upper - exactly(f);
                let drop = match g {
                    1.0 if lower >= exactly(e) => upper.max(exactly(e)) - lower,
                    _ if lower >= exactly(e) => upper - lower,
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
                exactly(e) * wet(head, bottom, thickness, own_least) / exactly(thickness) * (head - beyond())
            }
            6.0 => exactly(e) * wet(&beyond(), c, d, least) / exactly(d) * (head - beyond()),
            8.0 => exactly(a) * (head - exactly(b)).min(RBig::ZERO),
            _ => exactly(a) * (RBig::ONE - (exactly(b) - head) / exactly(c)).clamp(RBig::ZERO, RBig::ONE),
        }
    }
}

fn wet(head: &RBig, bottom: f64, thickness: f64, least_part: f64) -> RBig {
    let full = exactly(thickness);
    if bottom.is_infinite() { full } else { (head - exactly(bottom)).clamp(&full * exactly(least_part), full) }
}

fn sum(terms: impl Iterator<Item = RBig>) -> RBig {
    terms.fold(RBig::ZERO, |sum, term| sum + term)
}
