//! What is to be solved: files, a folder or a gallery name, and how it is to be cut.

use std::{
    fs,
    path::{Path, PathBuf},
};

use clap::builder::BoolishValueParser;
use freewheel_api::{Client, Cut, Layered, ReadBy, Source};
use freewheel_model::{Columns, Gallery, Grid, Links, System, Vector, Web, is_present};
use serde::de::DeserializeOwned;

use crate::{
    commands::{blocking, cores},
    exit::{Failure, Result},
};

const USUAL_DAMPING: f64 = 0.85;

#[derive(Clone, clap::Args)]
pub struct InputOptions {
    /// A folder with A.npz and b.npy; a Matrix Market, SciPy or PETSc file; MODEL.zarr; or a name like basin:side=500
    pub input: PathBuf,
    /// The right-hand side (.npy or .mtx), if it does not come with the matrix
    #[arg(long, value_name = "FILE")]
    pub rhs: Option<PathBuf>,
    /// For a matrix of a layered grid: each row's layer, row and column (.npy) [default: found, if the rows are in order]
    // It gains the grid's multigrid for a matrix whose grid is not recognised. It is off by default because the grid is
    // nearly always found from the order of the rows. Give it if `inspect` finds none. The flag itself was not timed,
    // but a coast of 4.5 million rows took 11 s of processor time as a grid, and 23 and 28 by the algebraic path of an
    // older build, in single runs (journal/inactive-cells.md).
    #[arg(long, value_name = "FILE", conflicts_with = "pagerank")]
    cells: Option<PathBuf>,
    #[command(flatten)]
    form: Form,
    /// How many blocks to cut it into [default: to suit its size and the workers]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    blocks: Option<u32>,
    /// How many layers of its neighbours' rows each block keeps [default: to suit the blocks]
    #[arg(long, value_name = "N")]
    overlap: Option<u32>,
}

/// What the input stands for, if not `A x = b`.
#[derive(Clone, clap::Args)]
pub struct Form {
    /// The matrix and the right-hand side are M and c of x = Mx + c
    #[arg(long, conflicts_with = "pagerank")]
    fixed_point: bool,
    /// The input lists links, from and to (text or .npy), and --rhs any teleport weights. The ranks are x over its sum
    #[arg(long)]
    pagerank: bool,
    /// For PageRank, the chance of following a link [default: 0.85]
    #[arg(long, value_name = "ALPHA", allow_hyphen_values = true)]
    damping: Option<f64>,
    /// Whether a list of links begins with a heading. Needed if its first line is `0 1` or `1 0`
    #[arg(long, value_name = "yes|no", requires = "pagerank", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    heading: Option<bool>,
}

impl Form {
    pub fn is_given(&self) -> bool {
        self.fixed_point || self.pagerank || self.damping.is_some()
    }
}

impl InputOptions {
    pub fn new(input: PathBuf, rhs: Option<PathBuf>, form: Form) -> Self {
        Self { input, rhs, cells: None, form, blocks: None, overlap: None }
    }

    pub async fn open(&self, cluster: Option<&Client>) -> Result<Source> {
        self.with_cells(self.open_form(cluster).await?).await
    }

    async fn open_form(&self, cluster: Option<&Client>) -> Result<Source> {
        let (input, rhs) = (self.input.clone(), self.rhs.clone());
        if self.is_of_links()? {
            return self.open_links(move || rhs.as_deref().map(Vector::open_flat).transpose()).await;
        }
        if self.form.damping.is_some() {
            return Err(Failure::bad_input("--damping is for a list of links; add --pagerank"));
        }
        if self.form.fixed_point {
            return blocking(move || Ok(Source::System(System::open_fixed_point(input, rhs.as_deref(), cores())?)))
                .await;
        }
        open_source(&input, rhs, cluster).await
    }

    fn is_of_links(&self) -> Result<bool> {
        Ok(self.form.pagerank || web_named(&self.input)?.is_some())
    }

    async fn open_links(
        &self,
        teleport: impl FnOnce() -> freewheel_model::Result<Option<Vector>> + Send + 'static,
    ) -> Result<Source> {
        let (input, web) = (self.input.clone(), web_named(&self.input)?);
        let Form { damping, heading, .. } = self.form;
        blocking(move || {
            let links = web.map_or_else(|| Links::open(input, heading, cores()), |web| web.links(cores()))?;
            Ok(Source::System(System::pagerank(&links, damping.unwrap_or(USUAL_DAMPING), teleport()?, cores())?))
        })
        .await
    }

    /// As [`Self::open`], but a matrix file needs no right-hand side.
    pub async fn open_matrix(&self) -> Result<Source> {
        if self.form.pagerank || self.form.damping.is_some() || self.rhs.is_some() || !self.input.is_file() {
            return self.open(None).await;
        }
        let open = if self.form.fixed_point { System::open_fixed_point_matrix } else { System::open_matrix };
        let input = self.input.clone();
        self.with_cells(blocking(move || Ok(Source::System(open(input, cores())?))).await?).await
    }

