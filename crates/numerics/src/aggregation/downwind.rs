//! An order in which each point comes after those upstream of it (Bey and Wittum, 1997), so that one pass of Gauss-Seidel
//! carries a value as far as the flow does.
//!
//! It is the order in which a depth-first search upstream finishes with the points. That cuts each eddy in one place, and
//! keeps near the given order, and so within the cache, wherever the flow allows.

use super::network::Network;

/// A point is upstream if its pull is this many times the pull back...
const ONE_WAY: f32 = 1.5;
/// ...and at least this part of the strongest.
const FELT: f32 = 0.2;
/// A hub's whole row would take too long to search again for each of its neighbours.
const LONGEST_SEARCH: usize = 128;

impl Network {
    pub fn downwind(&self) -> Vec<u32> {
        let mut is_seen = vec![false; self.points()];
        let (mut order, mut path) = (Vec::with_capacity(self.points()), Vec::new());
        for start in 0..self.points() {
            if std::mem::replace(&mut is_seen[start], true) {
                continue;
            }
            path.push(start);
            while let Some(&point) = path.last() {
                if let Some(source) = self.strongest_upstream(point, &is_seen) {
                    is_seen[source] = true;
                    path.push(source);
                } else {
                    order.push(point as u32);
                    path.pop();
                }
            }
        }
        order
    }

    fn strongest_upstream(&self, point: usize, is_seen: &[bool]) -> Option<usize> {
        let pulls = |point| self.pulls.entries(point).take(LONGEST_SEARCH);
        let strongest = pulls(point).fold(0.0, |most, (_, pull)| if pull > most { pull } else { most });
        let (mut upstream, mut to_beat) = (None, FELT * strongest);
        for (source, pull) in pulls(point) {
            let back = || pulls(source).map(|(j, back)| if j == point { back } else { 0.0 }).sum::<f32>();
            if (pull > to_beat) & !is_seen[source] && pull > ONE_WAY * back() {
                (upstream, to_beat) = (Some(source), pull);
            }
        }
        upstream
    }
}
