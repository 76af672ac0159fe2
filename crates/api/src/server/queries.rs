//! Refusing a query that names what its route does not take. A slip in `start` or `snapshot` would give other values.
//!
//! A route may take its query apart in several pieces, so only its description knows all the names.

use std::{collections::BTreeMap, sync::LazyLock};

use axum::{
    extract::{MatchedPath, Query, Request},
    http::Method,
    middleware::Next,
    response::Response,
};
use utoipa::openapi::path::{Operation, ParameterIn};

use crate::{Error, Result};

type NamesByMethod = Vec<(Method, Vec<String>)>;

/// By path.
static NAMES: LazyLock<BTreeMap<String, NamesByMethod>> = LazyLock::new(|| {
    let names = |(method, operation): (Method, Option<Operation>)| {
        let parameters = operation?.parameters.into_iter().flatten();
        Some((method, parameters.filter(|it| it.parameter_in != ParameterIn::Path).map(|it| it.name).collect()))
    };
    let paths = super::openapi().paths.paths.into_iter().map(|(path, it)| {
        let all = [(Method::GET, it.get), (Method::PUT, it.put), (Method::POST, it.post), (Method::DELETE, it.delete)];
        (path, all.into_iter().filter_map(names).collect())
    });
    paths.collect()
});

pub(super) async fn refuse_unknown_names(path: MatchedPath, request: Request, next: Next) -> Result<Response> {
    let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map_err(Error::invalid)?;
    if !given.is_empty()
        && let Some((_, known)) = NAMES.get(path.as_str()).into_iter().flatten().find(|it| it.0 == request.method())
        && let Some((name, _)) = given.iter().find(|(name, _)| !known.contains(name))
    {
        return Err(Error::invalid(format!("unknown parameter {name:?}; this route takes [{}]", known.join(", "))));
    }
    Ok(next.run(request).await)
}
