//! Commands that read and check results.

use std::path::PathBuf;

use freewheel_api::{ErrorKind, Reader, json::Which};
use freewheel_model::{VectorWriter, Zone};
use serde_json::json;

use super::options::{Outputs, check_extension, read_json};
use crate::{
    connection::Connection,
    display::{self, Output, Steps, count},
    exit::{Exit, Failure, Result},
};

#[derive(clap::Args)]
struct Choice {
    /// The job's number
    job: u64,
    /// Take this snapshot, stored under --audit, in place of the result
    #[arg(long, value_name = "N", conflicts_with = "uncertified")]
    snapshot: Option<u64>,
    /// If the job has no result, take its best stored snapshot
    // Off by default: see `Which::uncertified` in crates/wire/src/json/transfer.rs.
    #[arg(long)]
    uncertified: bool,
}

impl Choice {
    async fn reader(&self, witness: bool, connection: &Connection) -> Result<Reader> {
        let which =
            Which { snapshot: self.snapshot, uncertified: Some(self.uncertified), witness: Some(witness), fence: None };
        connection.client()?.reader(self.job, which).await.map_err(|error| match error.kind {
            ErrorKind::Conflict => Failure { exit: Exit::NotCertified, error },
            _ => error.into(),
        })
    }
}

/// Read a certified result, or a range of it
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel fetch 17 --out heads.npy
  freewheel fetch 17 --out s3://results/heads.zarr   The workers write it, with coordinates
  freewheel fetch 17 --flows --out /data/flows.zarr
  freewheel fetch 17 --variables water_table,dry --out map.tif
  freewheel fetch 17 --out w.hds --also w.cbc --also w.dis.grb --x 0:5000 --y 0:5000
  freewheel fetch 17 --range 1000:1008          Prints rows 1000 to 1007
  freewheel fetch 17 --zone row=0:100,column=50:90,layer=3 --out window.npy
  freewheel fetch 18 --uncertified --out best.npy

Every block is checked against the certificate's hash. The file appears whole or not at all.")]
pub struct Fetch {
    #[command(flatten)]
    choice: Choice,
    /// Take the witness that the error bound rests on, to check it yourself
    #[arg(long, conflicts_with_all = ["snapshot", "uncertified"])]
    witness: bool,
    /// Only these rows, counting from 0 and without END. Either may be left out
    #[arg(long, value_name = "START:END", value_parser = rows)]
    range: Option<(u64, Option<u64>)>,
    /// Only the cells in this window, or this one cell, such as row=0:100,column=7,layer=3. May be repeated. An inactive cell is NaN
    #[arg(long, conflicts_with = "range")]
    zone: Vec<Zone>,
    /// The same for any number of them, in a JSON list such as [{"row": [0, 100], "column": 7}]
    #[arg(long, value_name = "FILE", conflicts_with_all = ["range", "zone"])]
    zones: Option<PathBuf>,
    /// Where to write the values: NAME.npy, a store NAME.zarr that the workers write, or any file that --also takes [default: print them]
    #[arg(long, value_name = "X.NPY")]
    out: Option<PathBuf>,
    #[command(flatten)]
    outputs: Outputs,
    #[command(flatten)]
    connection: Connection,
}

fn rows(text: &str) -> std::result::Result<(u64, Option<u64>), &'static str> {
    const ADVICE: &str = "write it as START:END, such as 0:1000";
    let bound = |text: &str| (!text.is_empty()).then(|| text.parse().map_err(|_| ADVICE)).transpose();
    let (start, end) = text.split_once(':').ok_or(ADVICE)?;
    Ok((bound(start)?.unwrap_or(0), bound(end)?))
}

impl Fetch {
    const MOST_PRINTED: u64 = 1_000_000;

    pub async fn run(self, output: Output) -> Result {
        let writing = self.outputs.writing(self.out.clone())?;
        let zones = self.zones.as_deref().map(read_json).transpose()?.or(Some(self.zone).filter(|it| !it.is_empty()));
        if writing.is_layered() && (self.witness || self.range.is_some() || zones.is_some()) {
            self.out.iter().filter(|_| writing.store.is_none()).try_for_each(|out| check_extension(out, "npy"))?;
            return Err(Failure::bad_input(
                "a Zarr store gets all of a job's heads, and a map's file a window by --x and --y: no --range, --zone or --witness",
            ));
        }
        writing.plain.iter().try_for_each(|out| check_extension(out, "npy"))?;
        let reader = self.choice.reader(self.witness, &self.connection).await?;
        let (start, end) = self.range.unwrap_or_default();
        let range = start..end.unwrap_or(reader.layout().unknowns);
        reader.check_range(&range)?;
        let chosen = if let Some(zones) = zones { Some(reader.zones_with_nan(&zones).await?) } else { None };
        let length = chosen.as_ref().map_or(range.end - start, |values| values.len() as u64);
        let (certified, snapshot) = (reader.is_certified(), reader.snapshot());
        let mut fetched = json!({ "job": self.choice.job, "snapshot": snapshot, "certified": certified, "vector_hash": reader.hash() });
        if chosen.is_none() {
            (fetched["start"], fetched["end"]) = (start.into(), range.end.into());
        }
        if !certified && !self.witness {
            display::warn(format!("snapshot {snapshot} is not a certified result"));
        }
        let files = Vec::from_iter(writing.files.iter().flat_map(|order| &order.files).map(|(path, _)| path.clone()));
        match self.out.or(files.first().cloned()) {
            Some(path) => {
                // It is begun first, so that a wrong path leaves the other files as they were.
                let plain = writing.plain.as_ref().map(|path| VectorWriter::create(path, length)).transpose()?;
                writing.write(&reader, None).await?;
                match (plain, chosen) {
                    (None, _) => {}
                    (Some(file), Some(values)) => {
                        file.write(&Vec::from_iter(0..length), &values).and_then(|()| file.finish())?
                    }
                    (Some(file), None) => reader.save(range, file, &Steps::new("fetching").progress()).await?,
                }
                fetched["out"] = path.to_string_lossy().into();
                output.result(&fetched, || {
                    let others = files.iter().filter(|it| **it != path).map(|it| format!(", {}", it.display()));
                    let what =
                        if writing.is_layered() { String::new() } else { format!("{} values to ", count(length)) };
                    display::done(format!("Wrote {what}{}{}.", path.display(), String::from_iter(others)))
                });
            }
            None if length > Self::MOST_PRINTED => {
                let length = count(length);
                return Err(Failure::bad_input(format!(
                    "{length} values are too many to print; give --out or --range"
                )));
            }
            None => {
                let values = if let Some(values) = chosen { values } else { reader.values(range).await? };
                fetched["values"] = json!(values);
                output.result(&fetched, || values.iter().map(|value| format!("{value:?}\n")).collect());
            }
        }
        Ok(Exit::Done)
    }
}

/// Recompute a result's residual from what is stored, on the workers that hold it
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel verify 17
  freewheel verify 17 --snapshot 21             Checks a report of a job that ran with --audit

The exit status is 0 if it is verified and 3 if not.")]
pub struct Verify {
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    connection: Connection,
}

impl Verify {
    pub async fn run(self, output: Output) -> Result {
        let reader = self.choice.reader(false, &self.connection).await?;
        let verification = reader.verify(&Steps::new("verifying").progress()).await?;
        output.result(&verification, || display::verification(reader.job(), &verification, reader.is_certified()));
        Ok(if verification.verified { Exit::Done } else { Exit::NotCertified })
    }
}
