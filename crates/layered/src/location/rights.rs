//! Where a worker reads and writes stores for a named user: only in the *places* that the operator has allowed.
//!
//! Like a [`Pulse`](crate::Pulse), rights are [entered](Rights::enter) on whichever thread the work is on. Every store is
//! opened through them, so no request can name one in a way that is not checked. Work that has entered none opens nothing.

use std::{
    cell::RefCell,
    fs, io,
    os::fd::{AsFd, AsRawFd},
    path::{Component, Path, PathBuf},
    sync::{Arc, OnceLock},
};

use freewheel_model::Result;
use serde::Deserialize;

use super::{is_at_object_store, private};
use crate::invalid;

/// Stands in a place for the name of each user.
const USER: &str = "{user}";
/// As many as Linux follows in one path.
const MOST_LINKS: usize = 40;

static PLACES: OnceLock<Places> = OnceLock::new();

thread_local! {
    static ENTERED: RefCell<Option<Rights>> = const { RefCell::new(None) };
}

/// Folders, and prefixes at an object store.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Places {
    pub read: Vec<String>,
    /// These may be read too.
    pub write: Vec<String>,
}

/// `None` stands for the cluster's own token.
type Owner = Option<Arc<str>>;
/// Finds the owners of the models that were loaded from the store of this name, or of a job that it is a field of.
pub type OwnersOf = Arc<dyn Fn(&str) -> io::Result<Vec<Owner>> + Send + Sync>;

#[derive(Clone)]
pub enum Rights {
    /// All that the process itself may do.
    Full,
    Nothing,
    /// The places of this user, if any. Everybody may also read a model's store or a job's field, if its owner may.
    Limited {
        user: Option<Arc<str>>,
        owners_of: OwnersOf,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Use {
    Reading,
    Writing,
}

impl Places {
    /// To be called once, before any store is opened.
    pub fn allow(self) -> Result<()> {
        let is_unclear = |place: &&String| !(is_at_object_store(place) || place.starts_with('/'));
        if let Some(place) = self.read.iter().chain(&self.write).find(is_unclear) {
            return Err(invalid!("{place:?} cannot be a place for users; give an absolute path or s3://BUCKET/PREFIX"));
        }
        PLACES.get_or_init(|| self);
        Ok(())
    }

    /// `real` has no links.
    fn use_of(&self, user: &str, real: &Path) -> Option<Use> {
        let is_within = |place: &String| real_place(place).is_some_and(|it| real.starts_with(it.replace(USER, user)));
        let all = [(&self.write, Use::Writing), (&self.read, Use::Reading)];
        all.into_iter().find_map(|(places, it)| places.iter().any(is_within).then_some(it))
    }

    /// Whether `name` leads to `real`, and by no link that a user who may not read there could have made.
    fn leads_fairly(&self, name: &Path, real: &Path) -> bool {
        let theirs = || self.write.iter().chain(self.read.iter().filter(|place| place.contains(USER)));
        let is_fair = |link: &PathBuf| {
            theirs().filter_map(|place| user_at(place, link)).all(|maker| self.use_of(&maker, real).is_some())
        };
        let mut links = Vec::new();
        name.starts_with("s3:") || follow(name, &mut links).is_some_and(|it| it == real) && links.iter().all(is_fair)
    }
}

/// A user may be able to put a link in the place of their own folder, so none is followed from there on.
fn real_place(place: &str) -> Option<String> {
    let fixed = Path::new(place).ancestors().find(|it| !it.to_string_lossy().contains(USER))?;
    without_links(fixed)?.join(Path::new(place).strip_prefix(fixed).ok()?).into_os_string().into_string().ok()
}

/// Whose part of this place `path` is in. In a place of everybody's that is [`USER`], who has no places of their own.
fn user_at(place: &str, path: &Path) -> Option<String> {
    let (place, text) = (real_place(place)?, path.to_string_lossy());
    let user = match place.split('/').zip(text.split('/')).find(|(pattern, _)| pattern.contains(USER)) {
        Some((pattern, part)) => {
            let length = part.len().checked_sub(pattern.replace(USER, "").len())? / pattern.matches(USER).count();
            part.get(pattern.find(USER)?..)?.get(..length)?
        }
        None => USER,
    };
    path.starts_with(place.replace(USER, user)).then(|| user.into())
}

/// Where a path leads. Adds where each link on the way lies.
fn follow(path: &Path, links: &mut Vec<PathBuf>) -> Option<PathBuf> {
    let mut real = PathBuf::new();
    for part in path.components() {
        if part == Component::ParentDir {
            real.pop();
        } else if let Ok(target) = fs::read_link(real.join(part)) {
            (links.len() < MOST_LINKS).then(|| links.push(real.join(part)))?;
            real = follow(&real.join(target), links)?;
        } else {
            real.push(part);
        }
    }
    Some(real)
}

impl Rights {
    pub fn of_this_thread() -> Self {
        ENTERED
            .with_borrow(Clone::clone)
            .unwrap_or_else(|| if private::is_worker() { Self::Nothing } else { Self::Full })
    }

    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Rights>);
        impl Drop for Restore {
            fn drop(&mut self) {
                ENTERED.set(self.0.take());
            }
        }
        let _restore = Restore(ENTERED.replace(Some(self.clone())));
        work()
    }

