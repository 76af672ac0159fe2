//! Whose client this is, and making and revoking named tokens.

use std::sync::Arc;

use axum::http::Method;
use freewheel_protocol::{Owner, Role, User};

use super::{Call, Client, escaped, fresh_key, transport::Transport};
use crate::{
    Error, Result,
    caller::{Caller, name_in},
    json::{NamedToken, NewToken},
};

impl Client {
    pub async fn tokens(&self) -> Result<Vec<NamedToken>> {
        self.ask(Call::get("/v1/tokens")).await
    }

    /// Returns the token, which nobody can be told again.
    pub async fn add_token(&self, name: &str, role: Role, replace: bool) -> Result<String> {
        let new = NewToken { token: format!("fw.{name}.{}{}", fresh_key(), fresh_key()), role, replace };
        self.ask::<NamedToken>(Call::post("/v1/tokens", &new).query(self.follows().await?)).await.map(|_| new.token)
    }

    pub async fn revoke_token(&self, name: &str) -> Result<NamedToken> {
        let follows = self.follows().await?;
        let token = self.tokens().await?.into_iter().find(|token| token.name == name);
        let token = token.ok_or_else(|| Error::not_found(format!("no token is called {name:?}")))?;
        self.ask(Call::new(Method::DELETE, format!("/v1/tokens/{}", escaped(name))).query(follows))
            .await
            .map(|()| token)
    }

    /// For a worker's own client.
    pub fn on_behalf_of(self, caller: Caller) -> Self {
        Self { caller: Some(Arc::new(caller)), ..self }
    }

    /// For work that the cluster does by itself, with the paths that this user has named.
    pub fn with_stores_of(self, owner: Owner) -> Self {
        match owner {
            None => self,
            stores_of => self.on_behalf_of(Caller { stores_of, ..Caller::default() }),
        }
    }

    /// `None` stands for the cluster's own token.
    pub fn user_of_stores(&self) -> Option<User> {
        let Caller { user, stores_of, .. } = self.caller()?;
        user.clone().or_else(|| Some(User { name: stores_of.clone()?, role: Role::Submitter }))
    }

    pub fn caller(&self) -> Option<&Caller> {
        self.caller.as_deref()
    }

    pub fn user_name(&self) -> Option<&str> {
        match (&self.caller, &self.shared.transport) {
            (Some(caller), _) => caller.user.as_ref().map(|user| &*user.name),
            (None, Transport::Tls { authorization, .. }) => name_in(authorization.strip_prefix("Bearer ")?),
            (None, Transport::Embedded { .. }) => None,
        }
    }

    /// Makes a key or a name that follows from what is asked for this user's own, so that no two users share any work.
    pub fn own(&self, name: String) -> String {
        self.user_name().map(|user| format!("{name}{}{user}", User::MARK)).unwrap_or(name)
    }

    pub fn log(&self, deed: impl std::fmt::Display) {
        self.caller.iter().for_each(|caller| caller.log(&deed));
    }
}
