//! A matrix of right-hand sides, as one job for each column.

use std::{path::Path, time::Instant};

use freewheel_api::{
    Client, Vectors,
    json::{Job, JobRequest, Which},
};
use freewheel_model::{Columns, Vector, VectorWriter};
use freewheel_protocol::JobKind;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::{blocking, following::TimedJob, options::FromJob, shortfall};
use crate::{
    display::{self, Output},
    exit::{Exit, Result},
};

/// So many columns are in memory, and on their way to a cluster or being solved there.
const AT_ONCE: usize = 8;

/// The jobs that one command makes of the columns.
pub struct ColumnJobs<'a> {
    pub client: &'a Client,
    pub columns: Columns,
    pub usual: JobRequest,
    pub x0: Option<Vector>,
    pub started: Instant,
}

#[derive(Serialize)]
struct Outcome {
    column: usize,
    #[serde(flatten)]
    timed: TimedJob,
}

/// The columns of a right-hand side, if it has several. An array with one value for each unknown is a vector, whatever its shape.
pub fn columns_of(rhs: Option<&Path>, unknowns: u64) -> Result<Option<Columns>> {
    Ok(rhs.map(Columns::open).transpose()?.flatten().filter(|columns| columns.rows == unknowns))
}

pub fn key_of_column(key: &str, column: usize) -> String {
    format!("{key}-{column}")
}

impl ColumnJobs<'_> {
    /// On a cluster, where they run side by side.
    pub async fn submit(&self, from_job: Option<FromJob>, wait: bool, output: Output) -> Result {
        let one = async |column| {
            let (submission, vectors) = self.input(column).await?;
            let submit = async |submission| match wait {
                true => self.client.run(submission, &vectors, false, |_| {}).await,
                false => self.client.submit(submission, &vectors).await,
            };
            Result::Ok((column, FromJob::submit(from_job, self.client, submission, submit).await?))
        };
        let (mut jobs, mut exit) = (stream::iter(0..self.columns.count).map(one).buffered(AT_ONCE), Exit::Done);
        while let Some((column, job)) = jobs.try_next().await? {
            if wait && !job.certified {
                exit = Exit::NotCertified;
            }
            self.tell(column, job, output).await;
        }
        Ok(exit)
    }

    /// On this machine, one after another on one set-up. The file is written only if every column is certified.
    pub async fn solve(&self, out: Option<&Path>, output: Output) -> Result {
        let (rows, count) = (self.columns.rows, self.columns.count as u64);
        let file = out.map(|path| VectorWriter::create_array(path, &[rows, count])).transpose()?;
        for column in 0..self.columns.count {
            let (submission, vectors) = self.input(column).await?;
            let job = self.client.run(submission, &vectors, false, |_| {}).await?;
            self.tell(column, job.clone(), output).await;
            if !job.certified {
                return Ok(Exit::NotCertified);
            } else if let Some(file) = &file {
                let values = self.client.reader(job.id, Which::default()).await?.values(0..rows).await?;
                file.write(&Vec::from_iter((0..rows).map(|row| row * count + column as u64)), &values)?;
            }
            self.client.delete_job(job.id).await?;
        }
        file.map(VectorWriter::finish).transpose()?;
        Ok(Exit::Done)
    }

    async fn input(&self, column: usize) -> Result<(JobRequest, Vectors)> {
        let (columns, key) = (self.columns.clone(), self.usual.key.as_ref().map(|key| key_of_column(key, column)));
        let rhs = blocking(move || Ok(columns.column(column)?)).await?;
        Ok((
            JobRequest { key, kind: Some(JobKind::Member), ..self.usual.clone() },
            Vectors { rhs: Some(rhs), x0: self.x0.clone() },
        ))
    }

    async fn tell(&self, column: usize, job: Job, output: Output) {
        let shortfall = shortfall::find_if_quick(self.client, &job).await;
        let outcome = Outcome { column, timed: TimedJob::since(self.started, job, shortfall) };
        output.result(&outcome, || match &outcome.timed.job {
            job if job.state.has_ended() => {
                display::member(&format!("column {column}"), job, &[]) + &outcome.timed.short_wells()
            }
            job => display::done(format!("column {column}: job {} is {}", job.id, job.state.name())),
        });
    }
}
