//! A worker that wakes from a pause makes no change that was asked of it before.
//!
//! Its client may have turned to another worker and gone on, and a name or a plan may since have come to mean something
//! else. A client that still waits is told to ask again.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{Arc, Mutex},
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use tokio::time::sleep;

use crate::{Error, Result};

const TICK: Duration = Duration::from_millis(100);
/// Far longer than a busy machine keeps a sleeping thread waiting, and shorter than a client waits for an answer.
const SHORTEST_PAUSE: Duration = Duration::from_millis(750);
/// A connection that is accepted so soon after a pause may have waited through it, in the kernel's queue.
const BACKLOG_TIME: Duration = Duration::from_millis(250);

/// Notices when the whole process has stood still.
pub(super) struct Pauses(Mutex<Ticks>);

struct Ticks {
    last: Instant,
    woke: Option<Instant>,
}

impl Pauses {
    /// On a thread of its own, so that a busy runtime is not taken for a pause.
    pub fn watch() -> Arc<Self> {
        let pauses = Arc::new(Self(Mutex::new(Ticks { last: Instant::now(), woke: None })));
        let watched = Arc::downgrade(&pauses);
        thread::spawn(move || {
            while watched.upgrade().map(|pauses| pauses.last_end()).is_some() {
                thread::sleep(TICK);
            }
        });
        pauses
    }

    /// Whoever looks first after a pause notices it, since a request may run before the watching thread does.
    fn last_end(&self) -> Option<Instant> {
        let mut ticks = self.0.lock().expect("nothing panics under this lock");
        let now = Instant::now();
        if now - std::mem::replace(&mut ticks.last, now) >= SHORTEST_PAUSE {
            ticks.woke = Some(now);
        }
        ticks.woke
    }
}

/// All that a worker knows of a request's age: it came after its connection was accepted, and after the request before.
#[derive(Clone)]
pub(super) struct Arrival {
    pub after: Instant,
    pub pauses: Arc<Pauses>,
}

impl Arrival {
    fn may_predate_a_pause(&self) -> bool {
        self.pauses.last_end().is_some_and(|woke| self.after < woke + BACKLOG_TIME)
    }
}

pub(super) async fn has_just_arrived(State(pauses): State<Arc<Pauses>>, mut request: Request) -> Request {
    request.extensions_mut().insert(Arrival { after: Instant::now(), pauses });
    request
}

/// The check is made before every step of the handler, since a pause may come between any two.
pub(super) async fn give_up_old_changes(request: Request, next: Next) -> Result<Response> {
    let arrival = request.extensions().get::<Arrival>().filter(|_| !request.method().is_safe()).cloned();
    let is_old = || arrival.as_ref().is_some_and(Arrival::may_predate_a_pause);
    let answer = {
        let mut handler = pin!(next.run(request));
        poll_fn(|context| if is_old() { Poll::Ready(None) } else { handler.as_mut().poll(context).map(Some) }).await
    };
    if let Some(answer) = answer {
        return Ok(answer);
    }
    // A client that asks again at once must not be taken for one that waited in the backlog.
    sleep(BACKLOG_TIME).await;
    Err(Error::unavailable("this worker was paused, and the request may be from before that; ask again"))
}
