//! Times each phase of a snapshot, on one thread.
//!
//! `cargo run --release -p freewheel-certificate --example snapshot -- MODEL.zarr HEADS.npy BLOCKS [REPEATS [TALLIES.json]]`
//!
//! The heads are those that `freewheel solve` wrote. A transient model is taken at its first step, from and at those heads.

#[allow(dead_code)]
#[path = "../../iteration/tests/rehearsal/stores.rs"]
mod stores;

use std::{collections::BTreeMap, error::Error, fs, hint::black_box, sync::Arc, time::Instant};

use freewheel_certificate::{Equations, Frozen, Territory};
use freewheel_model::{Cutting, Hash, Packed, Parts, Slab, Trimmer};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [store, heads, blocks, rest @ ..] = &arguments[..] else { return Err("give a store, heads and blocks".into()) };
    let repeats = rest.first().map_or(Ok(5), |it| it.parse())?;
    let cutting = Cutting { blocks: Some(blocks.parse()?), ..Cutting::default() };
    let Parts { layout, patches, rhs } = stores::parts_of_store(store, &cutting)?;
    let file = fs::read(heads)?;
    let all = file[file.len() - 8 * layout.unknowns as usize..].as_chunks().0;
    let patches = Vec::from_iter(patches.into_iter().map(Arc::new));
    let heads = Vec::from_iter(patches.iter().map(|patch| {
        Slab::from_iter(patch.ids.listed()[..patch.own_rows()].iter().map(|&id| f64::from_le_bytes(all[id as usize])))
    }));
    let (blocks, cells) = (patches.len(), heads.iter().map(|it| it.len()).sum::<usize>());
    println!("{cells} cells; ns a cell, at best");
    let timer = Timer { blocks, cells, repeats };

    let hash = Hash::default();
    let mut equations = timer.time("ownership", |block| {
        let patch = patches[block].clone();
        Equations::new(&Territory::of(&layout, patch.block), patch, hash, rhs[block].clone(), hash)
            .balancing_water(true)
    });
    if patches[0].stored_tile().is_some_and(|(tile, _)| tile.storage.is_some()) {
        let rows = Vec::from_iter(patches.iter().map(|patch| patch.encode()));
        equations = timer.time("step's right-hand side", |block| {
            equations[block].clone().after(&rows[block], heads[block].bytes().clone(), hash, false).unwrap()
        });
    }
    timer.time("residual of zero", |block| equations[block].rhs_squared());
    let flows = timer.time("outer flows", |block| equations[block].outer_flows_squared(&heads[block]));
    let noise = 2e-9 * (flows.iter().sum::<f64>() / cells as f64).sqrt();
    let trimmers = timer.time("trimmer's set-up", |block| Trimmer::new(&patches[block]));
    let trimmed = timer.time("copying and trimming", |block| {
        let mut values = heads[block].to_vec();
        trimmers[block].trim(&mut values, noise);
        Slab::from(values)
    });
    let frozen = timer.time("hashing", |block| Frozen::new(equations[block].clone(), trimmed[block].clone()));
    let packed = timer.time("packing", |block| Packed::new(trimmed[block].bytes().clone()));
    timer.time("checking a copy", |block| packed[block].matches(frozen[block].hash()));
    let mut borders = vec![BTreeMap::new(); blocks];
    for (from, frozen) in layout.block_ids().zip(&frozen) {
        frozen.borders().for_each(|(to, border)| _ = borders[to.index()].insert(from, border));
    }
    let tallies = timer.time("tally", |block| frozen[block].tally(&borders[block]).unwrap());
    if let Some(path) = rest.get(1) {
        fs::write(path, serde_json::to_string_pretty(&(flows, tallies))?)?;
    }
    Ok(())
}

struct Timer {
    blocks: usize,
    cells: usize,
    repeats: usize,
}

impl Timer {
    fn time<T>(&self, name: &str, work: impl Fn(usize) -> T) -> Vec<T> {
        let (mut best, mut results) = (vec![f64::INFINITY; self.blocks], Vec::new());
        for _ in 0..self.repeats {
            results.clear();
            for (block, best) in best.iter_mut().enumerate() {
                let start = Instant::now();
                results.push(black_box(work(block)));
                *best = best.min(start.elapsed().as_secs_f64());
            }
        }
        println!("{:7.1} {name}", 1e9 * best.iter().sum::<f64>() / self.cells as f64);
        results
    }
}
