//! Other ways to use the slow link, to be measured against the usual one and then removed.

use std::sync::LazyLock;

static NAMED: LazyLock<String> = LazyLock::new(|| std::env::var("FREEWHEEL_TRIAL").unwrap_or_default());

pub(crate) fn is_on(name: &str) -> bool {
    *NAMED == name
}
