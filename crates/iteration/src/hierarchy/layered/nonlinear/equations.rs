//! Evaluating the rows with terms at a frame's `x`: a group at a time, or singly where one must be solved.

use std::{array::from_fn, ops::Range};

use freewheel_model::kind::{Batch, FoldedRows, Kind, LANES, Lanes, Row};
use freewheel_numerics::prefetch;

use super::{
    sites::{Group, MOST_ENTRIES, Sites},
    slopes::Slopes,
};

/// How many groups lie between one that is being evaluated and one that is being fetched.
const AHEAD: usize = 2;

pub(super) struct Equations<'a> {
    sites: &'a Sites,
    terms: FoldedRows<'a>,
    /// Room for the numbers of a group, and for those of a single row.
    lanes: Vec<Lanes>,
    numbers: Vec<f64>,
}

/// A group's equations, with their terms at hand.
pub(super) struct Several<'a> {
    kind: &'static dyn Kind,
    group: &'a Group,
    rows: Batch<'a>,
    sign: f64,
}

/// One site's equation, with its terms at hand.
pub(super) struct Single<'a> {
    kind: &'static dyn Kind,
    slots: [u32; MOST_ENTRIES],
    entries: [f64; MOST_ENTRIES],
    length: usize,
    own: usize,
    terms: &'a [f64],
    b: f64,
    sign: f64,
}

impl Sites {
    pub(super) fn equations(&self) -> Equations<'_> {
        Equations { sites: self, terms: self.folded_rows(), lanes: Vec::new(), numbers: Vec::new() }
    }

    /// The slopes that a frame is set up with: the rows' stored entries, less their ground.
    pub(super) fn slopes_at_set_up(&self, group: &Group) -> Slopes {
        let slopes = from_fn(|entry| *group.entries.get(entry).unwrap_or(&[0.0; LANES]));
        Slopes::new(group.likeness, self.sign, &slopes).without_ground()
    }
}

impl Equations<'_> {
    /// To be called as each of a list of groups comes up, with those that follow it. A group's numbers lie in some fifty
    /// lines of the cache, and waiting for them one by one takes longer than evaluating it.
    #[inline(always)]
    pub fn prefetch(&self, mut following: impl Iterator<Item = usize>, x: &[f64], r: &[f32]) {
        let groups = &self.sites.groups;
        let (Some(near), far) = (following.nth(AHEAD), following.nth(AHEAD)) else { return };
        // A group says where the rest of its numbers are, so it is fetched first.
        far.into_iter().for_each(|far| prefetch_all(&groups[far]));
        let group = &groups[near];
        self.terms.prefetch(&group.terms);
        let last = &group.slots[usize::from(group.likeness.length) - 1];
        for (&own, &last) in group.own_slots().iter().zip(last) {
            prefetch(r.as_ptr().wrapping_add(own as usize));
            prefetch(x.as_ptr().wrapping_add(own as usize));
            prefetch(x.as_ptr().wrapping_add(last as usize));
        }
    }

    /// The same for single sites, the first of which has come up.
    #[inline(always)]
    pub fn prefetch_singles(&self, sites: &[usize], x: &[f64], r: &[f32]) {
        let [_, _, _, _, near, _, _, before, far, ..] = *sites else { return };
        if far / LANES != before / LANES {
            prefetch_all(self.sites.get(far).0);
        }
        let (group, lane) = self.sites.get(near);
        self.terms.prefetch(&group.terms[lane..=lane]);
        for slots in &group.slots[..group.likeness.length.into()] {
            prefetch(x.as_ptr().wrapping_add(slots[lane] as usize));
        }
        prefetch(r.as_ptr().wrapping_add(group.own_slots()[lane] as usize));
    }

    #[inline(always)]
    pub fn several<'a>(&'a mut self, group: &'a Group) -> Several<'a> {
        let (entries, own) = (&group.entries[..group.likeness.length.into()], group.likeness.own.into());
        let rows = self.terms.batch(&group.terms, entries, own, &mut self.lanes);
        Several { kind: self.sites.terms.kind, group, rows, sign: self.sites.sign }
    }

    #[inline]
    pub fn single(&mut self, site: usize) -> Single<'_> {
        let (group, lane) = self.sites.get(site);
        Single {
            kind: self.sites.terms.kind,
            slots: from_fn(|entry| group.slots[entry][lane]),
            entries: from_fn(|entry| group.entries[entry][lane]),
            length: group.likeness.length.into(),
            own: group.likeness.own.into(),
            terms: self.terms.unfold(group.terms[lane], &mut self.numbers),
            b: group.b[lane],
            sign: self.sites.sign,
        }
    }
}

