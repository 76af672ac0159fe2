//! Checks on what a caller hands in.

use freewheel_numerics::CsrView;

use crate::Error;

type Result = std::result::Result<(), Error>;

/// The factorisations index their entries with signed 32-bit integers.
const MOST_ENTRIES: usize = i32::MAX as usize;

fn require(holds: bool, complaint: impl FnOnce() -> String) -> Result {
    if holds { Ok(()) } else { Err(Error::BadInput(complaint())) }
}

pub(crate) fn pattern(a: CsrView) -> Result {
    let (height, entries) = (a.starts.len().saturating_sub(1), a.columns.len());
    require(height == a.width, || format!("A: it must be square, but has {height} rows and {} columns", a.width))?;
    require(height > 0, || "A: it has no rows".into())?;
    require(entries <= MOST_ENTRIES, || format!("A: its {entries} entries are too many for one process"))?;
    require(a.starts[0] == 0 && a.starts.is_sorted() && a.starts[height] as usize == entries, || {
        format!("A: the starts of its rows must rise from its first entry to the end of all {entries}")
    })?;
    let mut last_seen_in = vec![usize::MAX; height];
    for i in 0..height {
        for &j in &a.columns[a.starts[i] as usize..a.starts[i + 1] as usize] {
            let complaint = |what| format!("A: row {i} (counting from 0) {what} column {j}");
            require((j as usize) < height, || complaint("has an entry outside the matrix, in"))?;
            let is_new = std::mem::replace(&mut last_seen_in[j as usize], i) != i;
            require(is_new, || complaint("has two entries, which should be summed, in"))?;
        }
    }
    Ok(())
}

/// The pattern must have been checked.
pub(crate) fn values(a: CsrView) -> Result {
    let (given, entries) = (a.values.len(), a.columns.len());
    require(given == entries, || format!("A: {given} values were given for its {entries} entries"))?;
    (0..a.height()).try_for_each(|i| {
        let values = a.row(i).1;
        let complaint = |what| format!("A: row {i} (counting from 0) has {what}");
        require(values.iter().all(|value| value.is_finite()), || complaint("an entry that is NaN or infinite"))?;
        require(values.iter().any(|&value| value != 0.0), || complaint("no nonzero diagonal entry, nor any other"))
    })
}

pub(crate) fn vector(name: &str, values: &[f64], unknowns: usize) -> Result {
    let given = values.len();
    require(given == unknowns, || format!("{name}: it has {given} values, but the matrix has {unknowns} rows"))?;
    let bad = values.iter().position(|value| !value.is_finite());
    bad.map_or(Ok(()), |i| Err(Error::BadInput(format!("{name}: value {i} (counting from 0) is {}", values[i]))))
}
