//! A gallery model as one system, for export to other solvers.

use std::sync::Mutex;

use super::Gallery;
use crate::{Cutting, Layout, Result, System, Vector, kind::Terms, matrix::Matrix, parallel, storage::Scratch};

impl Gallery {
    /// Assembles the whole model, in temporary files if it is large. [`System::save`] then writes `A.npz` and `b.npy`.
    ///
    /// An inactive cell gets the equation `x = 0`, so that the unknowns keep their numbers.
    pub fn system(&self, threads: usize) -> Result<System> {
        let layout = Layout { overlap: 0, ..self.layout(&Cutting::default().sites, None)? };
        let rows = Matrix::check_shape(layout.unknowns, layout.unknowns, layout.nonzeros as usize)?;

        // Each patch is made twice, first for its rows' lengths, so that they need not all be held.
        let (mut starts, mut rhs) = (Scratch::<u64>::new(rows + 1)?, Scratch::<f64>::new(rows)?);
        let outputs = Mutex::new((&mut starts[1..], &mut rhs[..]));
        parallel::map(threads, layout.block_ids(), |block| {
            let (patch, values) = (self.patch(&layout, block), self.rhs(&layout, block));
            let (lengths, rhs) = &mut *outputs.lock().expect("no thread panics");
            for (point, (&id, &value)) in patch.ids.iter().zip(&*values).enumerate() {
                (lengths[id as usize], rhs[id as usize]) = (patch.row(point).0.len() as u64, value);
            }
        });
        (0..rows).for_each(|row| starts[row + 1] = starts[row] + starts[row + 1].max(1));

        let (mut columns, mut values) = (Scratch::new(starts[rows] as usize)?, Scratch::new(starts[rows] as usize)?);
        for row in (0..rows).filter(|&row| starts[row + 1] == starts[row] + 1) {
            (columns[starts[row] as usize], values[starts[row] as usize]) = (row as u32, 1.0);
        }
        let outputs = Mutex::new((&mut columns[..], &mut values[..]));
        parallel::map(threads, layout.block_ids(), |block| {
            let patch = self.patch(&layout, block);
            let (columns, values) = &mut *outputs.lock().expect("no thread panics");
            for (point, &id) in patch.ids[..patch.own_rows()].iter().enumerate() {
                let (points, entries) = patch.row(point);
                for (at, (&point, &value)) in (starts[id as usize] as usize..).zip(points.iter().zip(entries)) {
                    (columns[at], values[at]) = (patch.ids[point as usize] as u32, value);
                }
            }
        });
        let matrix = Matrix::compressed(starts.freeze(), columns.freeze(), values.freeze(), threads)?;
        let system = System::new(matrix, Vector::new(rhs.freeze().into(), threads)?, threads)?;
        if layout.nonlinear.is_some() { system.with_terms(self.terms(&layout, threads)) } else { Ok(system) }
    }

    fn terms(&self, layout: &Layout, threads: usize) -> Terms {
        let parts = parallel::map(threads, layout.block_ids(), |block| {
            let patch = self.patch(layout, block);
            (patch.ids[..patch.own_rows()].to_vec(), patch.terms.expect("the model is nonlinear"))
        });
        let mut places = vec![(0, 0); layout.unknowns as usize];
        for (block, (ids, _)) in parts.iter().enumerate() {
            ids.iter().enumerate().for_each(|(point, &id)| places[id as usize] = (block, point));
        }
        Terms::tabulate(parts[0].1.kind, places.len(), |row, terms| {
            let (block, point) = places[row];
            terms.extend_from_slice(parts[block].1.of(point));
        })
    }
}
