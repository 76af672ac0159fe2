//! Who has asked for something. A worker's [`Client`](crate::Client) carries that along, to the workers that it calls and into the log.

use std::{fmt, net::IpAddr};

use freewheel_protocol::{Owner, Role, User};
use serde::{Deserialize, Serialize};

/// The header in which a worker says for whom it calls. It counts only beside the cluster's own token.
pub const ON_BEHALF_OF: &str = "freewheel-caller";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Caller {
    /// `None` for the cluster's own token.
    pub user: Option<User>,
    /// If the cluster acts by itself on this user's plan, it opens only the stores that they may.
    pub stores_of: Owner,
    /// `None` if the cluster acts by itself.
    pub from: Option<IpAddr>,
    /// Whether it showed a named token to this very worker.
    #[serde(skip)]
    pub has_shown_token: bool,
    /// Whether the request is as a client wrote it, with whichever token.
    #[serde(skip)]
    pub is_a_client: bool,
}

impl Caller {
    pub fn role(&self) -> Role {
        self.user.as_ref().map_or(Role::Operator, |user| user.role)
    }

    pub fn log(&self, deed: impl fmt::Display) {
        // No token's name has brackets.
        let nameless = if self.from.is_some() { "(cluster-token)" } else { "(cluster)" };
        let user = self.user.as_ref().map_or(nameless, |user| &user.name);
        tracing::info!(target: "audit", %user, from = self.from.map(tracing::field::display), "{deed}");
    }
}

/// A named token is `fw.NAME.SECRET`.
pub fn name_in(token: &str) -> Option<&str> {
    let (name, secret) = token.strip_prefix("fw.")?.split_once('.')?;
    let is_a_secret = (32..=128).contains(&secret.len()) && secret.bytes().all(|it| it.is_ascii_alphanumeric());
    (User::is_name(name) && is_a_secret).then_some(name)
}
