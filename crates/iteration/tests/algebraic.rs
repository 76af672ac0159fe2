//! The algebraic hierarchies by themselves: blocks take their sweeps in step, under a top that is solved to the last digits.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use freewheel_iteration::hierarchy::{CoarsePart, Hierarchy, Progress, SetUp, algebraic, network};
use freewheel_model::{Cutting, Gallery, Layout, Parts, Patch, System};
use freewheel_numerics::{ConjugateResiduals, Csr, algebraic::Multigrid};

type Kind = fn(&Layout, Arc<Patch>) -> Box<dyn SetUp>;

const CLASSICAL: Kind = algebraic::set_up;
const NETWORK: Kind = network::set_up;

/// What a block's set-up heard and said, and what it left.
#[derive(Default)]
struct Block {
    heard: Vec<Vec<Bytes>>,
    said: Vec<Vec<Bytes>>,
    part: CoarsePart,
    hierarchy: Option<Box<dyn Hierarchy>>,
}

fn place_among_neighbours(of: &Patch, block: usize) -> usize {
    of.neighbours.iter().position(|neighbour| neighbour.block.index() == block).expect("the relation is mutual")
}

fn set_up(kind: Kind, parts: &Parts) -> Vec<Block> {
    let start = |patch: &Patch| kind(&parts.layout, Arc::new(patch.clone()));
    let mut set_ups: Vec<_> = parts.patches.iter().map(start).collect();
    let mut blocks: Vec<Block> = parts.patches.iter().map(|_| Block::default()).collect();
    let mut heard = vec![Vec::new(); blocks.len()];
    while blocks[0].hierarchy.is_none() {
        for (i, heard_now) in std::mem::replace(&mut heard, vec![Vec::new(); blocks.len()]).into_iter().enumerate() {
            match set_ups[i].advance(&heard_now) {
                Progress::Exchange(messages) => {
                    let to = parts.patches[i].neighbours.iter().map(|neighbour| neighbour.block.index());
                    to.zip(&messages).for_each(|(to, message)| heard[to].push(message.clone()));
                    blocks[i].said.push(messages);
                }
                Progress::Coarse(part) => blocks[i].part = part,
                Progress::Done(hierarchy) => blocks[i].hierarchy = Some(hierarchy),
                Progress::Working => {}
                Progress::Failed => panic!("block {i} could not be set up"),
            }
            blocks[i].heard.push(heard_now);
        }
    }
    blocks
}

/// How many sweeps bring the residual down by eight digits. Gives up at 300.
fn sweeps(kind: Kind, system: &System, blocks: u32, overlap: u32) -> usize {
    let cutting = Cutting { blocks: Some(blocks), overlap: Some(overlap), threads: 1, ..Cutting::default() };
    let parts = system.cut(&cutting).unwrap().parts().unwrap();
    let (mut hierarchies, coarse): (Vec<_>, Vec<_>) =
        set_up(kind, &parts).into_iter().map(|block| (block.hierarchy.unwrap(), block.part)).unzip();

    // A point that its owner does not list would be missing here.
    let owned =
        coarse.iter().enumerate().flat_map(|(i, part)| part.points.iter().filter(move |p| p.owner.index() == i));
    let numbers: BTreeMap<u64, u32> = owned.map(|point| point.id).zip(0..).collect();
    let places: Vec<Vec<u32>> =
        coarse.iter().map(|part| part.points.iter().map(|p| numbers[&p.id]).collect()).collect();
    let entries = coarse.iter().zip(&places).flat_map(|(part, places)| {
        part.entries.iter().map(|&(i, j, value)| (places[i as usize], places[j as usize], value))
    });
    let top = Csr::from_triplets(numbers.len(), numbers.len(), entries);
    let (mut multigrid, mut krylov) = (Multigrid::new(top.view()), ConjugateResiduals::default());
    let (mut u, mut r) = (vec![0.0; numbers.len()], vec![0.0; numbers.len()]);

    hierarchies.iter_mut().zip(&parts.rhs).for_each(|(hierarchy, rhs)| hierarchy.begin(rhs.clone()));
    for sweep in 0..300 {
        let mut b = vec![0.0; u.len()];
        for (hierarchy, places) in hierarchies.iter_mut().zip(&places) {
            places.iter().zip(hierarchy.share()).for_each(|(&place, share)| b[place as usize] += share);
        }
        top.view().residual(&b, &u, &mut r);
        krylov.improve(top.view(), (&mut u, &mut r), (1e-4, 30), |r, z| multigrid.correct(r, z));
        let seen_by = |i: usize| Vec::from_iter(places[i].iter().map(|&place| u[place as usize]));
        let values: Vec<_> = hierarchies.iter_mut().enumerate().map(|(i, block)| block.values(&seen_by(i))).collect();
        if relative_residual(&parts, &parts.assemble(&values)) < 1e-8 {
            return sweep;
        }
        hierarchies.iter_mut().enumerate().for_each(|(i, hierarchy)| _ = hierarchy.relax(&seen_by(i)));
        for (i, patch) in parts.patches.iter().enumerate() {
            for (k, to) in patch.neighbours.iter().map(|neighbour| neighbour.block.index()).enumerate() {
                let detail = hierarchies[i].export(k);
                hierarchies[to].import(place_among_neighbours(&parts.patches[to], i), &detail);
            }
        }
    }
    300
}

fn relative_residual(parts: &Parts, x: &[f64]) -> f64 {
    let (mut residual, mut load) = (0.0, 0.0);
    for (patch, rhs) in parts.patches.iter().zip(&parts.rhs) {
        for (i, b) in rhs[..patch.own_rows()].iter().enumerate() {
            let (columns, values) = patch.row(i);
            let flow: f64 =
                columns.iter().zip(values).map(|(&j, value)| value * x[patch.ids[j as usize] as usize]).sum();
            (residual, load) = (residual + (b - flow).powi(2), load + b * b);
        }
    }
    (residual / load).sqrt()
}

