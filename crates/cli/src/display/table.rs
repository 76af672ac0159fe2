//! Columns that line up.

use console::{Alignment, measure_text_width, pad_str, style};

/// A heading that begins with `>` is of a column of numbers, which line up on the right.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let titles = headings.map(|heading| style(heading.trim_start_matches('>')).dim().to_string());
    let rows: Vec<_> = std::iter::once(titles).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| measure_text_width(&row[column])).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cell = |column: usize| {
            let side = if headings[column].starts_with('>') { Alignment::Right } else { Alignment::Left };
            pad_str(&row[column], widths[column], side, None)
        };
        (0..N).map(cell).collect::<Vec<_>>().join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

/// Named facts, indented under a headline.
pub fn facts<'a>(facts: impl IntoIterator<Item = (&'a str, String)>) -> String {
    facts.into_iter().map(|(name, fact)| format!("  {}  {fact}\n", style(format!("{name:<17}")).dim())).collect()
}
