//! The linear model that a frame holds of each row with terms, and keeping that true as `x` moves.
//!
//! To *take* a group of rows is to give the frame their true residuals and their slopes. Taking them all costs about as much as a
//! cycle, so a group is left alone while its unknowns stay within their [leeways](freewheel_model::kind::Kind::leeway),
//! until the [lag](super::lag) of them all is too large.

use std::{array::from_fn, ops::Range};

use freewheel_model::kind::{LANES, Lanes};
use freewheel_numerics::{grid::Amendment, prefetch};

use super::{
    equations::{Single, prefetch_all},
    roots::Doubts,
    sites::{Group, Sites, Zone},
    slopes::Slopes,
    staleness::Staleness,
};

/// A row that has left its leeway is relaxed until it stays within one, but no more than so many times.
const MOST_RELAXATIONS: u32 = 8;

/// A stray is solved once so many that follow it have been restrained, which is enough to include its neighbours.
const RESTRAINED_AHEAD: usize = 512;

/// While looking for strays, the unknowns of the group so many further on are fetched.
const SCANNED_AHEAD: usize = 8;

pub(super) struct Tangents {
    pub sites: Sites,
    /// For each group.
    anchors: Vec<Anchor>,
    standings: Vec<Standing>,
    /// Those that the frame has been given.
    slopes: Vec<Slopes>,
    pub ground: Staleness,
    pub links: Staleness,
    doubts: Doubts,
}

/// All that a sweep reads of a group that it leaves alone.
struct Anchor {
    slots: [u32; LANES],
    /// Its unknowns when it was last taken.
    x: Lanes,
    leeways: Range<Lanes>,
}

/// What the present sweep has found of a group.
#[derive(Clone, Copy)]
struct Standing {
    zone: Zone,
    /// Whether it must be taken before the next cycle.
    is_due: bool,
    /// The sum of the squares of how far its unknowns are from their anchors.
    moved_squared: f64,
}

/// The frame, while single rows are solved in it.
struct Shifting<'a, 'b> {
    sites: &'a Sites,
    standings: &'a mut [Standing],
    frame: &'a mut Amendment<'b>,
}

impl Anchor {
    #[inline(always)]
    fn unknowns(&self, x: &[f64]) -> Lanes {
        from_fn(|lane| x[self.slots[lane] as usize])
    }

    #[inline(always)]
    fn strays(&self, x: &Lanes) -> [bool; LANES] {
        from_fn(|lane| !((self.leeways.start[lane] <= x[lane]) & (x[lane] < self.leeways.end[lane])))
    }

    /// Moves to the present unknowns. Those that have strayed get new leeways.
    #[inline(always)]
    fn renew(&mut self, x: &[f64], leeways: impl FnOnce(&Lanes) -> Range<Lanes>) {
        self.x = self.unknowns(x);
        if self.strays(&self.x) != [false; LANES] {
            self.leeways = leeways(&self.x);
        }
    }
}

impl Tangents {
    pub fn new(sites: Sites) -> Self {
        let (groups, zeros) = (sites.groups.iter(), [0.0; LANES]);
        let anchor = |group: &Group| Anchor { slots: *group.own_slots(), x: zeros, leeways: zeros..zeros };
        let standing = |group: &Group| Standing { zone: group.likeness.zone, is_due: true, moved_squared: 0.0 };
        let (anchors, standings) = (groups.clone().map(anchor).collect(), groups.clone().map(standing).collect());
        let slopes = Vec::from_iter(groups.map(|group| sites.slopes_at_set_up(group)));
        let (ground, links) = (staleness(&sites, &slopes, Slopes::hold), staleness(&sites, &slopes, Slopes::sideways));
        Self { sites, anchors, standings, slopes, ground, links, doubts: Doubts::default() }
    }

    /// Takes every row where it stands, with no regard to where it was.
    pub fn begin(&mut self, b: &[f64], frame: &mut Amendment) {
        self.sites.set_rhs(b);
        self.anchors.iter_mut().for_each(|anchor| anchor.leeways = [0.0; LANES]..[0.0; LANES]);
        self.doubts = Doubts::default();
        self.take_all(frame);
    }