    /// Whether the store of this name may be used so, once it is known to be at `real`.
    fn allow(&self, name: &str, real: impl FnOnce() -> Option<PathBuf>, wanted: Use) -> io::Result<bool> {
        let Self::Limited { user, owners_of } = self else { return Ok(matches!(self, Self::Full)) };
        let real = real();
        let use_of = |user: &str| PLACES.get()?.use_of(user, real.as_ref()?);
        let may_read = |owner: &Owner| owner.as_deref().is_none_or(|owner| use_of(owner).is_some());
        let is_fair = |real: &PathBuf| PLACES.get().is_none_or(|places| places.leads_fairly(name.as_ref(), real));
        Ok(user.as_deref().and_then(use_of) >= Some(wanted)
            || wanted == Use::Reading && real.as_ref().is_some_and(is_fair) && owners_of(name)?.iter().any(may_read))
    }
}

/// Goes by the name, before anything is opened, so that a refusal does not tell what is there.
pub(super) fn check_name(name: &str, wanted: Use) -> io::Result<()> {
    check(name, || without_links(name.as_ref()), wanted)
}

/// Goes by what has been opened for that name, since a link may have been changed meanwhile. `rest` leads on from there.
pub(super) fn check_opened(name: &Path, opened: impl AsFd, rest: &Path, wanted: Use) -> io::Result<()> {
    let real = || fs::read_link(format!("/proc/self/fd/{}", opened.as_fd().as_raw_fd())).ok().map(|it| it.join(rest));
    check(&name.to_string_lossy(), real, wanted)
}

fn check(name: &str, real: impl FnOnce() -> Option<PathBuf>, wanted: Use) -> io::Result<()> {
    if Rights::of_this_thread().allow(name, real, wanted)? { Ok(()) } else { Err(refusal(wanted)) }
}

pub(super) fn refusal(wanted: Use) -> io::Error {
    let verb = if wanted == Use::Reading { "read" } else { "write" };
    io::Error::other(format!(
        "the workers may not {verb} there for this token. A reader has no places, and other users have those that the \
         operator lists as `{verb}`, under `[users]` in the cluster file"
    ))
}

/// Where a path leads, though its last parts may not exist yet. `None` if that cannot be told.
pub(crate) fn without_links(path: &Path) -> Option<PathBuf> {
    let real = |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    let real = if path.starts_with("s3:") { path.into() } else { path.ancestors().find_map(real)? };
    real.components().all(|part| part != Component::ParentDir).then_some(real)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_at_an_object_store_ends_at_a_slash() {
        let places = Places { read: vec!["s3://nights".into()], write: vec!["s3://results/{user}".into()] };
        let use_of = |name: &str| places.use_of("bob", &without_links(name.as_ref())?);
        assert_eq!(use_of("s3://nights/monday.zarr"), Some(Use::Reading));
        assert_eq!(use_of("s3://results/bob/heads.zarr"), Some(Use::Writing));
        for other in ["s3://nights-2/it", "s3://results/bobby/it", "s3://results/it", "s3://results/bob/../ada/it"] {
            assert_eq!(use_of(other), None, "{other}");
        }
    }
}
