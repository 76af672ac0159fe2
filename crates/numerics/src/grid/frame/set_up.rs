//! From a frame's cells to its levels, its coarse points and its ring.

use super::{
    Frame, Shape,
    border::Border,
    drift::Drift,
    levels::{AnyLevels, Descent, Levels},
    points::Points,
    ring::{Follower, Ring},
};
use crate::grid::{
    Cell, Place, Plan,
    coarsening::{
        lines::{self, Between, Survey},
        weights::{Keep, coarsen},
    },
    cycle::{Finest, Smoother, Smoothing},
    knob,
    network::{Column, Network},
};

/// Sets the cells of one of the plan's columns, from the top down. They come as absent ones.
type Read<'a> = &'a mut dyn FnMut(usize, &mut [Cell]);

impl Frame {
    pub const MOST_LAYERS: usize = 128;

    /// How many slots a column has.
    pub fn width(layers: usize) -> usize {
        layers.next_power_of_two()
    }

    /// # Panics
    /// If there are too many layers.
    pub fn new(shape: Shape, plan: Plan, layers: usize, neighbours: &[Shape], read: Read) -> Self {
        let build = match Self::width(layers) {
            2 => build::<2>,
            4 => build::<4>,
            8 => build::<8>,
            _ => panic!("a frame cannot have {layers} layers"),
        };
        build(shape, plan, neighbours, read)
    }
}

fn build<const N: usize>(shape: Shape, plan: Plan, neighbours: &[Shape], read: Read) -> Frame {
    let find = plan.finder(&shape);
    let (a, sideways, is_unknown) = network::<N>(plan, &find, read);
    let links = |i: usize| sideways[i] + a.below[i] + a.below[i].lowered(1);
    let present = Vec::from_iter((0..a.len()).map(|i| Column::ZERO.less_than(links(i))));
    let (on_lines, mut betweens) = lines::choose(&Survey { a: &a, present: &present, sideways: &sideways, find: &find }, &shape);
    let Descent { p, mut coarser, stays, origins, on_tile } = Descent::new(&a, &present, &shape, &on_lines, |_, origins, a, present| {
        coarsen(a, present, &shape, Keep::AtLeast(&Vec::from_iter(origins.iter().map(|&i| on_lines[i as usize]))))
    });

    let cells = |i: usize| {
        let cell = |layer: usize| Cell { below: a.below[i].0[layer], is_unknown: is_unknown[i][layer], ..Cell::default() };
        (0..N).map(cell).collect()
    };
    let points = Points::new(&shape, &coarser.bottom.level.a().plan, &origins, &on_lines, cells);

    let mut coarsest = vec![0; a.len()];
    origins.iter().enumerate().for_each(|(k, &i)| coarsest[i as usize] = k);
    betweens.sort_by_key(|between| a.plan.places[between.column]);
    betweens.dedup_by_key(|between| between.column);
    let followers = |is_wanted: &dyn Fn(Place) -> bool| {
        let mut followers = Vec::new();
        for &Between { column, ends, weights } in betweens.iter().filter(|it| is_wanted(a.plan.places[it.column])) {
            followers.extend((0..N).filter(|&layer| is_unknown[column][layer]).map(|layer| Follower {
                slot: (column * N + layer) as u32,
                // An end that is no point has no weight.
                points: ends.map(|end| points.of(coarsest[end] * N + layer).unwrap_or(0)),
                weights: weights.map(|weights| weights.0[layer]),
                conductance: sideways[column].0[layer] / 4.0,
            }));
        }
        followers
    };
    let across = |from: &Shape, to: &Shape| followers(&|place| from.owns(place) && to.is_on_ring(place));
    let ring = Ring::new(neighbours.iter().map(|theirs| [across(theirs, &shape), across(&shape, theirs)]));

    let interpolations = Vec::from_iter([&p].into_iter().chain(coarser.stages.iter().map(|stage| &stage.p)));
    let (border, slots) = (Border::new(&shape, &a, &interpolations), N * a.len());
    let is_own = a.plan.places.iter().map(|&place| shape.owns(place)).collect();
    let levels = Levels {
        finest: Finest { smoother: Smoother::new(a, Smoothing { sweeps: knob("S0", 2.0) as usize, omega: knob("O0", 1.4) }), p, is_own },
        own_residual: coarser.first().b.clone(),
        coarser,
        present,
        stays,
        on_lines,
        border,
        shape: shape.clone(),
        on_tile,
        over: knob("OVER", 1.25),
    };
    Frame {
        x: vec![0.0; slots],
        r: vec![0.0; slots],
        drift: Drift::default(),
        coarse: vec![0.0; points.cells.len()],
        matrix: levels.coarse_matrix(&shape, &points),
        levels: Box::new(levels),
        points,
        ring,
        shape,
    }
}

/// The finest level, each cell's sideways conductance, and whether it is an unknown.
fn network<const N: usize>(
    plan: Plan,
    find: &impl Fn(Place) -> Option<usize>,
    read: Read,
) -> (Network<N>, Vec<Column<N>>, Vec<[bool; N]>) {
    let columns = plan.places.len();
    let [mut below, mut ground, mut sideways] = [(); 3].map(|()| Vec::with_capacity(columns));
    let (mut ends, mut edges) = (Vec::with_capacity(2 * columns), Vec::with_capacity(2 * columns));
    let mut is_unknown = Vec::with_capacity(columns);
    for (i, &[row, column]) in plan.places.iter().enumerate() {
        let mut cells = [Cell::default(); N];
        read(i, &mut cells);
        below.push(Column(cells.map(|cell| cell.below)));
        ground.push(Column(cells.map(|cell| cell.ground)));
        sideways.push(Column(cells.map(|cell| cell.sideways)));
        is_unknown.push(cells.map(|cell| cell.is_unknown));
        let faces = [([row, column + 1], cells.map(|cell| cell.east)), ([row + 1, column], cells.map(|cell| cell.south))];
        for (beyond, conductances) in faces {
            if let Some(j) = find(beyond) {
                ends.push([i as u32, j as u32]);
                edges.push(Column(conductances));
            }
        }
    }
    (Network::new(plan, &ends, edges, below, ground), sideways, is_unknown)
}
