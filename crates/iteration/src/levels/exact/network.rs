//! Loose water as a small network. Cells that are joined well under water are one *body*, whose heads all shift alike.
//! The faces inside a body drop out, and their rounding with them.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{BlockId, inspection::Forest};
use qd::Quad;
use serde::{Deserialize, Serialize};

use crate::levels::{cells::Cell, laws::Law};

/// One block's part of all the loose water.
#[derive(Serialize, Deserialize)]
pub(in crate::levels) struct Excerpt {
    pub block: BlockId,
    pub bodies: Vec<Body>,
    pub flows: Vec<Flow>,
    /// The row numbers of its cells that lie beside loose water, and that no source reaches.
    pub unfed: Vec<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::levels) struct Body {
    /// The row number and the head of the cell that stands for it. That is the pumped cell which asks for the highest level, if it has any.
    pub(super) row: u64,
    pub(super) head: f64,
    /// The sum of its right-hand sides, as a double-double number.
    source: [f64; 2],
    /// The sum of the sizes of those, and of what its wells ask.
    pub(super) turnover: f64,
    /// The sum of those that put water in.
    pub(super) given: f64,
    pub(super) conductance: f64,
    /// The shift that its pumped cells ask for, or −∞, and the shift that brings its first cell to its [ceiling](Cell::ceiling).
    pub(super) wanted: f64,
    pub(super) ceiling: f64,
    /// A trace from some source could run to it, at the present heads.
    pub(super) is_fed: bool,
}

/// A law of a cell in one of an excerpt's bodies.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::levels) struct Flow {
    pub body: u32,
    /// The row numbers of that cell, and of any beyond it.
    pub from: u64,
    pub to: Option<u64>,
    pub law: Law,
    pub heads: [f64; 2],
    /// It would be inside the body, if the cell beyond were in the same block.
    pub is_firm: bool,
}

/// Bodies that faces join. All else keeps its head.
#[derive(Default)]
pub(super) struct Network {
    pub bodies: Vec<Body>,
    pub edges: Vec<Edge>,
}

/// A law by which one body loses water, to another or out of the network.
#[derive(Clone, Copy)]
pub(super) struct Edge {
    pub from: usize,
    pub to: Option<usize>,
    pub law: Law,
    /// Of the cells at its ends.
    pub rows: [Option<u64>; 2],
    pub base: [f64; 2],
    /// Those of its two entries off the diagonal of the slopes.
    pub places: [usize; 2],
}

impl Body {
    pub fn of(row: u64, cell: &Cell, is_fed: bool) -> Self {
        let Cell { head, rhs, conductance, .. } = *cell;
        let wanted = if cell.is_pumped() { cell.wanted() - head } else { f64::NEG_INFINITY };
        let turnover = rhs.abs() + cell.pumping();
        let (given, ceiling) = (rhs.max(0.0), cell.ceiling() - head);
        Self { row, head, source: [rhs, 0.0], turnover, given, conductance, wanted, ceiling, is_fed }
    }

    pub fn merge(&mut self, other: Self) {
        if other.wanted > self.wanted {
            (self.row, self.head, self.wanted) = (other.row, other.head, other.wanted);
        }
        let Quad(source, rest) = self.source().add_accurate(other.source());
        self.source = [source, rest];
        self.is_fed |= other.is_fed;
        self.turnover += other.turnover;
        self.given += other.given;
        self.conductance += other.conductance;
        self.ceiling = self.ceiling.min(other.ceiling);
    }

    pub(super) fn source(&self) -> Quad {
        Quad(self.source[0], self.source[1])
    }
}

impl Edge {
    pub fn heads(&self, shifts: &[Quad]) -> [Quad; 2] {
        let beyond = Quad::from(self.base[1]);
        [shifts[self.from] + Quad::from(self.base[0]), self.to.map_or(beyond, |to| shifts[to] + beyond)]
    }
}

