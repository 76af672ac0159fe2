//! Reaching a peer through a third worker when the direct path has failed, as in resilient overlay networks (Andersen,
//! Balakrishnan, Kaashoek and Morris, 2001).
//!
//! When a peer's answer is late, this worker *knocks*: directly, and through a few relays. If a knock through a relay is
//! answered while the peer is still late, the link's frames go that way. A relay passes packets on and keeps nothing, so
//! the link's own acknowledgements still make it reliable. The direct path is tried again with backoff.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Time, WorkerId};

/// The gap between knocks at a late peer grows with its lateness, so one that is dead costs next to nothing.
const SEARCH_GAP: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(2);
/// The wait before the direct path is tried again doubles each time that it has failed.
const RETURN_GAP: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(8);
const RELAYS_PER_KNOCK: usize = 2;
/// After so many knocks the best relays have all had a turn, and so many of the other workers are tried with each.
const TURNS_OF_THE_BEST: usize = 2;
const OTHERS_PER_KNOCK: usize = 3;

/// How the frames of a link travel, in both directions. Every frame carries it, and either end adopts a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Route {
    changes: u32,
    /// `None` is the direct path.
    pub via: Option<WorkerId>,
}

impl Route {
    pub fn changed_to(self, via: Option<WorkerId>) -> Self {
        Self { changes: self.changes.saturating_add(1), via }
    }
}

/// The workers that may be asked to pass packets on, the best first.
#[derive(Default)]
pub(crate) struct Relays {
    /// At this site.
    pub near: Vec<WorkerId>,
    /// The leads of other sites, which are of use only on the way to a third.
    pub far: Vec<WorkerId>,
    /// The rest of this site, as far as it is known. The only way round a cut may be through any of them.
    pub others: Vec<WorkerId>,
    /// Those of the `others` that are the way to some peer already, and so are the likeliest.
    pub proven: Vec<WorkerId>,
}

impl Relays {
    /// Those through which to knock at a peer for the `turn`-th time.
    pub(super) fn choose(&self, me: WorkerId, peer: WorkerId, is_far: bool, turn: usize) -> Vec<WorkerId> {
        let is_third = |relay: &WorkerId| ![me, peer].contains(relay);
        let take_turns = |relays: &[WorkerId], count: usize, turn: usize| {
            let relays = Vec::from_iter(relays.iter().copied().filter(is_third));
            let first = (turn * count).checked_rem(relays.len()).unwrap_or(0);
            Vec::from_iter(relays.iter().copied().cycle().skip(first).take(count.min(relays.len())))
        };
        // Between sites, either this worker has lost its way out, or its site has.
        let far = take_turns(&self.far, usize::from(is_far), turn);
        let near = take_turns(&self.near, RELAYS_PER_KNOCK - far.len(), turn);
        let others = turn.checked_sub(TURNS_OF_THE_BEST).map(|turn| take_turns(&self.others, OTHERS_PER_KNOCK, turn));
        [near, far, take_turns(&self.proven, 1, turn), others.unwrap_or_default()].concat()
    }
}

/// When to knock at one peer.
#[derive(Default)]
pub(super) struct Search {
    /// When the peer last became late.
    began: Time,
    is_late: bool,
    knocked_at: Time,
    /// How often it has knocked since the search began.
    turns: usize,
}

pub(super) enum Knock {
    Directly,
    /// Directly and through relays, for the so-manyth time.
    EveryWay(usize),
}

impl Search {
    pub fn poll(&mut self, now: Time, is_late: bool, route: Route) -> Option<Knock> {
        if is_late && !std::mem::replace(&mut self.is_late, true) {
            (self.began, self.turns) = (now, 0);
        }
        self.is_late = is_late;
        let gap = match (is_late, route.via) {
            (true, _) if self.turns == 0 => Duration::ZERO,
            (true, _) => ((now - self.began) / 4).clamp(SEARCH_GAP.start, SEARCH_GAP.end),
            (false, Some(_)) => RETURN_GAP.end.min(RETURN_GAP.start * 2_u32.pow((route.changes / 2).min(8))),
            (false, None) => return None,
        };
        if now < self.knocked_at + gap {
            return None;
        }
        (self.knocked_at, self.turns) = (now, self.turns + 1);
        Some(if is_late { Knock::EveryWay(self.turns - 1) } else { Knock::Directly })
    }

    /// Whether to take the way by which a knock has been answered. The first answer ends the search, but the direct path
    /// is taken whenever it works.
    pub fn handle_answer(&mut self, knocked_at: Time, via: Option<WorkerId>, is_still_late: bool) -> bool {
        knocked_at >= self.began && (std::mem::take(&mut self.is_late) && is_still_late || via.is_none())
    }
}
