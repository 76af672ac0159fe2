//! MODFLOW's linear solves, as jobs on a cluster.
//!
//! A job finds a correction to MODFLOW's heads, and the corrected heads are certified here. The matrix is loaded again only
//! when its values have changed, and nothing is left on the cluster afterwards.

use freewheel_api::{
    Client, Cut, Progress, Source, Vectors,
    json::{JobRequest, Which},
};
use freewheel_model::{System, Vector};
use freewheel_modflow::{CsrView, Elsewhere, Error};
use tokio::sync::{mpsc, oneshot};

use crate::exit::Result;

/// How far one job shrinks the residual. Rounding would deny a badly conditioned system much more, and another job can follow.
const REDUCTION: f64 = 1e-6;

enum Problem {
    NewMatrix(Box<System>),
    SameMatrix(Vector),
}

type Answer = freewheel_api::Result<Option<Vec<f64>>>;

/// What MODFLOW's thread calls, and the service that answers it. The service ends when the first is dropped.
pub async fn connect(client: Client) -> Result<(Elsewhere, impl Future<Output = ()>)> {
    // Before MODFLOW has overwritten the files of its last run.
    client.models().await?;
    let (requests, mut waiting) = mpsc::channel::<(Problem, oneshot::Sender<Answer>)>(1);
    let mut loaded = (Vec::new(), Vec::new());
    let elsewhere = move |a: CsrView, r: &[f64]| {
        let is_same = loaded.0 == a.values && loaded.1 == a.columns;
        let problem = match is_same {
            true => Vector::from_values(r.to_vec()).map(Problem::SameMatrix),
            false => {
                System::from_csr(a.starts, a.columns, a.values, r.to_vec()).map(|it| Problem::NewMatrix(it.into()))
            }
        };
        // A system that the cluster would refuse is left to MODFLOW's own solver.
        let Ok(problem) = problem else { return Ok(None) };
        if !is_same {
            loaded = (a.values.to_vec(), a.columns.to_vec());
        }
        let (sender, answer) = oneshot::channel();
        let answer = requests.blocking_send((problem, sender)).ok().and_then(|()| answer.blocking_recv().ok());
        let failed =
            |why: &dyn std::fmt::Display| Error::Failed(format!("the run was ended by a solve on the cluster: {why}"));
        answer.ok_or_else(|| failed(&"it was interrupted"))?.map_err(|error| failed(&error))
    };
    let service = async move {
        let name = format!("modflow-{:012x}", getrandom::u64().unwrap_or(std::process::id().into()) >> 16);
        let mut model = None;
        while let Some((problem, answer)) = waiting.recv().await {
            _ = answer.send(solve(&client, &name, &mut model, problem).await);
        }
        if let Some((id, _)) = model {
            // A cluster that cannot tidy up just now must not cost the user a finished run.
            _ = client.delete_model(&id).await;
        }
    };
    Ok((Box::new(elsewhere), service))
}

/// `model` is the number and the size of what is loaded.
async fn solve(client: &Client, name: &str, model: &mut Option<(String, u64)>, problem: Problem) -> Answer {
    let rhs = match problem {
        Problem::SameMatrix(rhs) => Some(rhs),
        Problem::NewMatrix(system) => {
            if let Some((id, _)) = model.take() {
                client.delete_model(&id).await?;
            }
            let loaded = client.load(name, Source::System(*system), Cut::default(), &Progress::default()).await?;
            *model = Some((loaded.id.to_string(), loaded.unknowns));
            None
        }
    };
    let Some((id, unknowns)) = model.clone() else { return Ok(None) };
    let submission = JobRequest { model: id, rtol: Some(REDUCTION), ..JobRequest::default() };
    let job = client.run_or_give_up(submission, &Vectors { rhs, x0: None }).await?;
    let correction = match job.certified {
        true => Some(client.reader(job.id, Which::default()).await?.values(0..unknowns).await?),
        false => None,
    };
    client.delete_job(job.id).await?;
    Ok(correction)
}