impl Network {
    /// Returns the separate networks, and for each of the excerpts' bodies in turn its network and its place there.
    pub fn all_in(excerpts: &[Excerpt]) -> (Vec<Self>, Vec<[usize; 2]>) {
        let (mut pieces, mut flows) = (Vec::<Body>::new(), Vec::new());
        for excerpt in excerpts {
            flows.extend(excerpt.flows.iter().map(|flow| (pieces.len() + flow.body as usize, flow)));
            pieces.extend(&excerpt.bodies);
        }
        let piece_of = BTreeMap::from_iter(flows.iter().map(|&(piece, flow)| (flow.from, piece)));
        let beyond = |flow: &Flow| piece_of.get(&flow.to?).copied();
        // Both cells of an inner face tell of it.
        flows.retain(|(_, flow)| beyond(flow).is_none() || flow.to > Some(flow.from));
        let [mut bodies, mut parts] = [(); 2].map(|()| Forest::new(pieces.len()));
        for (piece, flow) in &flows {
            beyond(flow).inspect(|&other| parts.join(*piece, other));
            beyond(flow).filter(|_| flow.is_firm).inspect(|&other| bodies.join(*piece, other));
        }
        let (part_of, count) = parts.labels();
        let (mut networks, mut homes) = (Vec::from_iter((0..count).map(|_| Self::default())), Vec::<[usize; 2]>::new());
        for (at, piece) in pieces.into_iter().enumerate() {
            let (part, first) = (part_of[at] as usize, bodies.root(at));
            let bodies = &mut networks[part].bodies;
            homes.push(if first == at { [part, bodies.len()] } else { homes[first] });
            if first == at { bodies.push(piece) } else { bodies[homes[at][1]].merge(piece) }
        }
        let unfed = BTreeSet::from_iter(excerpts.iter().flat_map(|it| &it.unfed).copied());
        for (piece, flow) in flows {
            let ([part, from], to) = (homes[piece], beyond(flow).map(|other| homes[other][1]));
            // The method leaves a film on ground that no source reaches. Kept at its head, that would be a spring, and fill the water below.
            let (law, [head, other]) = (flow.law, flow.heads);
            let is_stale =
                to.is_none() && flow.to.is_some_and(|it| unfed.contains(&it)) && law.loss(head, other)[0] < 0.0;
            let base = [head, if is_stale { law.gives_above().min(other) } else { other }];
            let edge = Edge { from, to, law, rows: [Some(flow.from), flow.to], base, places: [0; 2] };
            networks[part].edges.extend((to != Some(from)).then_some(edge));
        }
        (networks, homes)
    }

    /// Leaves of the ground that no water reaches only the lowest ways between the wells, the water and the outlets: those of a least
    /// spanning tree. The rest may be vast, and has no bearing on whether any water stays where it is. Returns the new place of each body.
    pub fn thin_out(&mut self) -> Vec<Option<usize>> {
        let (Self { bodies, edges }, outside) = (&*self, self.bodies.len());
        let is_needed = |at: usize| at == outside || bodies[at].is_fed || bodies[at].turnover > 0.0;
        let ends = |edge: &Edge| [edge.from, edge.to.unwrap_or(outside)];
        let is_way = |edge: &Edge| !matches!(edge.law, Law::Support { .. } | Law::Ramp { .. });
        // A body's heads differ, and it rises as a whole. So a way is as much higher as its cell is under the body's highest.
        let heads = |edge: &Edge| ends(edge).into_iter().zip(edge.base).filter(|&(at, _)| at != outside);
        let mut highest = vec![f64::NEG_INFINITY; outside];
        edges.iter().flat_map(heads).for_each(|(at, head)| highest[at] = highest[at].max(head));
        let level = |edge: &Edge| {
            let beyond = if edge.rows[1].is_some() && edge.to.is_none() { edge.base[1] } else { f64::NEG_INFINITY };
            edge.law.level().max(beyond) + heads(edge).map(|(at, head)| highest[at] - head).fold(0.0, f64::max)
        };
        let mut ways = Vec::from_iter((0..edges.len()).filter(|&at| is_way(&edges[at])));
        ways.sort_by(|&one, &other| level(&edges[one]).total_cmp(&level(&edges[other])));
        let (mut forest, mut tree) = (Forest::new(outside + 1), vec![BTreeMap::new(); outside + 1]);
        for at in ways {
            let [one, other] = ends(&edges[at]);
            if forest.root(one) != forest.root(other) {
                forest.join(one, other);
                _ = (tree[one].insert(other, at), tree[other].insert(one, at));
            }
        }
        let mut leaves = Vec::from_iter(0..outside);
        while let Some(leaf) = leaves.pop() {
            if tree[leaf].len() == 1 && !is_needed(leaf) {
                leaves.extend(tree[leaf].pop_first().map(|it| it.0).inspect(|&other| _ = tree[other].remove(&leaf)));
            }
        }
        let (mut count, is_kept) = (0.., |at: usize| is_needed(at) || !tree[at].is_empty());
        let places = Vec::from_iter((0..outside).map(|at| is_kept(at).then(|| count.next()).flatten()));
        let kept = edges.iter().enumerate().filter_map(|(at, edge)| {
            let [one, other] = ends(edge);
            (!is_way(edge) || is_needed(one) && is_needed(other) || tree[one].get(&other) == Some(&at)).then_some(())?;
            let to = if let Some(to) = edge.to { Some(places[to]?) } else { None };
            Some(Edge { from: places[one]?, to, ..*edge })
        });
        let bodies = bodies.iter().zip(&places).filter(|it| it.1.is_some()).map(|it| *it.0).collect();
        *self = Self { bodies, edges: kept.collect() };
        places
    }
}
