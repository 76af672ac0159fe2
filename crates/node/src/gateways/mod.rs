//! Sites that others can enter only through *gateways*, which pass TLS on unopened.
//!
//! Such a site's machines are known by [aliases](alias), so that sites may use the same private addresses. [`Routes`] turn
//! any address into a connection: a direct one, or a *tunnel* that a [`Forwarder`] makes on an HTTP `CONNECT`. Nothing above
//! them knows the difference.

mod aliases;
pub(crate) mod forwarder;
mod heads;
mod routes;
mod site;
#[cfg(test)]
mod tests;
mod wire;

pub use aliases::{alias, inside, is_alias};
pub use forwarder::{Forwarder, Targets};
pub use routes::{GatewayMap, Knock, Routes};
pub use wire::Wire;
