//! Telling of each member of a series as it ends: a line for each, and perhaps its result in a file and its row in a table.

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use freewheel_api::{
    Client, Error, JobName,
    json::{Extract, Job, Shortfall, Which},
};
use freewheel_model::{Hash, Zone};
use serde::Serialize;

use super::{notes::Notes, options::Keeping, shortfall, table::Table};
use crate::{
    connection::home,
    display::{self, Output},
    exit::{Exit, Result},
};

pub struct Hearer<'a> {
    client: &'a Client,
    observe: &'a [Zone],
    keeping: Option<&'a Keeping>,
    table: Option<Table>,
    /// Of the members that it has heard, by name, if their jobs are deleted.
    notes: Option<Notes<(String, Extract)>>,
    started: Instant,
    output: Output,
    exit: Exit,
}

#[derive(Serialize)]
struct Outcome<'a> {
    name: &'a str,
    #[serde(flatten)]
    job: Option<&'a Job>,
    /// Why it has no job.
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<&'a Error>,
    observed: Vec<Option<f64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shortfall: Option<Shortfall>,
    out: Option<PathBuf>,
    /// Seconds since the command started.
    wall_s: f64,
}

const HEADINGS: [&str; 5] = ["name", "job", "certified", "relative_residual", "message"];

impl<'a> Hearer<'a> {
    /// The table is begun at once, so that a wrong path costs no work.
    pub fn new(
        client: &'a Client,
        observe: &'a [Zone],
        keeping: Option<&'a Keeping>,
        table: Option<&Path>,
        started: Instant,
        output: Output,
    ) -> Result<Self> {
        let table = table.map(Table::begin).transpose()?;
        Ok(Self { client, observe, keeping, table, notes: None, started, output, exit: Exit::Done })
    }

    /// Has it note each member from now on. Returns what earlier runs of this series noted, as far as their files are still there.
    pub fn take_up_notes(&mut self, series: &str) -> Vec<Extract> {
        let notes = self.notes.insert(Notes::at(home().join("series").join(series))).read();
        let has_saved = self.keeping.map(Keeping::has_saved);
        let is_whole = |name: &str, job: &Job| {
            let is_saved = |heads| has_saved.as_ref().is_none_or(|has| has(name, &JobName::Number(job.id), heads));
            vector_hash(job).is_some_and(is_saved)
        };
        notes
            .into_iter()
            .filter(|(name, note)| note.job.as_ref().is_some_and(|job| is_whole(name, job)))
            .map(|(_, note)| note)
            .collect()
    }

    fn note(&mut self, name: &str, job: &Job, observed: &[Option<f64>], shortfall: Option<Shortfall>) -> Result<()> {
        let Some(notes) = &self.notes else { return Ok(()) };
        self.keeping.zip(vector_hash(job)).map_or(Ok(()), |(keeping, heads)| keeping.sign(name, job, heads))?;
        let note = Extract { job: Some(job.clone()), values: Some(observed.into()), shortfall, refusal: None };
        if let Err(why) = notes.add(&(name.into(), note)) {
            display::warn(format!(
                "cannot write {}: {why}. Run again, this series will begin anew",
                notes.path.display()
            ));
            self.notes = None;
        }
        Ok(())
    }

    pub async fn hear(&mut self, name: &str, Extract { job, values, shortfall, refusal }: &Extract) -> Result<()> {
        let (mut observed, mut out) = (values.clone().unwrap_or_default(), None);
        let saving = self.keeping.filter(|keeping| keeping.out.is_some());
        match job.as_ref().filter(|job| job.certified) {
            None => self.exit = Exit::NotCertified,
            Some(job) if values.is_none() && (saving.is_some() || !self.observe.is_empty()) => {
                let reader = self.client.reader(job.id, Which::default()).await?;
                observed = reader.zones(self.observe).await?;
                if let Some(keeping) = saving {
                    out = keeping.save(name, &reader).await?;
                }
            }
            // Values that come with a member are from a note or an extract. A note's file is there already.
            Some(_) => out = saving.and_then(|keeping| keeping.file(name)),
        }
        let mut shortfall = shortfall.clone();
        if let Some(job) = job.as_ref().filter(|job| job.certified && values.is_none()) {
            shortfall = self.client.shortfall_of(job).await?;
            self.note(name, job, &observed, shortfall.clone())?;
        }
        shortfall.iter().for_each(|it| shortfall::warn(&format!("member {name:?}"), it));
        let wall_s = self.started.elapsed().as_secs_f64();
        let outcome = Outcome { name, job: job.as_ref(), refusal: refusal.as_ref(), observed, shortfall, out, wall_s };
        self.output.result(&outcome, || match job {
            Some(job) => {
                display::member(name, job, &outcome.observed) + &display::largest_shortfalls(outcome.shortfall.as_ref())
            }
            None => display::refused(name, refusal.as_ref()),
        });
        self.table.iter_mut().for_each(|table| table.push(outcome.row()));
        Ok(())
    }

    pub fn finish(self) -> Result {
        self.table.map_or(Ok(()), |table| table.finish(&HEADINGS)).map(|()| self.exit)
    }
}

fn vector_hash(job: &Job) -> Option<Hash> {
    job.report.map(|report| report.residual.vector_hash)
}

impl Outcome<'_> {
    fn row(&self) -> Vec<String> {
        let report = self.job.and_then(|job| job.report);
        let message = self.refusal.map(Error::to_string).or(self.job.and_then(|job| job.message.clone()));
        let facts = [
            Some(self.name.into()),
            self.job.map(|job| job.id.to_string()),
            Some(self.job.is_some_and(|job| job.certified).to_string()),
            report.map(|report| format!("{:e}", report.residual.relative_residual)),
            display::joined(message.into_iter().chain(self.shortfall.as_ref().map(display::short_wells))),
        ];
        let values = self.observed.iter().map(|value| value.unwrap_or(f64::NAN).to_string());
        facts.map(Option::unwrap_or_default).into_iter().chain(values).collect()
    }
}
