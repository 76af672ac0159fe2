//! The linear model that a frame holds of each row with terms, and keeping that true as `x` moves.
//!
//! To *take* a row is to give the frame its true residual and its slopes. Taking them all costs more than a cycle, so a row
//! is left alone while its unknown stays within its [leeway](freewheel_model::kind::Kind::leeway), until the
//! [lag](super::lag) of them all is too large.

use std::ops::Range;

use freewheel_numerics::grid::Amendment;

use super::{
    roots::Doubts,
    sites::{Equations, Site, Sites, Slopes, Zone},
    staleness::Staleness,
};

/// A row that has left its leeway is relaxed until it stays within one, but no more than so many times.
const MOST_RELAXATIONS: u32 = 8;

pub(super) struct Tangents {
    pub sites: Sites,
    /// For each site.
    anchors: Vec<Anchor>,
    slopes: Vec<Slopes>,
    pub ground: Staleness,
    pub links: Staleness,
    doubts: Doubts,
}

/// All that a sweep reads of a row that it leaves alone.
struct Anchor {
    slot: u32,
    zone: Zone,
    /// Whether it must be taken before the next cycle.
    is_due: bool,
    /// Its unknown when it was last taken.
    x: f64,
    leeway: Range<f64>,
}

/// The rows and the frame, while the one amends the other.
struct Pass<'a, 'b> {
    sites: &'a Sites,
    equations: Equations<'a>,
    anchors: &'a mut [Anchor],
    slopes: &'a mut [Slopes],
    ground: &'a mut Staleness,
    links: &'a mut Staleness,
    frame: &'a mut Amendment<'b>,
}

impl Tangents {
    pub fn new(sites: Sites) -> Self {
        let anchor =
            |site: &Site| Anchor { slot: site.slot() as u32, zone: site.zone, is_due: true, x: 0.0, leeway: 0.0..0.0 };
        let equations = sites.equations(&[]);
        let slopes = Vec::from_iter(sites.all.iter().map(|site| equations.at_set_up(site)));
        let (ground, links) = (staleness(&sites, &slopes, Slopes::hold), staleness(&sites, &slopes, |it| it.links));
        Self {
            anchors: sites.all.iter().map(anchor).collect(),
            sites,
            slopes,
            ground,
            links,
            doubts: Doubts::default(),
        }
    }

    fn pass<'a, 'b>(&'a mut self, b: &'a [f64], frame: &'a mut Amendment<'b>) -> Pass<'a, 'b> {
        let Self { sites, anchors, slopes, ground, links, .. } = self;
        Pass { sites, equations: sites.equations(b), anchors, slopes, ground, links, frame }
    }

    /// Takes every row where it stands, with no regard to where it was.
    pub fn begin(&mut self, b: &[f64], frame: &mut Amendment) {
        self.anchors.iter_mut().for_each(|anchor| anchor.leeway = 0.0..0.0);
        self.doubts = Doubts::default();
        self.take_all(b, frame);
    }

    /// Solves each row that has left its leeway against its neighbours, and notes which rows are then due.
    pub fn follow_switches(&mut self, b: &[f64], frame: &mut Amendment) {
        let mut doubts = std::mem::take(&mut self.doubts);
        let (mut pass, mut strays) = (self.pass(b, frame), Vec::new());
        for (k, anchor) in pass.anchors.iter_mut().enumerate() {
            let has_strayed = !anchor.leeway.contains(&pass.frame.x[anchor.slot as usize]);
            // The flows across the tile's border must cancel those that the neighbour finds, so they may not lag.
            anchor.is_due = has_strayed || anchor.zone == Zone::Border;
            strays.extend((has_strayed && anchor.zone != Zone::Ring).then_some(k));
        }
        strays.iter().for_each(|&k| pass.restrain(k));
        strays.iter().for_each(|&k| pass.solve(k));
        strays.retain(|&k| pass.equations.is_in_doubt(&pass.sites.all[k], pass.frame.x));
        strays.iter().for_each(|&k| doubts.note(k));
        doubts.retry(|k| pass.rise_to_higher_root(k));
        self.doubts = doubts;
    }

    /// The norm of how far the unknowns of the rows that are not due have moved since those were taken.
    pub fn movement(&self, x: &[f64]) -> f64 {
        let lagging = self.anchors.iter().filter(|anchor| !anchor.is_due);
        lagging.map(|anchor| (x[anchor.slot as usize] - anchor.x).powi(2)).sum::<f64>().sqrt()
    }

