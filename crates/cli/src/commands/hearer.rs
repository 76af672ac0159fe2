//! Telling of each member of a series as it ends: a line for each, and perhaps its result in a file and its row in a table.

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use freewheel_api::{
    Client, Error, Heard,
    json::{Extract, Job, Shortfall, Which},
};
use freewheel_model::Hash;
use serde::Serialize;

use super::{options::Keeping, shortfall, table::Table};
use crate::{
    display::{self, Output},
    exit::{Exit, Result},
};

type HasSaved<'a> = dyn Fn(&str, u64, Hash) -> bool + 'a;

pub struct Hearer<'a> {
    client: &'a Client,
    keeping: Option<&'a Keeping>,
    /// By the receipts that the folder had at first.
    has_saved: Option<Box<HasSaved<'a>>>,
    table: Option<Table>,
    started: Instant,
    output: Output,
    exit: Exit,
}

#[derive(Serialize)]
struct Outcome<'a> {
    name: &'a str,
    /// These two are for a model with times.
    #[serde(skip_serializing_if = "Option::is_none")]
    scenario: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    step: Option<u32>,
    #[serde(flatten)]
    job: Option<&'a Job>,
    /// Why it has no job, or no file.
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
        keeping: Option<&'a Keeping>,
        table: Option<&Path>,
        started: Instant,
        output: Output,
    ) -> Result<Self> {
        let table = table.map(Table::begin).transpose()?;
        let has_saved = keeping.map(|keeping| Box::new(keeping.has_saved()) as Box<HasSaved>);
        Ok(Self { client, keeping, has_saved, table, started, output, exit: Exit::Done })
    }

    pub async fn hear(&mut self, Heard { name, step, extract, is_stored, gaps }: Heard<'_>) -> Result<()> {
        let (name, Extract { job, values, shortfall, refusal }) = (name.as_str(), extract);
        let (observed, shortfall, mut out) = (values.clone().unwrap_or_default(), shortfall.clone(), None);
        let mut refusal = refusal.clone();
        match (job.as_ref().filter(|job| job.certified), self.keeping.filter(|keeping| keeping.out.is_some())) {
            (None, _) => self.exit = Exit::NotCertified,
            (Some(job), Some(keeping)) if is_stored => {
                let save = async |client: &Client| {
                    keeping.draft(name, &client.reader(job.id, Which::default()).await?).await.map_err(|it| it.error)
                };
                match gaps.read(job.id, save).await? {
                    Ok(draft) => {
                        let content = (keeping.discard && !self.client.is_embedded()).then(|| vector_hash(job));
                        out = keeping.publish(name, draft, job.id, content.as_slice(), true, None).await?;
                    }
                    Err(why) => (refusal, self.exit) = (Some(why), Exit::NotCertified),
                }
            }
            // An earlier run has written its file, or else another has just discarded it.
            (Some(job), Some(keeping)) => {
                let has_saved = self.has_saved.as_ref().expect("it has a folder");
                if !has_saved(name, job.id, vector_hash(job)) && !keeping.has_saved()(name, job.id, vector_hash(job)) {
                    return Err(Error::not_found(format!(
                        "job {} was deleted before it was read; run this again",
                        job.id
                    ))
                    .into());
                }
                out = keeping.file(name);
            }
            (Some(_), None) => {}
        }
        shortfall.iter().for_each(|it| shortfall::warn(&format!("member {name:?}"), it));
        let wall_s = self.started.elapsed().as_secs_f64();
        let (scenario, step) = step.unzip();
        let outcome = Outcome {
            name,
            scenario,
            step,
            job: job.as_ref(),
            refusal: refusal.as_ref(),
            observed,
            shortfall,
            out,
            wall_s,
        };
        self.output.result(&outcome, || match job.as_ref().filter(|_| refusal.is_none()) {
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

pub fn vector_hash(job: &Job) -> Hash {
    job.report.map(|report| report.residual.vector_hash).unwrap_or_default()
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
