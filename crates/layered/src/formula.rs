//! A variable that has no chunks, because its attribute `freewheel_formula` names a model whose values are computed as they are read.
//!
//! Benchmarks at full size use this, since their machines have no room for a store of 2 billion cells.

use freewheel_model::{Province, Result, Tile};
use zarrs::array::ArraySubset;

use crate::{description::is_description, folder::Folder, invalid, seal::files_of, store::Variable};

// It gains room: the province's store takes 1 MB in place of about 90 GB (journal/province-at-full-size.md). It is off
// unless a variable has it, since it can give only the gallery's province. Use it only in benchmarks.
pub(crate) const ATTRIBUTE: &str = "freewheel_formula";

/// Other readers of Zarr would take the chunks, where we take the formula.
pub(crate) fn check_has_no_chunks(variable: &Variable, folder: &Folder) -> Result<()> {
    let name = &variable.name;
    if variable.attribute(ATTRIBUTE).is_some() && !files_of(&folder.location, name)?.iter().all(|it| is_description(it))
    {
        return Err(invalid!("{name} has both chunks and the attribute {ATTRIBUTE}; remove whichever is not meant"));
    }
    Ok(())
}

/// The values of a window that lies within the variable.
pub(crate) fn values(variable: &Variable, formula: &str, window: &ArraySubset) -> Result<Vec<f64>> {
    let (province, ranges) = (formula.parse::<Province>()?, window.to_ranges());
    let shape = ["y", "x", "layer"].into_iter().zip(province.shape());
    let misfit = || invalid!("{formula} has no variable {} of this shape", variable.name);
    let fits = shape
        .zip(&variable.dimensions)
        .all(|((axis, length), own)| own == axis && variable.length(axis) == Some(length));
    let [rows, columns, ..] = &ranges[..] else { return Err(misfit()) };
    let [rows, columns] = [rows, columns].map(|range| range.start as u32..range.end as u32);
    let values =
        (fits && !window.is_empty()).then(|| province.variable(&variable.name, &Tile { rows, columns })).flatten();
    let values = values.map(|all| match (ranges.get(2), province.shape()[2] as usize) {
        (Some(layers), depth) if layers.end - layers.start < depth as u64 => all
            .chunks_exact(depth)
            .flat_map(|column| &column[layers.start as usize..layers.end as usize])
            .copied()
            .collect(),
        _ => all,
    });
    values.filter(|values| values.len() == window.num_elements_usize()).ok_or_else(misfit)
}
