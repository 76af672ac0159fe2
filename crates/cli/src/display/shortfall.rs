//! The wells that got less than they asked for.

use freewheel_api::json::{ShortWell, Shortfall};

use super::{count, done, hint, many, table::table};

/// So many are shown under a result. Its JSON has the rest.
const MOST_SHOWN: usize = 10;

pub fn shortfall(shortfall: &Shortfall) -> String {
    match shortfall.count {
        0 => done("Every well got all that it asked for."),
        _ => wells(&shortfall.wells) + &hint(short_wells(shortfall)),
    }
}

/// To go under a result.
pub fn largest_shortfalls(shortfall: Option<&Shortfall>) -> String {
    let Some(shortfall) = shortfall else { return String::new() };
    let shown = &shortfall.wells[..shortfall.wells.len().min(MOST_SHOWN)];
    match shortfall.count - shown.len() as u64 {
        0 => wells(shown),
        more => wells(shown) + &hint(format!("and {} more; see --json", count(more))),
    }
}

/// In one line.
pub fn short_wells(Shortfall { count, total, wells }: &Shortfall) -> String {
    let worst = |it: &ShortWell| {
        let the_one = if it.name.is_some() { "" } else { "the one at " };
        format!("; {the_one}{} got {} of {}", place(it), rate(it.got), rate(it.asked))
    };
    let worst = wells.first().map(worst).unwrap_or_default();
    format!("{} ran dry, and got {} less than was asked for{worst}", many(*count, "well"), rate(*total))
}

fn wells(wells: &[ShortWell]) -> String {
    let row = |it: &ShortWell| {
        [format!("  {}", place(it)), it.boundary.to_string(), rate(it.asked), rate(it.got), rate(it.lack())]
    };
    table(["  WELL THAT RAN DRY", "BOUNDARY", ">ASKED", ">GOT", ">SHORTFALL"], wells.iter().map(row))
}

/// With no coordinates, its cell is given as `fetch --zone` takes it.
fn place(well: &ShortWell) -> String {
    let cell = well.place.clone().unwrap_or_else(|| match (well.row, well.column, well.layer) {
        (Some(row), Some(column), Some(layer)) => format!("row={row},column={column},layer={layer}"),
        _ => format!("unknown={}", well.unknown),
    });
    well.name.as_ref().map(|name| format!("{name:?} at {cell}")).unwrap_or(cell)
}

fn rate(rate: f64) -> String {
    format!("{:?}", rate as f32)
}
