//! A model that `import` has *fitted* to MODFLOW's heads, by taking out dry cells or by changing faces and wells, is right only for
//! the values that it was imported with. Its variable [`Origin::FITTED`] is a checksum of those.
//!
//! That is of the numbers and not of the files, so a copy with other chunks, codecs or order of dimensions is as good.

use freewheel_model::{Origin, Result, mix};

use crate::{
    boundaries::KINDS,
    store::{Store, Variable},
    times::Times,
    variables::{is_of_the_aquifer, is_stress},
};

const ROWS_AT_ONCE: u64 = 256;

/// Refuses a fitted store whose values have changed.
pub(crate) fn check(store: &Store) -> Result<()> {
    match store.get(Origin::FITTED) {
        Some(stated) if stated.list("layer", 1)? != [checksum(store)?] => Err(Origin::misfit()),
        _ => Ok(()),
    }
}

/// A whole number that float64 holds exactly.
pub(crate) fn checksum(store: &Store) -> Result<f64> {
    let counts = |name: &str| is_stress(name) || is_of_the_aquifer(name) || ["dy", "dx", "transient"].contains(&name);
    let times = store.get("time").filter(|time| !time.is_scalar()).map(|_| Times::of_coordinate(store)).transpose()?;
    let of_times = times.unwrap_or_default().durations.iter().fold(0, |hash, it| mix(hash ^ it.to_bits()));
    let mut counted = store.variables().filter(|it| it.name != Origin::FITTED && counts(&it.name));
    let sum = counted.try_fold(of_times, |sum, it| sum_of(it).map(|it| it.wrapping_add(sum)))?;
    Ok((sum >> 11) as f64)
}

fn sum_of(variable: &Variable) -> Result<u64> {
    let name = variable.name.bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte)));
    let (length, mut sum) = (|axis| variable.length(axis).unwrap_or(1), 0_u64);
    let axes = ["time", "y", "x", "layer", "well", KINDS[0].dimension, KINDS[1].dimension, KINDS[2].dimension];
    let mut part = axes.map(|axis| (axis, 0..length(axis)));
    for step in 0..length("time") {
        for row in (0..length("y")).step_by(ROWS_AT_ONCE as usize) {
            (part[0].1, part[1].1) = (step..step + 1, row..length("y").min(row + ROWS_AT_ONCE));
            let shape = part.each_ref().map(|(_, range)| (range.end - range.start) as usize);
            variable.read(part.clone())?.for_each_given(shape, |index, value| {
                let place = index.iter().zip(&part).map(|(&at, (_, range))| range.start + at as u64);
                // A chunk of negative zeros may be left out, and read as positive ones.
                let words = place.chain([(value + 0.0).to_bits()]);
                sum = sum.wrapping_add(words.fold(name, |hash, word| mix(hash ^ word)));
            });
        }
    }
    Ok(sum)
}
