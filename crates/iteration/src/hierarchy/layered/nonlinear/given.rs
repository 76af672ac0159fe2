//! The slopes that a frame has been given of one layer, and comparing a row of true ones with those. Every loop here is in lanes.

use multiversion::multiversion;

use super::{
    relapses::{Relapses, TURN},
    staleness::{Staleness, Stretch, change},
};

/// Under a water table the frame keeps the slopes that are right to this part, and so most sweeps change few of them. Elsewhere they
/// change only at a switch, and a drain that is slight beside its cell's storage would still limit what a sweep can gain.
const SLACK: f32 = 1.0 / 32.0;

/// Each array has a value for each column in the layer's kept pages, and stretches count by those.
pub(super) struct Given {
    pub zones: Vec<Zone>,
    pub ground: Vec<f32>,
    /// These are empty, and so is what their levels follow, unless a water table changes them.
    pub east: Vec<f32>,
    pub south: Vec<f32>,
    /// How hard the ground holds a cell's surroundings, which is no harder than its links allow.
    holds: Vec<f32>,
    relapses: Vec<Relapses>,
    pub stale_holds: Staleness,
    /// Of those to the east and the south. In a sum of all, a thin cell's upright link would hide these.
    pub stale_links: Staleness,
    /// Whether any switch has turned on since the coarser levels followed the ground.
    pub has_switched_on: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Zone {
    /// It is not in the frame, or has no terms.
    Absent,
    Inside,
    /// Its face to the east or the south is on the tile's border. The flow there must cancel what the neighbour finds, so it
    /// has no slack.
    Border,
}

/// Bits of a cell's mark: one of its slopes is out, and its ground has been changed.
const IS_OUT: u32 = 1;
pub(super) const HAS_NEW_GROUND: u32 = 2;

/// For each cell of a part of a row.
#[derive(Default)]
pub(super) struct Room {
    /// The sum of its links.
    pub links: Vec<f32>,
    /// Its [`change`].
    further: Vec<f32>,
    growths: Vec<f32>,
}

impl Room {
    /// For so many cells, with no links yet.
    pub fn prepare(&mut self, cells: usize) {
        self.links.clear();
        [&mut self.links, &mut self.further, &mut self.growths].into_iter().for_each(|room| room.resize(cells, 0.0));
    }
}

impl Given {
    /// With no ground, as a frame is set up.
    pub fn new(zones: Vec<Zone>, east: Vec<f32>, south: Vec<f32>, stretches: &[Stretch]) -> Self {
        let count = zones.len();
        let new = |stretches, count| Staleness::new(stretches, count, |it| zones[it] != Zone::Absent);
        let (stale_holds, stale_links) =
            (new(stretches, count), new(if east.is_empty() { &[] } else { stretches }, east.len()));
        let (ground, holds, relapses) = (vec![0.0; count], vec![0.0; count], vec![Relapses::default(); count]);
        let mut given =
            Self { zones, ground, east, south, holds, relapses, stale_holds, stale_links, has_switched_on: false };
        given.handle_revision(stretches, true);
        given
    }

    fn slack(&self) -> f32 {
        if self.east.is_empty() { 0.0 } else { SLACK }
    }

    pub fn begin(&mut self) {
        self.relapses.fill(Relapses::default());
        // The last run has done with them as they are.
        self.stale_links.is_outgrown = false;
    }

    /// The coarser levels now follow the present ground, and perhaps the links too.
    pub fn handle_revision(&mut self, stretches: &[Stretch], follows_links: bool) {
        self.has_switched_on = false;
        self.stale_holds.follow(stretches, |column| self.holds[column]);
        if follows_links && !self.east.is_empty() {
            let links = |it: usize| if self.zones[it] == Zone::Absent { 0.0 } else { self.east[it] + self.south[it] };
            self.stale_links.follow(stretches, links);
        }
    }

    /// Marks the cells from the `first` on that have a slope which is out, and returns whether there are any. The ground and the
    /// faces have been `found`, the latter only under a water table.
    pub fn mark(&self, first: usize, found: [&[f64]; 3], marks: &mut [u32]) -> bool {
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
        fn in_lanes(marks: &mut [u32], zones: &[Zone], given: [&[f32]; 3], found: [&[f64]; 3], slack: f32) -> bool {
            let (n, mut any) = (marks.len(), 0);
            let (zones, given, found) = (&zones[..n], cut(given, n), cut(found, n));
            for k in 0..n {
                let slack = if zones[k] == Zone::Border { 0.0 } else { slack };
                let is_out = |which: usize| differ(given[which][k], conductance(found[which][k]), slack);
                marks[k] = u32::from((zones[k] != Zone::Absent) & (is_out(0) | is_out(1) | is_out(2))) * IS_OUT;
                any |= marks[k];
            }
            any != 0
        }
        let (given, found) = match found[1].is_empty() {
            true => ([&self.ground; 3], [found[0]; 3]),
            false => ([&self.ground, &self.east, &self.south], found),
        };
        in_lanes(marks, &self.zones[first..], given.map(|it| &it[first..]), found, self.slack())
    }

