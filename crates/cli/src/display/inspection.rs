//! What was found in a matrix.

use console::style;
use freewheel_api::json::{Dominance, Finding, Inspection};

use super::{count, many, table::facts};

pub fn inspection(found: &Inspection) -> String {
    let kind = found.nonlinear.as_ref().map_or("A linear system".into(), |kind| format!("A nonlinear system ({kind})"));
    let headline =
        format!("{kind} of {}, with {}.\n", many(found.unknowns, "unknown"), many(found.nonzeros, "nonzero"));
    let grid = found.grid.map(|[rows, columns, layers]| format!(", tiles of a {rows} × {columns} × {layers} grid"));
    let units = if found.rescaled { ", once its rows and columns are rescaled" } else { "" };
    let methods = Vec::from_iter(found.methods.iter().map(|method| method.name()));
    let fallbacks =
        (methods.len() > 1).then(|| style(format!("  (then {})", methods[1..].join(", "))).dim().to_string());
    headline
        + &facts([
            ("blocks", count(found.blocks.into()) + &grid.unwrap_or_default()),
            ("symmetry", format!("{}{units}", if found.symmetric { "symmetric" } else { "not symmetric" })),
            ("signs", signs(found)),
            ("rows", dominance(found.rows, "row")),
            ("columns", dominance(found.columns, "column")),
            ("loose parts", loose_parts(found)),
            ("method", format!("{}{}", style(methods[0]).bold(), fallbacks.unwrap_or_default())),
            ("convergence", finding(&found.convergence)),
            ("error bound", finding(&found.error_bound)),
        ])
}

fn signs(found: &Inspection) -> String {
    let diagonal = match found.negative_diagonals {
        0 => "positive".into(),
        all if all == found.unknowns => "negative".into(),
        some => format!("negative in {}", many(some, "row")),
    };
    let like = match found.like_signed_couplings {
        0 => "no coupling has".into(),
        1 => "1 coupling has".into(),
        some => format!("{} couplings have", count(some)),
    };
    format!("the diagonal is {diagonal}; {like} its sign")
}

fn dominance(Dominance { dominant, balanced, outweighed, worst_ratio, worst_at }: Dominance, line: &str) -> String {
    let counts = [(dominant, "dominant"), (balanced, "balanced"), (outweighed, "outweighed")];
    let counts =
        counts.iter().filter(|(number, _)| *number > 0).map(|(number, how)| format!("{} {how}", count(*number)));
    let worst = match worst_ratio - 1.0 {
        _ if outweighed == 0 && balanced > 0 => String::new(),
        _ if outweighed == 0 => format!("  (the rest is at most {worst_ratio:.4} of the diagonal)"),
        excess => format!("  (by {excess:.1e} of the diagonal in {line} {})", count(worst_at)),
    };
    format!("{}{}", Vec::from_iter(counts).join(", "), style(worst).dim())
}

fn loose_parts(found: &Inspection) -> String {
    found.first_loose_row.map_or("none found".into(), |first| {
        let (parts, rows) = (many(found.loose_parts, "part"), many(found.loose_rows, "row"));
        let first = found.first_loose_cell.as_ref().map_or(format!("row {}", count(first)), |it| format!("at {it}"));
        format!("{parts} tied to no boundary, with {rows}; the first is {first}")
    })
}

fn finding(Finding { guaranteed, in_exact_arithmetic, reason }: &Finding) -> String {
    let verdict = match (guaranteed, in_exact_arithmetic) {
        (true, _) => style("guaranteed").green(),
        (false, true) => style("in exact arithmetic"),
        (false, false) => style("not guaranteed").yellow(),
    };
    format!("{}: {reason}", verdict.bold())
}
