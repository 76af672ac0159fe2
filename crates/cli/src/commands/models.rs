//! Commands about models.

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use freewheel_api::{Source, json::Model};
use freewheel_model::{Gallery, Web};
use serde::Serialize;

use super::{
    blocking, cores,
    options::{InputOptions, check_folder_name, usual_name, web_named},
};
use crate::{
    connection::Connection,
    display::{self, Output, Steps, count, seconds},
    exit::{Exit, Failure, Result},
};

/// Store a model on the cluster, to be solved any number of times
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel load basin:side=1732,seed=1 --name basin     The workers generate it
  freewheel load my_system/                              Stored as my_system
  freewheel load A.mtx --rhs b.mtx --name valley
  freewheel load /data/valley.zarr                       The workers read it, each its own windows

Loading the same data under the same name restores blocks that were lost.")]
pub struct Load {
    #[command(flatten)]
    input: InputOptions,
    /// What to call it [default: after the input]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Loaded {
    #[serde(flatten)]
    model: Model,
    load_s: f64,
}

impl Load {
    pub async fn run(self, output: Output) -> Result {
        let (started, client, steps) = (Instant::now(), self.connection.client()?, Steps::new("reading"));
        let (source, path) = (self.input.open(Some(&client)).await?, &self.input.input);
        let usual = match source {
            Source::Gallery(_) if self.input.rhs.is_some() => {
                return Err(Failure::bad_input("a gallery model has its own right-hand side; give --rhs to `submit`"));
            }
            Source::Layered(_) => usual_name(path),
            _ if !path.exists() => path.to_string_lossy().split(':').next().unwrap_or_default().to_owned(),
            _ => usual_name(path),
        };
        let name = self.name.unwrap_or(usual);
        let model = client.load(&name, source, self.input.cut(), &steps.begin("storing")).await?;
        drop(steps);
        model.warning.iter().for_each(display::warn);
        let loaded = Loaded { model, load_s: started.elapsed().as_secs_f64() };
        output.result(&loaded, || {
            let (Model { unknowns, blocks, .. }, took) = (&loaded.model, seconds(loaded.load_s));
            display::done(format!(
                "Stored {name} in {took}: {} unknowns in {}.",
                count(*unknowns),
                display::many(*blocks, "block")
            ))
        });
        Ok(Exit::Done)
    }
}

/// List the stored models
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel models\n  freewheel models --json | jq -r '.[].name'")]
pub struct Models {
    #[command(flatten)]
    connection: Connection,
}

impl Models {
    pub async fn run(self, output: Output) -> Result {
        let models = self.connection.client()?.models().await?;
        output.result(&models, || display::models(&models));
        Ok(Exit::Done)
    }
}

/// Write a gallery model as A.npz and b.npy, or its graph as links.npy, for SciPy or another solver
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel gallery basin:side=200,seed=3,climate=wet,night=1 --out basin/")]
pub struct Export {
    /// Such as basin:side=200
    name: String,
    /// The folder to write
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Export {
    /// The whole matrix is put together in memory, as whoever reads the files will have to.
    const MAX_UNKNOWNS: u64 = 100_000_000;

    pub async fn run(self, output: Output) -> Result {
        check_folder_name(&self.out)?;
        let folder = self.out.clone();
        let (name, unknowns) = match web_named(self.name.as_ref())? {
            Some(web) => (web.to_string(), blocking(move || Self::write_links(web, &folder)).await?),
            None => {
                let gallery: Gallery = self.name.parse()?;
                (gallery.to_string(), blocking(move || Self::write_system(&gallery, &folder)).await?)
            }
        };
        output.result(
            &serde_json::json!({ "gallery": name, "unknowns": unknowns, "out": self.out.to_string_lossy() }),
            || display::done(format!("Wrote {name} to {}: {} unknowns.", self.out.display(), count(unknowns))),
        );
        Ok(Exit::Done)
    }

    fn write_system(gallery: &Gallery, folder: &Path) -> Result<u64> {
        if gallery.unknowns() > Self::MAX_UNKNOWNS {
            let advice = "`load` it on a cluster instead";
            return Err(Failure::bad_input(format!("{gallery} is too large for one file; {advice}")));
        }
        gallery.system(cores())?.save(folder)?;
        Ok(gallery.unknowns())
    }

    fn write_links(web: Web, folder: &Path) -> Result<u64> {
        let links = web.links(cores())?;
        links.save(folder.join("links.npy"))?;
        Ok(links.pages() as u64)
    }
}