    /// Solves each row that has left its leeway against its neighbours, and notes which groups are then due.
    pub fn follow_switches(&mut self, frame: &mut Amendment) {
        let strays = self.find_strays(frame.x);
        let Self { sites, anchors, standings, doubts, .. } = self;
        let (mut equations, mut frame) = (sites.equations(), Shifting { sites, standings, frame });
        for at in 0..strays.len() + RESTRAINED_AHEAD {
            if let Some(&site) = strays.get(at) {
                let later = strays.get(at + 4..).unwrap_or_default();
                equations.prefetch_singles(later, frame.frame.x, frame.frame.residuals());
                frame.restrain(&equations.single(site), anchors[site / LANES].x[site % LANES]);
            }
            if let Some(&site) = strays.get(at.wrapping_sub(RESTRAINED_AHEAD)) {
                let row = equations.single(site);
                frame.solve(&row);
                if row.is_in_doubt(frame.frame.x) {
                    doubts.note(site);
                }
            }
        }
        doubts.retry(|site| frame.rise_to_higher_root(&equations.single(site)));
    }

    /// The sites that have left their leeways, but for those on the ring.
    fn find_strays(&mut self, x: &[f64]) -> Vec<usize> {
        let mut all = Vec::new();
        for (number, (anchor, standing)) in self.anchors.iter().zip(&mut self.standings).enumerate() {
            if let Some(soon) = self.anchors.get(number + SCANNED_AHEAD) {
                soon.slots.iter().for_each(|&slot| prefetch(x.as_ptr().wrapping_add(slot as usize)));
                self.anchors.get(number + 2 * SCANNED_AHEAD).into_iter().for_each(prefetch_all);
            }
            let x = anchor.unknowns(x);
            let (strays, moves) = (anchor.strays(&x), from_fn::<_, LANES, _>(|lane| x[lane] - anchor.x[lane]));
            standing.moved_squared = moves.iter().map(|it| it * it).sum();
            // The flows across the tile's border must cancel those that the neighbour finds, so they may not lag.
            standing.is_due = strays != [false; LANES] || standing.zone == Zone::Border;
            if strays != [false; LANES] && standing.zone != Zone::Ring {
                let lanes = self.sites.groups[number].lanes();
                all.extend(lanes.filter(|&lane| strays[lane]).map(|lane| number * LANES + lane));
            }
        }
        all
    }

    /// The norm of how far the unknowns of the groups that are not due have moved since those were taken.
    pub fn movement(&self) -> f64 {
        let lagging = self.standings.iter().filter(|standing| !standing.is_due);
        lagging.map(|standing| standing.moved_squared).sum::<f64>().sqrt()
    }

    pub fn take_due(&mut self, frame: &mut Amendment) {
        self.take(frame, false);
    }

    /// Returns the norm of the lag that it finds in the groups that were not due.
    pub fn take_all(&mut self, frame: &mut Amendment) -> f64 {
        self.take(frame, true)
    }

