//! What is written of a layered model's result, and in which formats.

use std::path::{Path, PathBuf};

use freewheel_api::{Destination, FileOrder, FileWriter, Reader};
use freewheel_layered::results::{Content, Format, Variable};
use freewheel_model::{Draft, Grid};

use super::ZarrOutput;
use crate::{
    display::Steps,
    exit::{Failure, Result},
};

#[derive(clap::Args)]
#[command(next_help_heading = "A layered model's results")]
pub struct Outputs {
    /// Give Zarr, NetCDF or GeoTIFF every flow, the water table and the dry cells, besides the heads
    // It gains the flows. It is off by default because they take about five times the bytes of the heads, and the blocks'
    // rows are read for them. Turn it on to report a balance or to track particles (journal/flows-come-out.md).
    #[arg(long)]
    flows: bool,
    /// Give them only these, such as water_table,dry [default: head]
    #[arg(long, value_name = "NAME,..", value_delimiter = ',', conflicts_with = "flows")]
    variables: Vec<Variable>,
    /// Write this file too: NetCDF (.nc), GeoTIFF (.tif), or MODFLOW's heads (.hds), budget (.cbc) or grid (.grb). May be repeated
    #[arg(long, value_name = "FILE")]
    also: Vec<PathBuf>,
    /// Give such files only the cells whose centres lie in this range, ends included [default: all]
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    x: Option<[f64; 2]>,
    /// The same along y
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    y: Option<[f64; 2]>,
    #[command(flatten)]
    zarr: ZarrOutput,
}

/// Who writes what, by the names that were given.
pub struct Writing {
    pub store: Option<Destination>,
    pub files: Option<FileOrder>,
    /// What is left for NumPy's format.
    pub plain: Option<PathBuf>,
}

/// Refuses a file that could not be written, and changes nothing.
pub fn check_file(path: &Path) -> Result<()> {
    Draft::check_unprotected(path)?;
    Ok(Draft::begin(path).map(drop)?)
}

pub fn numbers(text: &str, separator: char) -> Option<Vec<f64>> {
    text.split(separator).map(|number| number.trim().parse().ok().filter(|it: &f64| it.is_finite())).collect()
}

pub fn ends(text: &str) -> std::result::Result<[f64; 2], &'static str> {
    match numbers(text, ':').as_deref() {
        Some(&[only]) => Ok([only; 2]),
        Some(&[from, to]) => Ok([from, to]),
        _ => Err("write it as FROM:TO, such as 1500:2500"),
    }
}

impl Outputs {
    /// Has the statistics written beside the heads, unless the variables were chosen.
    pub fn default_to_statistics(&mut self, out: Option<&Path>) {
        let takes_them = |path: &Path| {
            matches!(Format::of(path), Some(Format::NetCdf | Format::GeoTiff))
                || path.extension().is_some_and(|it| it == "zarr")
        };
        if self.variables.is_empty() && !self.flows && self.also.iter().map(PathBuf::as_path).chain(out).any(takes_them)
        {
            self.variables = [Variable::Head].into_iter().chain(Variable::STATISTICS).collect();
        }
    }

    /// Whether any statistic is among the variables, and whether one is so by name.
    pub fn have_statistics(&self) -> (bool, bool) {
        let are_named = Content::Only(self.variables.clone()).needs_statistics();
        (are_named || self.flows, are_named)
    }

    pub fn writing(&self, out: Option<PathBuf>) -> Result<Writing> {
        let chosen = match &self.variables[..] {
            [] => self.flows.then_some(Content::Flows),
            variables => Some(Content::Only(variables.into())),
        };
        let content = chosen.clone().unwrap_or_default();
        let store = self.zarr.destination(out.as_deref())?.map(|it| Destination { content: content.clone(), ..it });
        let mut files = Vec::from_iter(out.clone().and_then(|out| Some((out.clone(), Format::of(&out)?))));
        let plain = out.filter(|_| store.is_none() && files.is_empty());
        for path in &self.also {
            let refusal =
                || format!("cannot write {}; a file for --also ends in {}", path.display(), Format::EXTENSIONS);
            files.push((path.clone(), Format::of(path).ok_or_else(|| Failure::bad_input(refusal()))?));
        }
        let takes_variables = |&(_, format): &(_, Format)| {
            matches!(format, Format::NetCdf | Format::GeoTiff) || self.flows && format == Format::Budget
        };
        if chosen.is_some() && store.is_none() && !files.iter().any(takes_variables) {
            return Err(Failure::bad_input(
                "--flows and --variables are for an output that ends in .zarr, .nc or .tif",
            ));
        } else if self.x.or(self.y).is_some() && files.is_empty() {
            return Err(Failure::bad_input(format!("--x and --y are for a file that ends in {}", Format::EXTENSIONS)));
        }
        let files = (!files.is_empty()).then_some(FileOrder { files, content, ends: [self.y, self.x] });
        Ok(Writing { store, files, plain })
    }
}

impl Writing {
    pub fn is_layered(&self) -> bool {
        self.store.is_some() || self.files.is_some()
    }

    /// Refuses what could not be written here, so that no solve is lost to it.
    pub async fn check_here(&self, grid: Grid) -> Result<()> {
        self.files.iter().flat_map(|it| &it.files).try_for_each(|(path, _)| check_file(path))?;
        let Some(store) = &self.store else { return Ok(()) };
        Ok(store.check_here(grid, None).await?)
    }

    /// Writes one state, but not in NumPy's format. Its files may have been `begun` already.
    pub async fn write(&self, reader: &Reader, begun: Option<FileWriter>) -> Result<()> {
        let export = async {
            let Some(store) = &self.store else { return Ok(()) };
            reader.export(store, None, &Steps::new("writing").progress()).await
        };
        let mut files = match (begun, &self.files) {
            (Some(files), _) => files,
            (None, Some(order)) => reader.begin_files(order).await?,
            (None, None) => return Ok(export.await?),
        };
        files.add(reader).await?;
        Ok(files.finish_after(export).await?)
    }
}