    /// The system and its right-hand sides, if `--rhs` has several columns with a value for each unknown.
    pub async fn open_with_columns(&self) -> Result<Option<(Source, Columns)>> {
        let columns = self.rhs.as_deref().map(Columns::open).transpose()?.flatten();
        let Some(columns) = columns else { return Ok(None) };
        if self.is_of_links()? {
            let weights = columns.clone();
            return Ok(Some((self.open_links(move || weights.column(0).map(Some)).await?, columns)));
        }
        // If the matrix cannot be opened alone, the usual way will say why.
        let source = Self { rhs: None, ..self.clone() }.open_matrix().await.ok();
        Ok(source.filter(|source| source.unknowns() == columns.rows).map(|source| (source, columns)))
    }

    async fn with_cells(&self, source: Source) -> Result<Source> {
        match (self.cells.clone(), source) {
            (None, source) => Ok(source),
            (Some(cells), Source::System(system)) => {
                blocking(move || Ok(Source::System(system.with_cells_in(&cells, cores())?))).await
            }
            (Some(_), _) => Err(Failure::bad_input("--cells is for a matrix; this model knows its own cells")),
        }
    }

    pub fn cut(&self) -> Cut {
        Cut { blocks: self.blocks, overlap: self.overlap }
    }
}

/// Opens a model of any kind. With no `cluster`, its workers are taken to be on this machine.
pub async fn open_source(input: &Path, rhs: Option<PathBuf>, cluster: Option<&Client>) -> Result<Source> {
    if input.extension().is_some_and(|extension| extension == "zarr" || extension == "zip" || extension == "nc") {
        let has_its_own = Failure::bad_input("a layered model has its own right-hand side");
        return if rhs.is_some() { Err(has_its_own) } else { open_layered(input, cluster).await.map(Source::Layered) };
    }
    if let Some(gallery) = gallery_named(input)? {
        return Ok(Source::Gallery(gallery));
    }
    let input = input.to_owned();
    blocking(move || Ok(Source::System(System::open(input, rhs.as_deref(), cores())?))).await
}

pub async fn open_layered(store: &Path, cluster: Option<&Client>) -> Result<Layered> {
    Ok(match cluster {
        Some(cluster) => cluster.layered(store_path(store)?).await?,
        None => Layered::here(store_path(store)?, ReadBy::Workers).await?,
    })
}

/// The absolute path or the address that the workers will be told. The folder need not exist on this machine.
pub fn store_path(store: &Path) -> Result<String> {
    if let Some(address) = store.to_str().filter(|name| freewheel_layered::is_at_object_store(name)) {
        return Ok(address.into());
    }
    let path = std::path::absolute(store).ok().and_then(|path| path.into_os_string().into_string().ok());
    path.ok_or_else(|| Failure::bad_input(format!("the workers cannot be told the path {}", store.display())))
}

/// A model is called after its file or folder.
pub fn usual_name(path: &Path) -> String {
    path.canonicalize().as_deref().unwrap_or(path).file_stem().unwrap_or_default().to_string_lossy().into()
}

/// A word is taken for a gallery name if it has the look of one and no file has it.
pub fn gallery_named(path: &Path) -> Result<Option<Gallery>> {
    let name = path.to_string_lossy();
    let word = name.split(':').next().unwrap_or_default();
    if !word.chars().all(|c| c.is_ascii_lowercase() || c == '-') || is_present(path)? {
        return Ok(None);
    }
    let neither = |why| Failure::bad_input(format!("there is no file or folder {name}, and as a gallery name: {why}"));
    name.parse().map(Some).map_err(|why| if name.contains(':') { Failure::from(why) } else { neither(why) })
}

pub fn web_named(path: &Path) -> Result<Option<Web>> {
    let name = path.to_string_lossy();
    Ok((name.split(':').next() == Some(Web::NAME) && !is_present(path)?).then(|| name.parse()).transpose()?)
}

pub async fn open_vector(path: Option<PathBuf>, unknowns: u64, grid: Option<Grid>) -> Result<Option<Vector>> {
    let Some(path) = path else { return Ok(None) };
    blocking(move || {
        Ok(Some(grid.map_or_else(|| Vector::open_for(&path, unknowns), |grid| Vector::open_on(&path, grid))?))
    })
    .await
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let flaw = |flaw: &dyn std::fmt::Display| Failure::bad_input(format!("{}: {flaw}", path.display()));
    let bytes = fs::read(path).map_err(|error| flaw(&error))?;
    let (text, _, false) = encoding_rs::UTF_8.decode(&bytes) else { return Err(flaw(&"save this file as UTF-8")) };
    let mut json = serde_json::Deserializer::from_str(&text);
    let value = serde_path_to_error::deserialize(&mut json).map_err(|error| flaw(&error))?;
    json.end().map(|()| value).map_err(|error| flaw(&error))
}