    fn take(&mut self, frame: &mut Amendment, takes_all: bool) -> f64 {
        let Self { sites, anchors, standings, slopes, ground, links, .. } = self;
        let (mut equations, mut lag_squared) = (sites.equations(), 0.0);
        let due = Vec::from_iter((0..standings.len()).filter(|&number| takes_all || standings[number].is_due));
        for (at, &number) in due.iter().enumerate() {
            equations.prefetch(due[at + 1..].iter().copied(), frame.x, frame.residuals());
            if let Some(&soon) = due.get(at + 3) {
                prefetch_all(&anchors[soon]);
                prefetch_all(&slopes[soon]);
            }
            let standing = standings[number];
            let (group, anchor, old) = (&sites.groups[number], &mut anchors[number], &mut slopes[number]);
            let rows = equations.several(group);
            let (residuals, new) = rows.linearise(frame.x);
            let counts = !standing.is_due && standing.zone != Zone::Ring;
            for lane in group.lanes() {
                let (slot, residual) = (anchor.slots[lane] as usize, residuals[lane]);
                lag_squared += if counts { f64::from(residual - frame.residuals()[slot]).powi(2) } else { 0.0 };
                frame.set_residual(slot, residual);
            }
            anchor.renew(frame.x, |x| rows.leeways(x));

            let are_outdated = old.are_outdated_by(&new, standing.zone == Zone::Border);
            for lane in group.lanes().filter(|&lane| are_outdated[lane]) {
                let (site, square, slot) = (number * LANES + lane, group.squares[lane], anchor.slots[lane] as usize);
                let slots = slot..(slot + 1).next_multiple_of(sites.width);
                slots.zip(new.cells(lane, group.likeness.drop)).for_each(|(slot, cell)| frame.set_cell(slot, cell));
                ground.note(site, square, old.hold(lane), new.hold(lane));
                links.note(site, square, old.sideways(lane), new.sideways(lane));
                old.copy_lane(lane, &new);
            }
        }
        lag_squared.sqrt()
    }

    /// Sets the true residual of every row with terms, which then has no lag.
    pub fn residual(&mut self, x: &[f64], r: &mut [f32]) {
        let (mut equations, groups) = (self.sites.equations(), &self.sites.groups);
        for (number, (group, anchor)) in groups.iter().zip(&mut self.anchors).enumerate() {
            equations.prefetch(number + 1..groups.len(), x, r);
            let (residuals, _) = equations.several(group).linearise(x);
            anchor.slots.iter().zip(residuals).for_each(|(&slot, residual)| r[slot as usize] = residual);
            anchor.x = anchor.unknowns(x);
        }
    }

    /// The coarser levels now follow the present ground, and perhaps the links too.
    pub fn handle_revision(&mut self, follows_links: bool) {
        self.ground = staleness(&self.sites, &self.slopes, Slopes::hold);
        if follows_links {
            self.links = staleness(&self.sites, &self.slopes, Slopes::sideways);
        }
    }
}

fn staleness(sites: &Sites, slopes: &[Slopes], conductance: impl Fn(&Slopes, usize) -> f32) -> Staleness {
    let of_group = |(group, slopes): (&Group, &Slopes)| -> [_; LANES] {
        from_fn(|lane| {
            (group.squares[lane], if group.lanes().contains(&lane) { conductance(slopes, lane) } else { 0.0 })
        })
    };
    Staleness::new(sites.squares, sites.groups.iter().zip(slopes).flat_map(of_group))
}

impl Shifting<'_, '_> {
    fn restrain(&mut self, row: &Single, from: f64) {
        self.shift(row, row.restrain(from, self.frame.x[row.slot()]));
    }

    /// Newton's method on one row. A kind that gives no leeway cannot say when to stop, and gets one step.
    fn solve(&mut self, row: &Single) {
        for _ in 0..MOST_RELAXATIONS {
            let (leeway, to) = (row.leeway(self.frame.x[row.slot()]), row.relax(self.frame.x));
            self.shift(row, to);
            if leeway.contains(&to) || leeway.is_empty() {
                break;
            }
        }
    }

    fn rise_to_higher_root(&mut self, row: &Single) -> bool {
        let Some(to) = row.under_higher_root(self.frame.x) else { return false };
        self.shift(row, to);
        self.solve(row);
        true
    }

    /// Moves one unknown. The linear rows beside it follow at once, and those with terms are then due.
    fn shift(&mut self, row: &Single, to: f64) {
        let rise = to - self.frame.x[row.slot()];
        if rise == 0.0 || !rise.is_finite() {
            return;
        }
        self.frame.x[row.slot()] = to;
        for (slot, coupling) in row.couplings() {
            match self.sites.at(slot) {
                Some(neighbour) => self.standings[neighbour / LANES].is_due = true,
                None => self.frame.set_residual(slot, self.frame.residuals()[slot] - (coupling * rise) as f32),
            }
        }
    }
}
