//! The one way in which a route has the catalog changed: in its caller's name, and with that in the log.

use freewheel_protocol::{DatasetId, Refusal, Reply, Request, Role, job_key};

use super::{Gateway, gateway::PATIENCE};
use crate::{Client, Result};

impl Gateway {
    /// A change may take effect after its client has gone or this worker has died, so it is logged before it is sent too.
    pub(super) async fn change(&self, client: &Client, request: Request) -> Result<Reply, Refusal> {
        // A batch has thousands of members, and its own line says who asked for them.
        let is_a_chore = client.caller().is_none_or(|caller| caller.from.is_none());
        let deed = describe(&request, client.user_name()).filter(|_| !(is_a_chore && is_for_a_series(&request)));
        deed.iter().for_each(|deed| client.log(format_args!("asks to {deed}")));
        let request = match client.caller().and_then(|caller| caller.user.clone()) {
            Some(user) => Request::By(user, request.into()),
            None => request,
        };
        let answer = self.handle.request(request, PATIENCE).await;
        if let Some(deed) = deed {
            client.log(match &answer {
                Ok(Reply::Job(job)) => format!("did {deed}: job {}", job.id),
                Ok(Reply::Series(series)) => format!("did {deed}: series {}", series.id),
                Ok(Reply::Loading { model, .. }) => format!("did {deed}: model {model}"),
                Ok(_) => format!("did {deed}"),
                Err(Refusal::Unavailable | Refusal::Unwitnessed) => format!("may yet {deed}"),
                Err(refusal) => format!("may not {deed}: {:?}", refusal.to_string()),
            });
        }
        answer
    }

    /// A block in another's dataset could be taken for the true one, until that is pinned.
    pub(super) async fn check_may_store(&self, client: &Client, datasets: &[u64]) -> Result<()> {
        let caller = client.caller().filter(|caller| caller.has_shown_token && caller.role() < Role::Operator);
        let Some(user) = caller.and_then(|caller| caller.user.as_ref()) else { return Ok(()) };
        let ask = self.change(client, Request::MayStore(datasets.iter().copied().map(DatasetId).collect()));
        Ok(self.open_datasets.get_or_insert_async(&(user.name.clone(), datasets.to_vec()), ask).await.map(drop)?)
    }
}

fn is_for_a_series(request: &Request) -> bool {
    match request {
        Request::Submit(spec) => spec.member.is_some(),
        Request::BeginLoad { derivation, .. } => derivation.is_some(),
        request => matches!(request, Request::FinishLoad { .. }),
    }
}

/// `None` if it changes nothing that a user can see. Users' text is quoted, so that it cannot pass for a line of ours.
fn describe(request: &Request, user: Option<&str>) -> Option<String> {
    Some(match request {
        Request::BeginLoad { name, twin_of: Some(_), .. } => format!("rebalance {name:?}"),
        Request::BeginLoad { name, .. } => format!("begin loading {name:?}"),
        Request::FinishLoad { model, .. } => format!("finish loading model {model}"),
        Request::DeleteModel(model) => format!("delete model {model}"),
        Request::Submit(spec) => {
            let rule = spec.options.keep_last.map(|kept| format!(", keeping the last {kept}")).unwrap_or_default();
            format!("submit {:?} on model {}{rule}", job_key::shown(&spec.key, user), spec.model)
        }
        Request::Cancel(job) => format!("cancel job {job}"),
        Request::DeleteJob(job) => format!("delete job {job}"),
        Request::DeleteUnclaimed { .. } => "delete the unclaimed files".into(),
        Request::BeginSeries(request) => format!("begin {:?} on model {}", request.spec.name, request.spec.model),
        Request::DiscardMember { member, job, .. } => format!("discard job {job} of series {}", member.series),
        Request::Collected { series, discards: true, .. } => format!("discard what is left of series {series}"),
        Request::Collected { series, .. } => format!("mark series {series} as read"),
        Request::CancelSeries { series, .. } => format!("cancel series {series}"),
        Request::DeleteBatch(batch) => format!("delete batch {batch}"),
        Request::SetToken { name, token: Some(token), .. } => format!("give {name:?} a token as {}", token.role.name()),
        Request::SetToken { name, .. } => format!("revoke the token of {name:?}"),
        _ => return None,
    })
}
