//! Routes that list, add and revoke named tokens.

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use freewheel_model::Hash;
use freewheel_protocol::{Request, Token, User, keys};
use utoipa_axum::routes;

use super::{Routes, Worker};
use crate::{
    Client, Error, Result,
    caller::name_in,
    json::{Follows, NamedToken, NewToken},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(tokens, add_token)).routes(routes!(revoke_token))
}

/// The name and the role of every named token, read linearizably.
#[utoipa::path(get, path = "/v1/tokens", tag = "cluster", responses((status = 200, body = Vec<NamedToken>)))]
async fn tokens(State(gateway): Worker) -> Result<Json<Vec<NamedToken>>> {
    let tokens = gateway.read(keys::TOKENS).await?.tokens;
    Ok(Json(tokens.iter().map(|(name, token)| NamedToken { name: name.to_string(), role: token.role }).collect()))
}

/// Makes a token valid. Only its hash is kept.
#[utoipa::path(post, path = "/v1/tokens", tag = "cluster", params(Follows), responses((status = 200, body = NamedToken)))]
async fn add_token(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Follows { follows }): Query<Follows>,
    Json(NewToken { token, role, replace }): Json<NewToken>,
) -> Result<Json<NamedToken>> {
    let name = name_in(&token).ok_or_else(|| {
        Error::invalid(format!(
            "a token's name must be 1 to {} of a-z, 0-9, - and _. The token is fw.NAME. and 32 to 128 letters and digits",
            User::MOST_NAME_BYTES
        ))
    })?;
    let token = Some(Token { role, hash: Hash::of(token.as_bytes()) });
    gateway.change(&client, Request::SetToken { name: name.into(), token, replaces: replace, follows }).await?;
    Ok(Json(NamedToken { name: name.into(), role }))
}

/// Revokes a name's token, if it has one. Every worker refuses it within ten seconds. Its work stays, and goes on.
#[utoipa::path(delete, path = "/v1/tokens/{name}", tag = "cluster", params(("name" = String, Path), Follows),
    responses((status = 200, description = "Revoked")))]
async fn revoke_token(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(name): Path<String>,
    Query(Follows { follows }): Query<Follows>,
) -> Result<Json<()>> {
    gateway.change(&client, Request::SetToken { name: name.into(), token: None, replaces: true, follows }).await?;
    Ok(Json(()))
}