    pub fn take_due(&mut self, b: &[f64], frame: &mut Amendment) {
        let mut pass = self.pass(b, frame);
        for k in 0..pass.anchors.len() {
            if pass.anchors[k].is_due {
                pass.take(k);
            }
        }
    }

    /// Returns the norm of the lag that it finds in the rows that were not due.
    pub fn take_all(&mut self, b: &[f64], frame: &mut Amendment) -> f64 {
        let (mut pass, mut lag_squared) = (self.pass(b, frame), 0.0);
        for k in 0..pass.anchors.len() {
            let counts = !pass.anchors[k].is_due && pass.anchors[k].zone != Zone::Ring;
            let lag = f64::from(pass.take(k));
            lag_squared += if counts { lag * lag } else { 0.0 };
        }
        lag_squared.sqrt()
    }

    /// Sets the true residual of every row with terms.
    pub fn residual(&self, b: &[f64], x: &[f64], r: &mut [f32]) {
        let mut equations = self.sites.equations(b);
        self.sites.all.iter().for_each(|site| r[site.slot()] = equations.linearise(site, x).0);
    }

    /// The coarser levels now follow the present ground, and perhaps the links too.
    pub fn handle_revision(&mut self, follows_links: bool) {
        self.ground = staleness(&self.sites, &self.slopes, Slopes::hold);
        if follows_links {
            self.links = staleness(&self.sites, &self.slopes, |slopes| slopes.links);
        }
    }
}

fn staleness(sites: &Sites, slopes: &[Slopes], conductance: impl Fn(Slopes) -> f32) -> Staleness {
    Staleness::new(
        sites.squares,
        sites.all.iter().zip(slopes).map(|(site, &slopes)| (site.square, conductance(slopes))),
    )
}

impl Pass<'_, '_> {
    /// Returns the change in the row's residual.
    #[inline(always)]
    fn take(&mut self, k: usize) -> f32 {
        let (site, anchor) = (&self.sites.all[k], &mut self.anchors[k]);
        let ((residual, new), lagging) =
            (self.equations.linearise(site, self.frame.x), self.frame.residual(site.slot()));
        self.frame.set_residual(site.slot(), residual);
        anchor.x = self.frame.x[site.slot()];
        if !anchor.leeway.contains(&anchor.x) {
            anchor.leeway = self.equations.leeway(site, anchor.x);
        }
        let old = std::mem::replace(&mut self.slopes[k], new);
        if new != old {
            self.sites.cells(site, new, &mut self.frame.cells);
            self.ground.note(k, site.square, old.hold(), new.hold());
            self.links.note(k, site.square, old.links, new.links);
        }
        residual - lagging
    }

    fn restrain(&mut self, k: usize) {
        let (site, from) = (&self.sites.all[k], self.anchors[k].x);
        let to = self.equations.restrain(site, from, self.frame.x[site.slot()]);
        self.shift(k, to);
    }

    /// Newton's method on one row. A kind that gives no leeway cannot say when to stop, and gets one step.
    fn solve(&mut self, k: usize) {
        let site = &self.sites.all[k];
        for _ in 0..MOST_RELAXATIONS {
            let leeway = self.equations.leeway(site, self.frame.x[site.slot()]);
            let to = self.equations.relax(site, self.frame.x);
            self.shift(k, to);
            if leeway.contains(&to) || leeway.is_empty() {
                break;
            }
        }
    }

    fn rise_to_higher_root(&mut self, k: usize) -> bool {
        let Some(to) = self.equations.under_higher_root(&self.sites.all[k], self.frame.x) else { return false };
        self.shift(k, to);
        self.solve(k);
        true
    }

    /// Moves one unknown. The linear rows beside it follow at once, and those with terms are then due.
    fn shift(&mut self, k: usize, to: f64) {
        let site = &self.sites.all[k];
        let rise = to - self.frame.x[site.slot()];
        if rise == 0.0 || !rise.is_finite() {
            return;
        }
        self.frame.x[site.slot()] = to;
        for (slot, coupling) in self.equations.couplings(site) {
            match self.sites.at(slot) {
                Some(neighbour) => self.anchors[neighbour].is_due = true,
                None => self.frame.set_residual(slot, self.frame.residual(slot) - (coupling * rise) as f32),
            }
        }
    }
}
