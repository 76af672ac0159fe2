//! Sealing a Zarr store, and checking or declaring a copy of one.

use std::path::PathBuf;

use freewheel_layered::{check_seal, declare_partial, seal};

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

A seal vouches for the store as it is now. Seal it again after any change that you mean.")]
// A store has no seal unless it is given one, since other programs write it. A seal gains the refusal of any lost or
// changed chunk, and sites then compare their copies by their seals, and not file by file. It costs reading a shard
// whole, and sealing again after each change. Seal any store that is copied, or lies at an object store. No gain in
// time was measured (journal/sealing.md).
pub struct Seal {
    /// The Zarr folder, or s3://BUCKET/PREFIX
    store: PathBuf,
    /// Write nothing, but check every file against the seal
    #[arg(long)]
    check: bool,
    /// Keep the seal, if there is one, and declare that the chunks which this copy lacks are at other sites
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
            display::done(format!("{store} {state}: {files} of {variables}, with the hash {:.16}.", sealed.hash))
        });
        Ok(Exit::Done)
    }
}