    /// Takes the faces `found` in the marked cells of some stretches that follow each other. Leaves the sum of each cell's former two as its links.
    pub fn take_faces(&mut self, stretches: &[Stretch], marks: &[u32], found: [&[f64]; 2], room: &mut Room) {
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
        fn take(links: &mut [f32], given: &mut [f32], marks: &[u32], found: &[f64]) {
            links.iter_mut().zip(&*given).for_each(|(links, given)| *links += given);
            for ((given, &mark), &found) in given.iter_mut().zip(marks).zip(found) {
                *given = either(mark != 0, conductance(found), *given);
            }
        }
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
        fn compare(further: &mut [f32], growths: &mut [f32], marks: &[u32], given: [&[f32]; 4]) {
            let n = marks.len();
            let (further, growths, [followed, old, east, south]) =
                (&mut further[..n], &mut growths[..n], cut(given, n));
            for k in 0..n {
                let change = change(followed[k], old[k], east[k] + south[k]);
                (further[k], growths[k]) = (change[0], either(marks[k] != 0, change[1], 0.0));
            }
        }
        let (first, Room { links, further, growths }) = (stretches[0].columns().start, room);
        take(links, &mut self.east[first..], marks, found[0]);
        take(links, &mut self.south[first..], marks, found[1]);
        compare(
            further,
            growths,
            marks,
            [&self.stale_links.followed[first..], links, &self.east[first..], &self.south[first..]],
        );
        for (&stretch, part) in stretches.iter().map(|it| (it, it.columns().start - first..it.columns().end - first)) {
            self.stale_links.note(stretch, &further[part.clone()], &growths[part]);
        }
    }

    /// The same for the ground, once the room has all of each cell's links.
    pub fn take_ground(&mut self, stretches: &[Stretch], marks: &mut [u32], found: &[f64], room: &mut Room) {
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
        fn take(
            ground: &mut [f32],
            relapses: &mut [Relapses],
            marks: &mut [u32],
            links: &[f32],
            found: &[f64],
            slack: f32,
        ) -> bool {
            let (n, mut switched_on) = (marks.len(), 0);
            let (ground, relapses, links, found) = (&mut ground[..n], &mut relapses[..n], &links[..n], &found[..n]);
            for k in 0..n {
                let (given, is_marked) = (ground[k], marks[k] != 0);
                let new = relapses[k].hold_back(given, either(is_marked, conductance(found[k]), given), links[k]);
                let is_new = differ(given, new, slack);
                (ground[k], marks[k]) = (either(is_new, new, given), marks[k] | (u32::from(is_new) * HAS_NEW_GROUND));
                switched_on |= u32::from(new > TURN * given);
            }
            switched_on != 0
        }
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
        fn hold(holds: &mut [f32], further: &mut [f32], marks: &[u32], given: [&[f32]; 3]) {
            let n = marks.len();
            let (holds, further, [followed, ground, links]) = (&mut holds[..n], &mut further[..n], cut(given, n));
            for k in 0..n {
                let both = ground[k] + links[k];
                let hold = ground[k] * (links[k] / either(both > f32::MIN_POSITIVE, both, f32::MIN_POSITIVE));
                let hold = either(marks[k] != 0, hold, holds[k]);
                (further[k], holds[k]) = (change(followed[k], holds[k], hold)[0], hold);
            }
        }
        let (first, Room { links, further, .. }) = (stretches[0].columns().start, room);
        let slack = self.slack();
        self.has_switched_on |=
            take(&mut self.ground[first..], &mut self.relapses[first..], marks, links, found, slack);
        hold(
            &mut self.holds[first..],
            further,
            marks,
            [&self.stale_holds.followed[first..], &self.ground[first..], links],
        );
        for &stretch in stretches {
            self.stale_holds.note(
                stretch,
                &further[stretch.columns().start - first..stretch.columns().end - first],
                &[],
            );
        }
    }
}

/// A slope that no network could have counts as zero.
#[inline(always)]
fn conductance(slope: f64) -> f32 {
    if slope as f32 > 0.0 { slope as f32 } else { 0.0 }
}

#[inline(always)]
fn differ(old: f32, new: f32, slack: f32) -> bool {
    (new - old).abs() > slack * if old < new { old } else { new }
}

/// By bits, or the compiler makes it a masked store, which is slow on some processors.
#[inline(always)]
pub(super) fn either(condition: bool, then: f32, otherwise: f32) -> f32 {
    let mask = u32::from(condition).wrapping_neg();
    f32::from_bits(otherwise.to_bits() ^ ((otherwise.to_bits() ^ then.to_bits()) & mask))
}

/// The first `n` numbers of each, so that a loop to `n` checks no index.
#[inline(always)]
fn cut<T, const COUNT: usize>(mut arrays: [&[T]; COUNT], n: usize) -> [&[T]; COUNT] {
    for array in &mut arrays {
        *array = &array[..n];
    }
    arrays
}
