//! Small systems, cut for three sites.

use freewheel_iteration::UnitId;
use freewheel_model::{BlockId, Cutting, Flow, Gallery, Parts, SiteShare, System};

fn sites() -> Vec<SiteShare> {
    SiteShare::equal(["north", "middle", "south"])
}

pub fn block(index: u32) -> UnitId {
    BlockId(index).into()
}

pub fn basin(side: u32, blocks: u32) -> Parts {
    let gallery = Gallery::basin(side, 3);
    gallery.parts(&gallery.layout(&sites(), Some(blocks)).unwrap())
}

/// Flow with drift along a line: a nonsymmetric M-matrix.
pub fn line(rows: u32, blocks: u32) -> Parts {
    let (mut starts, mut columns, mut values) = (vec![0], Vec::new(), Vec::new());
    for i in 0..rows {
        for (j, value) in [(i.wrapping_sub(1), -1.2), (i, 2.01), (i + 1, -0.8)].into_iter().filter(|&(j, _)| j < rows) {
            columns.push(j);
            values.push(value);
        }
        starts.push(columns.len() as u32);
    }
    let system = System::from_csr(&starts, &columns, &values, (0..rows).map(|i| f64::from(i).cos()).collect()).unwrap();
    let cutting = Cutting { sites: sites(), blocks: Some(blocks), overlap: Some(2), ..Cutting::default() };
    system.cut(&cutting).unwrap().parts().unwrap()
}

pub fn transport(side: u32, flow: Flow, blocks: u32) -> Parts {
    let gallery = Gallery::Transport { side, seed: 3, flow, night: 0 };
    gallery.parts(&gallery.layout(&sites(), Some(blocks)).unwrap())
}