impl Several<'_> {
    /// The rows' residuals and their slopes, with the frame's sign.
    #[inline(always)]
    pub fn linearise(&self, x: &[f64]) -> ([f32; LANES], Slopes) {
        let Self { kind, group, rows, sign } = *self;
        let (mut near, mut slopes) = ([[0.0; LANES]; MOST_ENTRIES], [[0.0; LANES]; MOST_ENTRIES + 1]);
        let near = &mut near[..rows.entries.len()];
        near.iter_mut().zip(&group.slots).for_each(|(near, slots)| *near = from_fn(|lane| x[slots[lane] as usize]));
        let values = kind.linearise_batch(rows, near, &mut slopes[..near.len()]);
        (from_fn(|lane| (sign * (group.b[lane] - values[lane])) as f32), Slopes::new(group.likeness, sign, &slopes))
    }

    #[inline]
    pub fn leeways(&self, own: &Lanes) -> Range<Lanes> {
        self.kind.leeways(self.rows, own)
    }
}

impl Single<'_> {
    #[inline]
    pub fn slot(&self) -> usize {
        self.slots[self.own] as usize
    }

    pub fn start(&self) -> f64 {
        self.kind.start(self.row())
    }

    /// The value that suits the row better, if its neighbours stay.
    pub fn relax(&self, x: &[f64]) -> f64 {
        let room = &mut [0.0; MOST_ENTRIES][..self.length];
        self.kind.relax(self.row(), self.b, &self.unknowns(x)[..self.length], room).0
    }

    /// `b − f(x)` with the frame's sign, had the unknowns in some slots risen by so much.
    pub fn residual_after(&self, x: &[f64], slots: &Range<usize>, rise: f64) -> f64 {
        let mut near = self.unknowns(x);
        let risen = near.iter_mut().zip(self.slots).filter(|&(_, slot)| slots.contains(&(slot as usize)));
        risen.for_each(|(value, _)| *value += rise);
        self.sign * (self.b - self.kind.value(self.row(), &near[..self.length]).value())
    }

    pub fn is_loose(&self, x: &[f64]) -> bool {
        self.kind.is_loose(self.row(), x[self.slot()])
    }

    /// Whether its derivative by some other unknown differs from its slope by more than this part.
    pub fn is_skewed(&self, x: &[f64], part: f64) -> bool {
        let (near, [mut slopes, mut derivatives]) = (&self.unknowns(x)[..self.length], [[0.0; MOST_ENTRIES]; 2]);
        self.kind.slopes(self.row(), near, &mut slopes[..self.length]);
        self.kind.derivatives(self.row(), near, &mut derivatives[..self.length]);
        (0..self.length).any(|k| k != self.own && (derivatives[k] - slopes[k]).abs() > part * slopes[k].abs())
    }

    /// About what one rounding of its unknown makes of the flows to its neighbours.
    pub fn rounding(&self, x: &[f64]) -> f64 {
        let links = self.row().entries.iter().sum::<f64>() - self.entries[self.own];
        f64::EPSILON * (links * x[self.slot()]).abs()
    }

    pub fn restrain(&self, from: f64, to: f64) -> f64 {
        self.kind.restrain(self.row(), from, to)
    }

    pub fn leeway(&self, x: f64) -> Range<f64> {
        self.kind.leeway(self.row(), x)
    }

    /// The slots that the row involves, and by how much a linear row there falls short when this one's unknown rises by 1.
    #[inline]
    pub fn couplings(&self) -> impl Iterator<Item = (usize, f64)> {
        self.slots.iter().zip(self.row().entries).map(|(&slot, entry)| (slot as usize, self.sign * entry))
    }

    #[inline(always)]
    fn row(&self) -> Row<'_> {
        Row { entries: &self.entries[..self.length], own: self.own, terms: self.terms }
    }

    #[inline(always)]
    fn unknowns(&self, x: &[f64]) -> [f64; MOST_ENTRIES] {
        from_fn(|entry| x[self.slots[entry] as usize])
    }
}

/// Starts to bring the whole of something into the cache.
#[inline(always)]
pub(super) fn prefetch_all<T>(whole: &T) {
    (0..size_of::<T>()).step_by(64).for_each(|at| prefetch(std::ptr::from_ref(whole).wrapping_byte_add(at)));
}
