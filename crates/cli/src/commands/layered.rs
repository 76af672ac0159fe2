//! Reading a groundwater model's result in its own terms: heads at places, and a water budget.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use freewheel_api::{
    Chart,
    json::{self, Selection, Well, Which},
};
use freewheel_layered::results::Zones;
use freewheel_model::{
    Vector,
    groundwater::{Account, Unstructured},
};

use crate::{
    commands::{
        blocking,
        options::{ends, numbers, read_json},
    },
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Failure, Result},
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
    /// The cell that holds this place, or with X,Y,TOP,BOTTOM a screen. May be repeated
    #[arg(long, value_name = "X,Y,LAYER", value_parser = well, allow_hyphen_values = true, conflicts_with_all = ["x", "y", "layer"])]
    well: Vec<Well>,
    /// The same for any number of them, in a JSON list such as [{"x": 2000, "y": 500, "layer": 2}]. Each may have a
    /// "name", and a "screen_top" and "screen_bottom" in place of its layer
    #[arg(long, value_name = "FILE", conflicts_with_all = ["x", "y", "layer", "well"])]
    wells: Option<PathBuf>,
    /// The model's own table of observations
    #[arg(long, conflicts_with_all = ["x", "y", "layer"])]
    observations: bool,
    #[command(flatten)]
    connection: Connection,
}

fn well(text: &str) -> std::result::Result<Well, &'static str> {
    match numbers(text, ',').as_deref() {
        Some(&[x, y, layer]) => Ok(Well { x, y, layer: Some(layer), ..Well::default() }),
        Some(&[x, y, top, bottom]) => {
            Ok(Well { x, y, screen_top: Some(top), screen_bottom: Some(bottom), ..Well::default() })
        }
        _ => Err("write it as X,Y,LAYER, such as 2000,500,2, or for a screen as X,Y,TOP,BOTTOM"),
    }
}

impl Heads {
    pub async fn run(self, output: Output) -> Result {
        let wells = self.wells.as_deref().map_or(Ok(self.well), read_json)?;
        if let Some(file) = self.wells.filter(|_| wells.is_empty()) {
            return Err(Failure::bad_input(format!("{} lists no wells", file.display())));
        }
        let selection = Selection { x: self.x, y: self.y, layer: self.layer, wells, observations: self.observations };
        let heads = self.connection.client()?.heads(self.job, &selection).await?;
        output.result(&heads, || display::heads(&heads));
        Ok(Exit::Done)
    }
}

/// Show a groundwater model's water budget, by kind of boundary
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel budget 17
  freewheel budget 17 --json | jq .rivers.outflow
  freewheel budget 17 --zones provinces.npy
  freewheel budget --aquifer valley/ --heads x.npy")]
pub struct Budget {
    /// The number of a job on a layered model
    #[arg(required_unless_present = "aquifer", conflicts_with = "aquifer")]
    job: Option<u64>,
    /// Give one for each zone of this array of whole numbers, by y and x or by layer too: a .npy file or a Zarr store
    #[arg(long, value_name = "ARRAY", conflicts_with = "aquifer")]
    zones: Option<PathBuf>,
    /// Instead of a job, a folder with aquifer.npz. This needs no cluster
    #[arg(long, value_name = "FOLDER", requires = "heads")]
    aquifer: Option<PathBuf>,
    /// The aquifer's heads
    #[arg(long, value_name = "FILE", conflicts_with = "job")]
    heads: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl Budget {
    pub async fn run(self, output: Output) -> Result {
        if let Some(job) = self.job {
            let client = self.connection.client()?;
            let reader = client.reader(job, Which::default()).await?;
            if let Some(path) = self.zones {
                let zones = open_zones(&path, reader.chart().await?).await?;
                let budgets = reader.zone_budgets(&zones, &Steps::new("summing").progress()).await?;
                output.result(&budgets, || display::zone_budgets(&budgets));
                return Ok(Exit::Done);
            }
            let budget = reader.budget(&Steps::new("summing").progress()).await?;
            output.result(&budget, || display::budget(&budget));
        } else if let Some((folder, heads)) = self.aquifer.zip(self.heads) {
            let account = blocking(move || account(&folder, &heads)).await?;
            let whole = freewheel_layered::Account { budget: account.budget.clone(), ..Default::default() };
            output.result(&account, || display::budget(&json::Budget::of(whole, &Default::default())));
        }
        Ok(Exit::Done)
    }
}

pub async fn open_zones(path: &Path, chart: Chart<'_>) -> Result<Arc<Zones>> {
    let (path, frame) = (path.to_string_lossy().into_owned(), chart.frame().await?);
    blocking(move || Ok(Arc::new(Zones::open(&path, frame)?))).await
}

fn account(folder: &Path, heads: &Path) -> Result<Account> {
    let heads = Vector::open(heads)?;
    Ok(Unstructured::open(folder)?.account(&heads.window(0..heads.len()))?)
}
