//! The CSV file of a series. It takes the place of an earlier table only once it is whole.

use std::{fs::File, path::Path};

use freewheel_model::Draft;

use super::options::check_extension;
use crate::exit::{Context, Result};

pub struct Table {
    place: Place,
    rows: Vec<Vec<String>>,
}

enum Place {
    File(Draft),
    /// Such as /dev/stdout.
    Stream(File),
}

impl Table {
    pub fn begin(path: &Path) -> Result<Self> {
        check_extension(path, "csv")?;
        Draft::check_unprotected(path).trying_to("begin the table")?;
        let creating = format!("create {}", path.display());
        let place = match Draft::is_stream(path) {
            true => Place::Stream(File::options().append(true).open(path).trying_to(creating)?),
            false => Place::File(Draft::begin(path).trying_to("begin the table")?),
        };
        Ok(Self { place, rows: Vec::new() })
    }

    pub fn push(&mut self, row: Vec<String>) {
        self.rows.push(row.into_iter().map(never_a_formula).collect());
    }

    /// The columns beyond these headings are numbered values.
    pub fn finish(self, headings: &[&str]) -> Result<()> {
        let width = self.rows.iter().map(Vec::len).max().unwrap_or(headings.len());
        let values = (0..width - headings.len()).map(|index| format!("value_{index}"));
        let headings = Vec::from_iter(headings.iter().map(ToString::to_string).chain(values));
        let mut writer = csv::Writer::from_writer(match &self.place {
            Place::File(draft) => draft.file(),
            Place::Stream(file) => file,
        });
        for mut row in [headings].into_iter().chain(self.rows) {
            row.resize(width, String::new());
            writer.write_record(row).trying_to("write the table")?;
        }
        writer.flush().trying_to("write the table")?;
        drop(writer);
        match self.place {
            Place::File(draft) => draft.finish().trying_to("write the table"),
            Place::Stream(_) => Ok(()),
        }
    }
}

/// A spreadsheet would carry out such text, unless an apostrophe comes first.
fn never_a_formula(cell: String) -> String {
    let is_a_formula = cell.trim_start().starts_with(['=', '+', '-', '@']) && cell.parse::<f64>().is_err();
    if is_a_formula { format!("'{cell}") } else { cell }
}
