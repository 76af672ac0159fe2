//! Finding out who is calling: the holder of the cluster's own token, of a named one, or a stranger.
//!
//! A worker reads the named tokens only while somebody shows one, and never goes by an old reading. So a worker that is
//! cut off from etcd refuses them all, and a revoked token fails everywhere.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use freewheel_model::Hash;
use freewheel_protocol::{Tokens, User, keys};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Gateway;
use crate::{
    Client, Error, ErrorKind, Result,
    caller::{Caller, ON_BEHALF_OF, name_in},
    client::FROM_A_WORKER,
};

/// How long a reading counts, from before it was asked for.
const LIFETIME: Duration = Duration::from_secs(7);
/// The next is made from this age on, so that a busy user never waits for one.
const RENEWAL: Duration = Duration::from_secs(3);
/// Strangers can cause no more readings than this allows.
const LEAST_GAP: Duration = Duration::from_millis(200);
/// How often the token of a stream of events is looked at again, and how long that may take.
const STREAM_CHECK: Duration = Duration::from_secs(1);

type Reading = Shared<BoxFuture<'static, Result<Arc<Tokens>>>>;

pub(super) struct Doorman {
    /// Hashes are compared, so the time that it takes says nothing about a token.
    own_token: Hash,
    gateway: Arc<Gateway>,
    client: Client,
    /// Each with the time at which it began, or will.
    known: Mutex<Option<(Instant, Arc<Tokens>)>>,
    latest: Mutex<Option<(Instant, Reading)>>,
}

impl Doorman {
    pub fn new(own_token: &str, gateway: Arc<Gateway>, client: Client) -> Arc<Self> {
        let own_token = Hash::of(own_token.as_bytes());
        Arc::new(Self { own_token, gateway, client, known: Mutex::default(), latest: Mutex::default() })
    }

    /// `None` stands for the cluster's own token.
    pub async fn identify(self: &Arc<Self>, headers: &HeaderMap) -> Result<Option<User>> {
        let token = headers.get(header::AUTHORIZATION).and_then(|header| header.as_bytes().strip_prefix(b"Bearer "));
        let hash = token.map(Hash::of);
        if hash == Some(self.own_token) {
            return Ok(None);
        }
        let refusal = |advice| Error::new(ErrorKind::Unauthorized, advice);
        let name = token.and_then(|token| name_in(str::from_utf8(token).ok()?)).ok_or_else(|| {
            refusal("send `Authorization: Bearer TOKEN`, with the token from this cluster's credentials folder")
        })?;
        let find = |tokens: &Tokens| {
            let (name, token) = tokens.get_key_value(name).filter(|(_, token)| Some(token.hash) == hash)?;
            Some(Some(User { name: name.clone(), role: token.role }))
        };
        let known = self.known.lock().expect("no holder panics").clone();
        if let Some(user) = known.filter(|(at, _)| at.elapsed() < LIFETIME).and_then(|(_, tokens)| find(&tokens)) {
            drop(self.reading(RENEWAL));
            return Ok(user);
        }
        // It may just have been made.
        let unread = |why| Error::unavailable(format!("this worker cannot check named tokens just now: {why}"));
        let asked_at = Instant::now();
        let tokens = self.reading(Duration::ZERO).await.map_err(|error| unread(error.message))?;
        if asked_at.elapsed() >= LIFETIME {
            return Err(unread("it was paused".into()));
        }
        find(&tokens).ok_or_else(|| refusal("this token has been revoked, or is of another cluster; ask an operator"))
    }

    /// One that began no longer ago than this. It goes on whether or not anybody waits.
    fn reading(self: &Arc<Self>, most_age: Duration) -> Reading {
        let (mut latest, now) = (self.latest.lock().expect("no holder panics"), Instant::now());
        let start = match &*latest {
            Some((start, reading)) if now <= *start + most_age => return reading.clone(),
            Some((start, _)) => now.max(*start + LEAST_GAP),
            None => now,
        };
        let this = self.clone();
        let task = tokio::spawn(async move {
            sleep_until(start).await;
            let tokens = this.gateway.read(keys::TOKENS).await?.tokens;
            let mut known = this.known.lock().expect("no holder panics");
            if known.as_ref().is_none_or(|(at, _)| *at < start) {
                *known = Some((start, tokens.clone()));
            }
            Ok(tokens)
        });
        latest.insert((start, task.map(|outcome| outcome.map_err(Error::unavailable)?).boxed().shared())).1.clone()
    }
}

/// Gives the request a client that acts for its caller. Its body has arrived by now, which may have taken long.
pub(super) async fn require_token(State(doorman): State<Arc<Doorman>>, mut request: Request, next: Next) -> Response {
    // Only the body of a POST is read before it is routed, and a stranger must not make us hold one.
    if asks_for_health(&request) {
        request.extensions_mut().insert(doorman.client.clone());
        return next.run(request).await;
    }
    let from = request.extensions().get::<IpAddr>().copied();
    let (verdict, headers) = (request.extensions_mut().remove::<Error>(), request.headers());
    let user = match if let Some(refusal) = verdict { Err(refusal) } else { doorman.identify(headers).await } {
        Ok(user) => user,
        Err(refusal) => return ([(header::WWW_AUTHENTICATE, "Bearer")], refusal).into_response(),
    };
    let named = user.is_some().then(|| headers.clone());
    let is_a_client = !headers.contains_key(FROM_A_WORKER);
    let caller = match headers.get(ON_BEHALF_OF).map(|it| serde_json::from_slice(it.as_bytes())) {
        _ if user.is_some() => Caller { user, stores_of: None, from, has_shown_token: true, is_a_client: true },
        Some(Ok(caller)) => Caller { is_a_client, ..caller },
        Some(Err(error)) => return Error::invalid(error).into_response(),
        None => {
            Caller { user, stores_of: None, from: from.filter(|_| is_a_client), has_shown_token: false, is_a_client }
        }
    };
    request.extensions_mut().insert(doorman.client.clone().on_behalf_of(caller));
    let response = next.run(request).await;
    let has_events = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream");
    let Some(headers) = named.filter(|_| has_events) else { return response };
    let revocation = async move {
        while timeout(STREAM_CHECK, doorman.identify(&headers)).await.is_ok_and(|user| user.is_ok()) {
            sleep(STREAM_CHECK).await;
        }
    };
    response.map(|body| Body::from_stream(body.into_data_stream().take_until(revocation)))
}

pub(super) fn asks_for_health<B>(request: &Request<B>) -> bool {
    request.uri().path() == "/v1/health" && request.method().is_safe()
}
