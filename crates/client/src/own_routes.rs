//! A worker's calls to itself, which take no connection.
//!
//! Its chores may make thousands at once. At its own port they would be so many strangers, and crowd out its users.

use std::sync::Arc;

use axum::{
    Router,
    body::Body,
    http::{Request, Response},
};
use freewheel_node::containment::{Suspect, contain_future};
use tokio::task::JoinSet;
use tower::ServiceExt;

use super::FROM_A_WORKER;
use crate::{Client, Error, Result};

impl Client {
    /// Takes these for the routes of its first endpoint, until what is returned is dropped.
    pub fn enter_directly(&self, routes: Router) -> Arc<Router> {
        let routes = Arc::new(routes);
        self.shared.own_routes.set(Arc::downgrade(&routes)).ok();
        routes
    }

    /// A client's request that it only relays must take a seat like any other.
    pub(super) fn own_routes_for(&self, api: &str, request: &Request<Body>) -> Option<Router> {
        let is_its_own = api == self.endpoints()[0] && request.headers().contains_key(FROM_A_WORKER);
        self.shared.own_routes.get().filter(|_| is_its_own)?.upgrade().as_deref().cloned()
    }
}

/// As over a connection, the request is a task of its own, which ends if its caller gives up.
pub(super) async fn call(routes: Router, request: Request<Body>) -> Result<Response<Body>> {
    let mut task = JoinSet::from_iter([contain_future(Suspect::Nobody, routes.oneshot(request))]);
    let Ok(response) = task.join_next().await.expect("there is one").map_err(Error::unavailable)??;
    Ok(response)
}
