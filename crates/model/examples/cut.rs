//! Times reading and cutting a system, and says how good the cut is.
//!
//!     cargo run --release --example cut -- FOLDER WORKERS [BLOCKS]

use std::{env, error::Error, thread, time::Instant};

use freewheel_model::{BlockId, Cutting, Input, SiteShare, System};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [path, workers, blocks @ ..] = &arguments[..] else { return Err("usage: cut FOLDER WORKERS [BLOCKS]".into()) };
    let (workers, blocks) = (workers.parse()?, blocks.first().map(|blocks| blocks.parse()).transpose()?);

    let start = Instant::now();
    let system = System::open(path, None, workers)?;
    let opened = start.elapsed();
    let sites = SiteShare::equal(["a", "b", "c"]);
    let input = &system.cut(&Cutting { sites, blocks, workers, threads: workers, ..Cutting::default() })?;
    let partitioned = start.elapsed();
    let layout = input.layout();
    let share = |worker| layout.block_ids().skip(worker).step_by(workers).map(|block| measure(input, block)).collect();
    let sizes: Vec<[usize; 5]> = thread::scope(|scope| {
        let threads: Vec<_> = (0..workers).map(|worker| scope.spawn(move || -> Vec<_> { share(worker) })).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no thread panics")).collect()
    });
    let done = start.elapsed();

    let (unknowns, blocks) = (layout.unknowns as f64, layout.blocks.len());
    let share = |field: usize| sizes.iter().map(|size| size[field]).sum::<usize>() as f64 / unknowns;
    let largest = sizes.iter().map(|size| size[0]).max().unwrap_or(0) as f64 * blocks as f64 / unknowns;
    println!("{unknowns} unknowns, symmetric {}, {:?}", layout.symmetric, layout.grid);
    println!("open {opened:.0?}, partition {:.0?}, patches {:.0?}", partitioned - opened, done - partitioned);
    println!(
        "{blocks} blocks, the largest {largest:.2} of the mean; overlap {}, stored {:.2}",
        layout.overlap,
        share(1)
    );
    println!("border {:.2}% of the unknowns, {:.3}% between sites", 100.0 * share(2), 100.0 * share(3));
    println!("{:.2}% of the rows lose a coupling of over a quarter of their diagonal", 100.0 * share(4));
    Ok(())
}

/// Own rows, stored rows, points next to the block, those of them at other sites, and rows that are cut strongly.
fn measure(input: &Input, block: BlockId) -> [usize; 5] {
    let (layout, patch) = (input.layout(), input.patch(block).expect("the block is not too large"));
    let abroad = patch.neighbours.iter().filter(|neighbour| layout.site_of(neighbour.block) != layout.site_of(block));
    let between_sites = abroad.map(|neighbour| neighbour.imports[0].len()).sum();
    let is_cut_strongly = |&point: &usize| {
        let (columns, values) = patch.row(point);
        let diagonal = columns.iter().position(|&column| column as usize == point).map_or(0.0, |at| values[at].abs());
        columns.iter().zip(values).any(|(&column, value)| column >= patch.within[0] && value.abs() > diagonal / 4.0)
    };
    let strong_cuts = (0..patch.own_rows()).filter(is_cut_strongly).count();
    [patch.own_rows(), input.rhs(block).len(), patch.shell(1).len(), between_sites, strong_cuts]
}
