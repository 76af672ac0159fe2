//! Merging points in pairs, and then the pairs in pairs (Notay, 2010).
//!
//! Two groups may merge if the conductance between them is large beside the diagonal of the *lighter* one, for then
//! relaxation soon evens out any difference between them (Napov and Notay, 2012). So clay may join the gravel beside it,
//! but two bodies of gravel never merge across a clay.

use super::Network;

/// Two groups may merge if their conductance, over each of their diagonals in turn, adds up to this *affinity*. On the
/// first levels a poor aggregate leaves an error that no sweep removes in time...
const CAREFUL_AFFINITY: f32 = 0.2;
/// ...but deeper ones are visited many times, and their points have more links.
const BOLD_AFFINITY: f32 = 0.14;
/// A later candidate must be better by this factor, so that even ground is merged in a regular pattern.
const PREFERENCE: f32 = 1.05;
/// Relaxation alone settles a point whose ground is this many times as strong as its links.
const SETTLED: f64 = 8.0;
/// In place of an inverse diagonal, this makes a point that is already merged the worst of all candidates.
const TAKEN: f32 = f32::NEG_INFINITY;

pub struct Aggregates {
    /// Each point's aggregate. Those that relaxation settles have none, and are given the number after the last.
    pub parents: Vec<u32>,
    /// How many aggregates consist of own points. They come first.
    pub own: usize,
    /// Aggregate `k` has the points `members[starts[k]..starts[k + 1]]`.
    starts: Vec<u32>,
    members: Vec<u32>,
}

/// One point or two. A single point is named twice.
type Pair = [u32; 2];

impl Aggregates {
    /// The first `own` points are never merged with the others.
    pub fn careful(network: &Network, own: usize) -> Self {
        Self::with_affinity(CAREFUL_AFFINITY, network, own)
    }

    pub(super) fn bold(network: &Network) -> Self {
        Self::with_affinity(BOLD_AFFINITY, network, 0)
    }

    fn with_affinity(least: f32, network: &Network, own: usize) -> Self {
        let (pairs, own_pairs) = pair_points(least, network, own);
        let mut pair_of = vec![pairs.len() as u32; network.points()];
        let mut inverses = Vec::with_capacity(pairs.len() + 1);
        for (&[i, j], number) in pairs.iter().zip(0..) {
            (pair_of[i as usize], pair_of[j as usize]) = (number, number);
            let second = if i == j { 0.0 } else { network.diagonal(j as usize) };
            inverses.push(((network.diagonal(i as usize) + second) as f32).recip());
        }
        inverses.push(TAKEN);

        let (mut starts, mut members) = (Vec::with_capacity(pairs.len() + 1), Vec::with_capacity(network.points()));
        let (mut sums, mut own) = (vec![0.0_f32; inverses.len()], 0);
        for (pair, points) in pairs.iter().enumerate() {
            let inverse = std::mem::replace(&mut inverses[pair], TAKEN);
            if inverse == TAKEN {
                continue;
            }
            let end = if pair < own_pairs { own_pairs } else { pairs.len() };
            let links = || distinct(points).iter().flat_map(|&i| network.links(i as usize));
            links().for_each(|(j, conductance)| sums[pair_of[j] as usize] += conductance);
            let mut best = Best { affinity: least, mate: pair };
            links().for_each(|(j, _)| {
                let other = pair_of[j] as usize;
                best.offer(other, std::mem::take(&mut sums[other]) * (inverse + inverses[other]), end);
            });
            inverses[best.mate] = TAKEN;
            starts.push(members.len() as u32);
            let mate = if best.mate == pair { &[] } else { distinct(&pairs[best.mate]) };
            distinct(points).iter().chain(mate).for_each(|&i| members.push(i));
            own += usize::from(pair < own_pairs);
        }
        starts.push(members.len() as u32);

        let mut aggregates = Self { parents: Vec::new(), own, starts, members };
        let mut parents = pair_of;
        parents.fill(aggregates.count() as u32);
        (0..aggregates.count()).for_each(|k| aggregates.members(k).for_each(|i| parents[i] = k as u32));
        aggregates.parents = parents;
        aggregates
    }

    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline(always)]
    pub(super) fn members(&self, aggregate: usize) -> impl Iterator<Item = usize> {
        self.members[self.starts[aggregate] as usize..self.starts[aggregate + 1] as usize].iter().map(|&i| i as usize)
    }

    /// The best connected point of each aggregate, whose value can stand for the others'.
    pub fn roots(&self, network: &Network) -> Vec<u32> {
        let key = |i: usize| u64::from(network.degrees[i].to_bits()) << 32 | i as u64;
        (0..self.count()).map(|k| self.members(k).fold(0, |most, i| key(i).max(most)) as u32).collect()
    }
}

/// Each point in turn takes its best neighbour that is still free. Also returns how many of the pairs are own.
fn pair_points(least: f32, network: &Network, own: usize) -> (Vec<Pair>, usize) {
    let inverse = |i: usize| {
        let is_settled = network.grounds[i] >= SETTLED * f64::from(network.degrees[i] + network.ties[i]);
        if is_settled { TAKEN } else { (network.diagonal(i) as f32).recip() }
    };
    let mut inverses: Vec<f32> = (0..network.points()).map(inverse).collect();
    let mut pairs = Vec::with_capacity(network.points() * 3 / 5);
    for i in 0..network.points() {
        let inverse = std::mem::replace(&mut inverses[i], TAKEN);
        if inverse != TAKEN {
            let (mut best, end) = (Best { affinity: least, mate: i }, if i < own { own } else { network.points() });
            network.links(i).for_each(|(j, conductance)| best.offer(j, conductance * (inverse + inverses[j]), end));
            inverses[best.mate] = TAKEN;
            pairs.push([i as u32, best.mate as u32]);
        }
    }
    let own_pairs = pairs.partition_point(|pair| (pair[0] as usize) < own);
    (pairs, own_pairs)
}

#[inline(always)]
fn distinct(pair: &Pair) -> &[u32] {
    &pair[..1 + usize::from(pair[0] != pair[1])]
}

/// The best candidate so far, and the affinity that would beat it.
struct Best {
    affinity: f32,
    mate: usize,
}

impl Best {
    /// Only a candidate before `end` counts. There is no branch, since the winner cannot be predicted.
    #[inline(always)]
    fn offer(&mut self, candidate: usize, affinity: f32, end: usize) {
        let is_better = (affinity > self.affinity) & (candidate < end);
        self.mate = std::hint::select_unpredictable(is_better, candidate, self.mate);
        let bits =
            std::hint::select_unpredictable(is_better, (PREFERENCE * affinity).to_bits(), self.affinity.to_bits());
        self.affinity = f32::from_bits(bits);
    }
}
