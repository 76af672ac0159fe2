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

impl Network {
    pub fn downwind(&self) -> Vec<u32> {
        let mut is_seen = vec![false; self.points()];
        let (mut order, mut path) = (Vec::with_capacity(self.points()), Vec::new());
        for start in 0..self.points() {
            if std::mem::replace(&mut is_seen[start], true) {
                continue;
            }
            path.push((start, self.least_felt(start), self.pulls.entries(start)));
            while let Some((point, least, sources)) = path.last_mut() {
                let is_upstream = |&(source, pull): &(usize, f32)| {
                    (pull > *least) & !is_seen[source] && pull > ONE_WAY * self.pull(source, *point)
                };
                if let Some((source, _)) = sources.find(is_upstream) {
                    is_seen[source] = true;
                    path.push((source, self.least_felt(source), self.pulls.entries(source)));
                } else {
                    order.push(*point as u32);
                    path.pop();
                }
            }
        }
        order
    }

    fn least_felt(&self, point: usize) -> f32 {
        FELT * self.pulls.row(point).1.iter().fold(0.0, |most, &pull| if pull > most { pull } else { most })
    }

    /// 0 for a hub, whose row would take too long to search for each of its neighbours.
    fn pull(&self, point: usize, source: usize) -> f32 {
        const LONGEST_SEARCH: usize = 128;
        self.pulls.entries(point).take(LONGEST_SEARCH).map(|(j, pull)| if j == source { pull } else { 0.0 }).sum()
    }
}
