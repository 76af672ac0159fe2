//! Linear fixed points `x = M x + c`, which are stored and solved as `(I − M) x = c`.

mod links;
mod pagerank;

pub use links::Links;

use crate::{
    Result,
    error::ensure,
    matrix::Matrix,
    parallel::{self, CHUNK},
};

/// `I − M`.
pub(crate) fn complement(m: &Matrix, threads: usize) -> Result<Matrix> {
    let entries = |row: usize| {
        let row = row as u32;
        let negated = m.row(row).map(|(column, value)| (column, -value));
        let before = negated.clone().take_while(move |&(column, _)| column < row);
        before.chain([(row, 1.0 - m.get(row, row))]).chain(negated.filter(move |&(column, _)| column > row))
    };
    let lengths = parallel::try_map(threads, parallel::pieces(m.rows(), CHUNK), |mut piece| {
        piece.try_fold(0, |length, row| {
            ensure!(
                m.get(row as u32, row as u32) != 1.0,
                "row {row} (counting from 0) of M has 1 on its diagonal, so it does not determine its own unknown"
            );
            Ok(length + entries(row).count())
        })
    })?;
    Matrix::written(m.rows(), &lengths, threads, |_, rows, writer| {
        for row in rows {
            entries(row).for_each(|(column, value)| writer.push(column, value));
            writer.end_row();
        }
    })
}
