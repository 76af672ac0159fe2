//! Reading a layered groundwater model's result in its own terms: heads at places, and a water budget.

use freewheel_api::{
    ReadBy,
    json::{Selection, Well, Which},
};

use crate::{
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Result},
};

/// Read a layered model's heads with their coordinates, in a window or at some wells
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel heads 17 --x 1500:2500 --y 0:1000 --layer 1
  freewheel heads 17 --well 2000,500,2 --well 2000,1500,2 --json

Only the heads that are asked for leave the workers.")]
pub struct Heads {
    /// The job's number
    job: u64,
    /// The cells whose centres lie in this range, ends included [default: all]
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    x: Option<[f64; 2]>,
    /// The same along y
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    y: Option<[f64; 2]>,
    /// One layer or a range, as the model numbers them
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    layer: Option<[f64; 2]>,
    /// The cell that holds this place. May be repeated
    #[arg(long, value_name = "X,Y,LAYER", value_parser = well, allow_hyphen_values = true, conflicts_with_all = ["x", "y", "layer"])]
    well: Vec<Well>,
    #[command(flatten)]
    connection: Connection,
}

fn numbers(text: &str, separator: char) -> Option<Vec<f64>> {
    text.split(separator).map(|number| number.trim().parse().ok().filter(|it: &f64| it.is_finite())).collect()
}

fn ends(text: &str) -> std::result::Result<[f64; 2], &'static str> {
    match numbers(text, ':').as_deref() {
        Some(&[only]) => Ok([only; 2]),
        Some(&[from, to]) => Ok([from, to]),
        _ => Err("write it as FROM:TO, such as 1500:2500"),
    }
}

fn well(text: &str) -> std::result::Result<Well, &'static str> {
    match numbers(text, ',').as_deref() {
        Some(&[x, y, layer]) => Ok(Well { x, y, layer }),
        _ => Err("write it as X,Y,LAYER, such as 2000,500,2"),
    }
}

impl Heads {
    pub async fn run(self, output: Output) -> Result {
        let selection = Selection { x: self.x, y: self.y, layer: self.layer, wells: self.well };
        let heads = self.connection.client()?.heads(self.job, &selection).await?;
        output.result(&heads, || display::heads(&heads, selection.wells.is_empty()));
        Ok(Exit::Done)
    }
}

/// Show a layered model's water budget, by kind of boundary
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel budget 17\n  freewheel budget 17 --json | jq .rivers.outflow")]
pub struct Budget {
    /// The job's number
    job: u64,
    #[command(flatten)]
    connection: Connection,
}

impl Budget {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        let reader = client.reader(self.job, Which::default()).await?;
        let budget = reader.budget(&client, ReadBy::Workers, &Steps::new("summing").progress()).await?;
        output.result(&budget, || display::budget(&budget));
        Ok(Exit::Done)
    }
}
