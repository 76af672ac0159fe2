//! The protocol's transactions, as etcd's.

use freewheel_protocol::{Page, Transaction};

use super::{
    identity::{self, Identity},
    messages::{Compare, Operation, Txn},
};

/// With an identity, it holds only in a store which has that one. If it does not hold, the first entry that it reads is the store's own.
pub fn translate(prefix: &str, identity: Option<Identity>, transaction: &Transaction) -> Txn {
    let Transaction { guard, writes, reads, page, listed, otherwise, may_lag, as_of } = transaction;
    let full = |key: &str| format!("{prefix}{key}");
    let read = |prefix: &String| Operation::get_prefix(&full(prefix), *may_lag, Page::FIRST).at_revision(*as_of);
    let write = |(key, value): &(String, Option<_>)| match value.clone() {
        Some(value) => Operation::put(&full(key), value),
        None => Operation::delete(&full(key)),
    };
    let page = page.iter().map(|it| Operation::get_page(&full(it.prefix), &full(&it.from), *may_lag, it.limit));
    let listed = listed.map(|prefix| Operation::list(&full(prefix), *may_lag));
    let ours = identity.map(|identity| Compare::holds(&full(identity::KEY), identity.to_string().into()));
    let theirs = identity.map(|_| Operation::get_prefix(&full(identity::KEY), *may_lag, 1));
    let guard = guard.iter().map(|(key, revision)| Compare::written_at(&full(key), *revision));
    Txn {
        compare: ours.into_iter().chain(guard).collect(),
        success: writes.iter().map(write).chain(reads.iter().map(read)).chain(page).chain(listed).collect(),
        failure: theirs.into_iter().chain(otherwise.iter().map(read)).collect(),
    }
}
