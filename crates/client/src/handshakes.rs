//! A client opens only so many connections to one worker at a time.
//!
//! A worker drops the oldest of its [strangers](freewheel_node::Strangers) when more keep coming. A burst of a client's
//! calls would otherwise break its own connections, and those of anybody else at its address.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::Duration,
};

use axum::http::{Uri, uri::Authority};
use futures::future::BoxFuture;
use tokio::{sync::Semaphore, time::timeout};
use tower::{Service, ServiceExt};

const AT_ONCE: usize = 64;
/// One that takes longer may have been lost in a partition, and gives up its turn.
const LONGEST_TURN: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct InTurns<C> {
    connector: C,
    turns: Arc<Mutex<HashMap<Option<Authority>, Arc<Semaphore>>>>,
}

impl<C> InTurns<C> {
    pub fn new(connector: C) -> Self {
        Self { connector, turns: Arc::default() }
    }
}

impl<C> Service<Uri> for InTurns<C>
where
    C: Service<Uri, Future: Send, Response: Send, Error: Send> + Clone + Send + 'static,
{
    type Response = C::Response;
    type Error = C::Error;
    type Future = BoxFuture<'static, Result<C::Response, C::Error>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), C::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let mut all = self.turns.lock().expect("nothing panics under this lock");
        let turns = all.entry(uri.authority().cloned()).or_insert_with(|| Semaphore::new(AT_ONCE).into()).clone();
        let connector = self.connector.clone();
        Box::pin(async move {
            let turn = turns.acquire().await;
            let mut connecting = pin!(connector.oneshot(uri));
            if let Ok(connected) = timeout(LONGEST_TURN, connecting.as_mut()).await {
                return connected;
            }
            drop(turn);
            connecting.await
        })
    }
}
