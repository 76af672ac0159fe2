//! The stationary distribution of a Markov chain, roughly, by multilevel aggregation (Horton and Leutenegger 1994).
//!
//! Sweeps alone settle each eddy of a chain, but not how much of the whole it holds. Joining states in pairs, again and again, makes
//! neighbours of the eddies. Nothing is subtracted, so a share of 1e-100 is found as well as a large one.

const MOST_CYCLES: usize = 40;
/// The cycles end once no state's flow changes by more than this factor.
const SETTLED: f64 = 1.3;
/// No flow counts as less than this part of the largest, so that none underflows.
const FAINTEST: f64 = 1e-150;

/// What would pass from one state to another, if each had a share of 1.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub from: u32,
    pub to: u32,
    pub rate: f64,
}

/// The state through which most flows.
pub(super) fn busiest(states: usize, links: Vec<Link>) -> usize {
    let (chain, mut shares) = (Chain::new(states, links), vec![1.0; states]);
    for _ in 0..MOST_CYCLES {
        let before = shares.clone();
        chain.cycle(&mut shares);
        if shares.iter().zip(before).all(|(&now, before)| now < SETTLED * before && before < SETTLED * now) {
            break;
        }
    }
    let flow = |state: usize| shares[state] * chain.outflows[state];
    (0..states).max_by(|&one, &other| flow(one).total_cmp(&flow(other))).unwrap_or(0)
}

struct Chain {
    /// In order of where they lead.
    links: Vec<Link>,
    outflows: Vec<f64>,
}

impl Chain {
    fn new(states: usize, mut links: Vec<Link>) -> Self {
        links.retain(|link| link.from != link.to);
        links.sort_unstable_by_key(|link| (link.to, link.from, link.rate.to_bits()));
        links.dedup_by(|next, link| {
            let is_same = (next.from, next.to) == (link.from, link.to);
            link.rate += if is_same { next.rate } else { 0.0 };
            is_same
        });
        let mut outflows = vec![f64::MIN_POSITIVE; states];
        links.iter().for_each(|link| outflows[link.from as usize] += link.rate);
        Self { links, outflows }
    }

    /// The links into each state that has any.
    fn inlets(&self) -> impl DoubleEndedIterator<Item = (usize, &[Link])> {
        self.links.chunk_by(|one, other| one.to == other.to).map(|links| (links[0].to as usize, links))
    }

    fn cycle(&self, shares: &mut [f64]) {
        if self.links.is_empty() {
            return;
        }
        self.sweep(shares);
        let (groups, count) = self.pairs(shares);
        let between_groups = |&Link { from, to, rate }: &Link| Link {
            from: groups[from as usize],
            to: groups[to as usize],
            rate: rate * shares[from as usize],
        };
        let (coarser, mut factors) =
            (Chain::new(count, self.links.iter().map(between_groups).collect()), vec![1.0; count]);
        coarser.cycle(&mut factors);
        shares.iter_mut().zip(groups).for_each(|(share, group)| *share *= factors[group as usize]);
        self.sweep(shares);
    }

    /// Gauss-Seidel, to and fro. The largest flow is then made 1.
    fn sweep(&self, shares: &mut [f64]) {
        for (state, links) in self.inlets().chain(self.inlets().rev()) {
            shares[state] =
                links.iter().map(|it| it.rate * shares[it.from as usize]).sum::<f64>() / self.outflows[state];
        }
        let most = shares.iter().zip(&self.outflows).map(|(share, outflow)| share * outflow).fold(0.0, f64::max);
        shares
            .iter_mut()
            .zip(&self.outflows)
            .for_each(|(share, outflow)| *share = (*share / most).max(FAINTEST / outflow));
    }

    /// Each state's group, and how many there are. A state joins one that gives it much: a lone one, or failing that a pair.
    fn pairs(&self, shares: &[f64]) -> (Vec<u32>, usize) {
        let flow = |link: &Link| link.rate * shares[link.from as usize];
        let by_flow = |one: &&Link, other: &&Link| flow(one).total_cmp(&flow(other));
        let (mut groups, mut numbers) = (vec![None; shares.len()], 0..);
        for (state, links) in self.inlets() {
            let strongest = links.iter().max_by(by_flow).expect("it has a link");
            let lone = links.iter().filter(|link| groups[link.from as usize].is_none()).max_by(by_flow);
            if let Some(lone) = lone.filter(|it| groups[state].is_none() && !(4.0 * flow(it) < flow(strongest))) {
                let group = numbers.next();
                (groups[state], groups[lone.from as usize]) = (group, group);
            }
        }
        for (state, links) in self.inlets() {
            groups[state] = groups[state].or_else(|| groups[links.iter().max_by(by_flow)?.from as usize]);
        }
        let groups = groups.into_iter().filter_map(|group| group.or_else(|| numbers.next())).collect();
        (groups, numbers.start as usize)
    }
}