fn gallery(name: &str) -> System {
    name.parse::<Gallery>().unwrap().system(1).unwrap()
}

/// Upwind transport across a square, with a little dispersion. Every third row has its sign changed.
fn transport(side: u32) -> System {
    let mut entries = Vec::new();
    for (i, row, column) in (0..side * side).map(|i| (i, i / side, i % side)) {
        let (sign, across) = (if i % 3 == 0 { -1.0 } else { 1.0 }, (f64::from(row) / 9.0).sin());
        let neighbours = [
            (row > 0, i.wrapping_sub(side), 1.0),
            (row + 1 < side, i + side, 0.0),
            (column > 0, i.wrapping_sub(1), across.max(0.0)),
            (column + 1 < side, i + 1, (-across).max(0.0)),
        ];
        for (is_inside, j, inflow) in neighbours {
            entries.push((i, i, sign * (inflow + 0.05)));
            entries.extend(is_inside.then_some((i, j, -sign * (inflow + 0.05))));
        }
    }
    let a = Csr::from_triplets((side * side) as usize, (side * side) as usize, entries);
    System::from_csr(&a.starts, &a.columns, &a.values, vec![1.0; a.height()]).unwrap()
}

#[test]
fn more_blocks_take_no_more_sweeps() {
    let basin = gallery("basin:side=96");
    let counts = [1, 4, 36].map(|blocks| sweeps(CLASSICAL, &basin, blocks, 8));
    assert!(counts.iter().all(|&count| count <= 16), "{counts:?} sweeps");
}

#[test]
fn any_overlap_serves_on_a_shuffled_mesh() {
    let mesh = gallery("mesh:side=48");
    let counts = [0, 1, 3, 12].map(|overlap| sweeps(CLASSICAL, &mesh, 9, overlap));
    assert!(counts[0] <= 120 && counts[1] <= 50 && counts[2] <= 25 && counts[3] <= 25, "{counts:?} sweeps");
}

#[test]
fn blocks_may_have_only_a_few_rows() {
    let counts = [0, 2].map(|overlap| sweeps(CLASSICAL, &gallery("mesh:side=8"), 150, overlap));
    assert!(counts.iter().all(|&count| count <= 100), "{counts:?} sweeps");
}

#[test]
fn transport_converges_with_rows_of_either_sign() {
    let counts = [0, 8].map(|overlap| sweeps(CLASSICAL, &transport(150), 16, overlap));
    assert!(counts[0] <= 80 && counts[1] <= 20, "{counts:?} sweeps");
}

#[test]
fn a_network_takes_as_few_sweeps_in_any_ground_and_any_number_of_blocks() {
    for model in ["basin:side=80", "contrast:side=80", "channels:side=80", "ragged:side=80", "mesh:side=64"] {
        let counts = [1, 16].map(|blocks| sweeps(NETWORK, &gallery(model), blocks, 8));
        assert!(counts.iter().all(|&count| count <= 24), "{model}: {counts:?} sweeps");
    }
}

#[test]
fn a_network_may_have_tiny_blocks_and_a_narrow_overlap() {
    let counts =
        [(8, 150), (48, 9)].map(|(side, blocks)| sweeps(NETWORK, &gallery(&format!("mesh:side={side}")), blocks, 2));
    assert!(counts.iter().all(|&count| count <= 50), "{counts:?} sweeps");
}

/// Along a channel, coarse points would soon lie far outside a neighbour's overlap.
#[test]
fn gravel_that_crosses_a_border_is_not_mistaken_for_the_clay_around_it() {
    let channels = gallery("channels:side=96");
    let counts = [CLASSICAL, NETWORK].map(|kind| sweeps(kind, &channels, 9, 2));
    assert!(counts[0] <= 16 && counts[1] <= 26, "{counts:?} sweeps");
}

fn mesh_parts() -> Parts {
    gallery("mesh:side=48").cut(&Cutting { blocks: Some(9), ..Cutting::default() }).unwrap().parts().unwrap()
}

#[test]
fn a_successor_that_hears_the_same_says_the_same() {
    let parts = mesh_parts();
    for kind in [CLASSICAL, NETWORK] {
        let lost = set_up(kind, &parts).swap_remove(4);
        let mut successor = kind(&parts.layout, Arc::new(parts.patches[4].clone()));
        let (mut said, mut part) = (Vec::new(), None);
        for heard in &lost.heard {
            match successor.advance(heard) {
                Progress::Exchange(messages) => said.push(messages),
                Progress::Coarse(coarse) => part = Some(coarse),
                _ => {}
            }
        }
        assert!(said.len() > 2 && said == lost.said && part == Some(lost.part));
    }
}

#[test]
fn a_message_cut_short_fails_the_set_up_and_nothing_else() {
    let parts = mesh_parts();
    for kind in [CLASSICAL, NETWORK] {
        let heard = set_up(kind, &parts).swap_remove(4).heard;
        for step in (0..heard.len()).filter(|&step| heard[step].iter().any(|message| !message.is_empty())) {
            let mut set_up = kind(&parts.layout, Arc::new(parts.patches[4].clone()));
            heard[..step].iter().for_each(|heard| _ = set_up.advance(heard));
            let cut: Vec<Bytes> = heard[step].iter().map(|message| message.slice(..message.len() / 2)).collect();
            assert!(matches!(set_up.advance(&cut), Progress::Failed), "step {step}");
        }
    }
}
