//! The least role that each route needs. A route that is not listed here is closed to everybody.
//!
//! Whose work a submitter may change is for the coordinator to say.

use axum::{
    Extension,
    extract::{MatchedPath, Request},
    http::Method,
    middleware::Next,
    response::Response,
};
use freewheel_protocol::Role;

use crate::{Client, Error, ErrorKind, Result};

/// These change nothing, and read only what the cluster has stored, with the coordinates that go with it.
const READERS: &[&str] = &[
    "GET /metrics",
    "GET /v1/batches",
    "GET /v1/batches/{batch}",
    "GET /v1/batches/{batch}/extracts/{member}",
    "GET /v1/batches/{batch}/plan",
    "POST /v1/budgets",
    "GET /v1/catalog",
    "POST /v1/checks",
    "GET /v1/cluster",
    "GET /v1/datasets/{dataset}/blocks/{block}",
    "GET /v1/datasets/{dataset}/blocks/{block}/findings",
    "GET /v1/datasets/{dataset}/blocks/{block}/ids",
    "POST /v1/datasets/{dataset}/blocks/{block}/picks",
    "POST /v1/datasets/{dataset}/blocks/{block}/positions",
    "GET /v1/datasets/{dataset}/blocks/{block}/runs",
    "GET /v1/datasets/{dataset}/sites/{site}",
    "POST /v1/flows",
    "POST /v1/frames",
    "POST /v1/gaugings",
    "POST /v1/pools",
    "POST /v1/geometries",
    "POST /v1/gradients",
    "GET /v1/health",
    "POST /v1/inventories",
    "GET /v1/jobs",
    "GET /v1/jobs/{job}",
    "POST /v1/jobs/{job}/budget",
    "GET /v1/jobs/{job}/events",
    "POST /v1/jobs/{job}/heads",
    "GET /v1/jobs/{job}/map",
    "POST /v1/jobs/{job}/measures",
    "POST /v1/jobs/{job}/observations",
    "POST /v1/jobs/{job}/shortfall",
    "GET /v1/jobs/{job}/values",
    "POST /v1/jobs/{job}/values",
    "GET /v1/jobs/{job}/vector",
    "POST /v1/jobs/{job}/verify",
    "GET /v1/losses",
    "GET /v1/models",
    "GET /v1/models/{model}",
    "GET /v1/models/{model}/inspection",
    "GET /v1/models/{model}/last",
    "GET /v1/models/{model}/layout",
    "POST /v1/models/{model}/observations",
    "GET /v1/models/{model}/rows",
    "GET /v1/openapi.json",
    "POST /v1/pieces",
    "GET /v1/series/{series}/members",
    "POST /v1/shortfalls",
    "GET /v1/simulations",
    "GET /v1/simulations/{model}",
    "GET /v1/survival",
    "GET /v1/tombstone",
    "GET /v1/workers",
    "POST /v1/zone-budgets",
];

const SUBMITTERS: &[&str] = &[
    "POST /v1/batches",
    "DELETE /v1/batches/{batch}",
    "POST /v1/batches/{batch}/cancel",
    "POST /v1/censuses",
    "PUT /v1/datasets/{dataset}/blocks/{block}/rows",
    "PUT /v1/datasets/{dataset}/blocks/{block}/values",
    "POST /v1/exports",
    "POST /v1/histories",
    "POST /v1/inputs",
    "POST /v1/inputs/values",
    "POST /v1/jobs",
    "DELETE /v1/jobs/{job}",
    "POST /v1/jobs/{job}/cancel",
    "POST /v1/layouts",
    "POST /v1/loads",
    "POST /v1/loads/{model}/finish",
    "POST /v1/makings",
    "POST /v1/makings/findings",
    "POST /v1/models",
    "DELETE /v1/models/{model}",
    "POST /v1/series/{series}/collected",
    "POST /v1/series/{series}/collecting",
    "POST /v1/series/{series}/members/{member}/discard",
    "GET /v1/sheets",
    "PUT /v1/sheets",
    "POST /v1/simulations",
    "POST /v1/simulations/{model}/cancel",
    "POST /v1/stores",
    "POST /v1/uploads",
];

const OPERATORS: &[&str] = &[
    "DELETE /v1/unclaimed",
    "DELETE /v1/workers/{worker}",
    "DELETE /v1/workers/{worker}/former-folders",
    "GET /v1/checkup",
    "POST /v1/drain",
    "GET /v1/tokens",
    "POST /v1/tokens",
    "DELETE /v1/tokens/{name}",
];

pub(super) fn least_role(method: &Method, path: &str) -> Option<Role> {
    let method = if method == Method::HEAD { "GET" } else { method.as_str() };
    let all = [(Role::Operator, OPERATORS), (Role::Submitter, SUBMITTERS), (Role::Reader, READERS)];
    let is_it = |route: &&str| route.split_once(' ') == Some((method, path));
    all.into_iter().find_map(|(role, routes)| routes.iter().any(is_it).then_some(role))
}

pub(super) async fn require_role(
    path: MatchedPath,
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let (method, path) = (request.method(), path.as_str());
    match (least_role(method, path), client.caller()) {
        (None, _) => Ok(axum::response::IntoResponse::into_response(axum::http::StatusCode::METHOD_NOT_ALLOWED)),
        (Some(least), Some(caller)) if caller.role() < least => {
            let (least, own) = (least.name(), caller.role().name());
            caller.log(format_args!("may not {method} {path}"));
            Err(Error::new(
                ErrorKind::Forbidden,
                format!("{method} {path} needs the role {least}, and this token's is {own}"),
            ))
        }
        _ => Ok(next.run(request).await),
    }
}

#[cfg(test)]
mod tests {
    use axum::{Router, body::Body, middleware, routing::get};
    use tower::ServiceExt;

    use super::*;
    use crate::Access;

    #[tokio::test]
    async fn a_route_with_no_role_is_closed_even_to_the_clusters_own_token() {
        let folder = tempfile::tempdir().unwrap();
        freewheel_node::Credentials::create(&folder.path().join("it"), &[]).unwrap();
        let client = Client::new(vec!["unused".into()], &Access::load(&folder.path().join("it")).unwrap());
        let router = Router::new().route("/v1/jobs", get("served")).route("/v1/new", get("served"));
        let router = router.route_layer(middleware::from_fn(require_role)).layer(Extension(client));
        for (path, is_open) in [("/v1/jobs", true), ("/v1/new", false)] {
            let answer = router.clone().oneshot(Request::get(path).body(Body::empty()).unwrap()).await.unwrap();
            assert_eq!(answer.status().is_success(), is_open, "{path}");
        }
    }
}
