//! Sealing a Zarr store, and checking or declaring a copy of one.

use std::path::PathBuf;

use freewheel_layered::{Filled, check_seal, declare_partial, seal};

use super::{blocking, options::store_path};
use crate::{
    display::{self, Output, many},
    exit::{Exit, Result},
};

/// Record the hash of every file of a Zarr store, so that a lost or stale chunk is refused
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel seal valley.zarr            As soon as it is written, and before it is copied
  freewheel seal valley.zarr --check    Is this copy still whole?
  freewheel seal valley.zarr --partial  This copy leaves out chunks that only other sites read

A store with no seal is read only if it has consolidated metadata and every chunk.
A seal vouches for the store as it is now: each absent chunk is taken to be empty, and is listed. Seal again after any change that you mean.")]
pub struct Seal {
    /// The Zarr folder, or s3://BUCKET/PREFIX
    store: PathBuf,
    /// Write nothing, but check every file against the seal
    #[arg(long)]
    check: bool,
    /// Keep the seal, if there is one, and declare that the chunks which this copy lacks are at other sites. Only Freewheel can then open it
    #[arg(long, conflicts_with = "check")]
    partial: bool,
}

impl Seal {
    pub async fn run(self, output: Output) -> Result {
        let (store, check) = (store_path(&self.store)?, self.check);
        if self.partial {
            let left_out = blocking(move || Ok(declare_partial(&store)?)).await?;
            output.result(&serde_json::json!({ "left_out": left_out }), || {
                display::done(format!(
                    "{} is declared to leave out {}.",
                    self.store.display(),
                    many(left_out as u64, "chunk")
                ))
            });
            return Ok(Exit::Done);
        }
        let sealed = blocking(move || Ok(if check { check_seal(&store) } else { seal(&store) }?)).await?;
        output.result(&sealed, || {
            let (files, variables) = (many(sealed.files as u64, "file"), many(sealed.variables as u64, "variable"));
            let (store, state) = (self.store.display(), if check { "is as it was sealed" } else { "is sealed" });
            let done = format!("{store} {state}: {files} of {variables}, with the hash {:.16}.", sealed.hash);
            display::done(Vec::from_iter([done].into_iter().chain(sealed.filled.iter().map(in_words))).join("\n  "))
        });
        Ok(Exit::Done)
    }
}

fn in_words(Filled { variable, absent_chunks, is_constant, value }: &Filled) -> String {
    let value = value.map_or("missing".into(), |value| value.to_string());
    match is_constant {
        true => format!("{variable} has no chunk, and is taken to be {value}."),
        false => format!("{variable} lacks {}, taken to be {value}.", many(*absent_chunks as u64, "chunk")),
    }
}
