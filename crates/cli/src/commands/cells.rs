//! Telling the Python package which cells some coordinates mean, by the very rules of the solver.

use std::path::PathBuf;

use freewheel_layered::{Axis, between};
use serde::Deserialize;

use super::options::read_json;
use crate::{
    display::Output,
    exit::{Exit, Result},
};

/// Print the cell that holds each place along an axis, or -1, or else the cells whose centres lie between two ends
#[derive(clap::Args)]
pub struct Cells {
    /// A JSON file with a list of such questions
    questions: PathBuf,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Question {
    Holding { axis: String, centres: Vec<f64>, widths: Option<Vec<f64>>, places: Vec<f64> },
    Between { centres: Vec<f64>, ends: [f64; 2] },
}

impl Cells {
    pub fn run(self, output: Output) -> Result {
        let answer = |question| match question {
            Question::Holding { axis, centres, widths, places } => {
                let axis = Axis::new(&axis, centres, widths)?;
                Ok(places.into_iter().map(|place| axis.holding(place).map_or(-1, i64::from)).collect())
            }
            Question::Between { centres, ends } => Ok(between(&centres, ends).map(i64::from).collect()),
        };
        let questions: Vec<Question> = read_json(&self.questions)?;
        let answers = questions.into_iter().map(answer).collect::<Result<Vec<Vec<i64>>>>()?;
        output.result(&answers, || format!("{answers:?}"));
        Ok(Exit::Done)
    }
}
