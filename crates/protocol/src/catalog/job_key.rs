//! Each user has keys of their own. One that a named user chooses is recorded with that name after it, and shown without.

use super::{JobRecord, Membership, Start, User};

/// Whether it is like those that Freewheel makes up, which say by themselves whose they are.
fn is_made_up(key: &str) -> bool {
    Membership::of_key(key).is_some() || is_marked_by_its_maker(key)
}

pub(crate) fn is_marked_by_its_maker(key: &str) -> bool {
    Start::is_key_of_an_origin(key) || key.starts_with("adjoint-")
}

/// It may be in that form already.
pub fn recorded(key: &str, user: Option<&str>) -> String {
    match user.filter(|_| !is_made_up(key)) {
        Some(name) => format!("{}{}{name}", shown(key, user), User::MARK),
        None => key.into(),
    }
}

pub fn shown<'a>(key: &'a str, user: Option<&str>) -> &'a str {
    let chosen = user.and_then(|name| key.strip_suffix(name)?.strip_suffix(User::MARK));
    chosen.filter(|_| !is_made_up(key)).unwrap_or(key)
}

/// What a job may have in its record if it [has](JobRecord::has_key) this recorded key. Up to format 8 no name was added.
pub fn spellings(key: &str) -> impl Iterator<Item = &str> {
    key.rsplit_once(User::MARK).map(|(chosen, _)| chosen).into_iter().chain([key])
}

impl JobRecord {
    /// Takes a [recorded] key.
    pub fn has_key(&self, key: &str) -> bool {
        self.key == key || key.starts_with(&self.key) && self.key == shown(key, self.owner.as_deref())
    }
}
