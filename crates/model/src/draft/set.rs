//! Files of one folder that make sense only together, and are replaced in one step.
//!
//! No system call renames two files, but one can turn a link that all of them lead through, as Kubernetes does for a
//! volume's files. So a hidden folder, the switch, gets hard links to the files in `old` and to the drafts in `new`, and a
//! link `now` to `old`. Each name becomes a link through `now`, which is then turned to `new`. At last the links give way
//! to the files that they lead to. Whenever the writer dies, any reader finds all the old files or all the new, and the
//! next writer clears up. `python/freewheel/drafts.py` does the same, and each clears up after the other.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
};

use rustix::io::Errno;

use super::{
    Draft,
    folder::sync,
    folder_of, named,
    turn::{Mark, wait_for_turn},
};
use crate::{Error, Result, error::ensure};

const SWITCH: &str = ".freewheel-switch";

/// A name in the folder, and what it is to hold. With `None` it is to go.
type Member<'a> = (&'a str, Option<Draft>);

/// One writer's turn at a folder. It must begin before the drafts do.
pub struct FileSet {
    folder: PathBuf,
    switch: PathBuf,
    /// A folder that we may not read can have no lock, and no switch.
    lock: Option<File>,
    _mark: Option<Mark>,
}

impl FileSet {
    /// Waits for any other writer, and clears up after one that died.
    pub fn begin(folder: &Path) -> Result<Self> {
        let folder = Path::new(".").join(folder).canonicalize().map_err(Error::io(folder))?;
        let lock = match File::open(&folder) {
            Err(why) if why.kind() == ErrorKind::PermissionDenied => None,
            opened => Some(opened.map_err(Error::io(&folder))?),
        };
        let mark = lock.as_ref().map_or(Ok(None), |lock| wait_for_turn(lock, &folder))?;
        let set = Self { switch: folder.join(SWITCH), folder, lock, _mark: mark };
        if let Ok(found) = set.switch.symlink_metadata() {
            // Its links say which files are moved.
            let is_ours = found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
            ensure!(is_ours, "{} was left by another user; have them write there again", set.switch.display());
            set.settle().map_err(Error::io(&set.switch))?;
        }
        Ok(set)
    }

    /// The draft of a file that only this user may read. It follows no link, and takes after no file that is there.
    pub fn secret(&self, name: &str) -> Result<Draft> {
        let place = self.folder.join(name);
        Draft::with_mode(place.clone(), 0o600).map_err(Error::io(&place))
    }

    /// The last member is one without which readers refuse the rest. No [orderly exit](Draft::abandon_all) comes between.
    pub fn finish(self, members: Vec<Member>) -> Result<()> {
        let mut drafts = members.iter().filter_map(|(_, draft)| draft.as_ref());
        drafts.try_for_each(|draft| draft.file.sync_all().map_err(Error::io(&draft.place)))?;
        let _no_exit = named();
        // A user's link is written through, and may lead to where no hard link can reach.
        if self.lock.is_some() && !members.iter().any(|(name, _)| self.folder.join(name).is_symlink()) {
            let (thrown, settled) = (self.throw(&members), self.settle());
            if !thrown.as_ref().is_err_and(lacks_links) {
                // Drafts that have a name lose it before the process may exit.
                drop(members);
                return thrown.and(settled).map_err(Error::io(&self.folder));
            }
        }
        self.replace_in_turn(members).map_err(Error::io(&self.folder))
    }

    fn throw(&self, members: &[Member]) -> io::Result<()> {
        let [old, new, now, next] = ["old", "new", "now", "next"].map(|name| self.switch.join(name));
        let point = |link: &Path, target: &Path| symlink(target, &next).and_then(|()| fs::rename(&next, link));
        [&self.switch, &old, &new].into_iter().try_for_each(fs::create_dir)?;
        symlink("old", &now)?;
        members
            .iter()
            .try_for_each(|(name, _)| unless_absent(fs::hard_link(self.folder.join(name), old.join(name))))?;
        // Only now that both sorts of link are known to work, since a draft that has lost its first name can get no other.
        members.iter().try_for_each(|(name, draft)| draft.iter().try_for_each(|draft| draft.link(&new.join(name))))?;
        [&old, &new, &self.switch, &self.folder].into_iter().try_for_each(|folder| sync(folder))?;
        members.iter().try_for_each(|(name, _)| point(&self.folder.join(name), &through_switch(name.as_ref())))?;
        sync(&self.folder)?;
        point(&now, "new".as_ref())?;
        sync(&self.switch)
    }

    /// Puts in the place of each link what it leads to, and removes the switch. It needs no space, and may be repeated.
    fn settle(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if entry.file_type()?.is_symlink() && is_switched(&entry.path()) {
                match fs::rename(self.switch.join("now").join(entry.file_name()), entry.path()) {
                    Err(why) if why.kind() == ErrorKind::NotFound => fs::remove_file(entry.path())?,
                    renamed => renamed?,
                }
            }
        }
        sync(&self.folder).and(unless_absent(fs::remove_dir_all(&self.switch)))
    }

    /// Where there can be no switch, the last member goes first and comes last. So what a death leaves is refused.
    fn replace_in_turn(&self, members: Vec<Member>) -> io::Result<()> {
        let mut steps = Vec::new();
        for (name, draft) in members {
            steps.push(match draft {
                Some(draft) => (draft.place.clone(), Some(draft.into_hidden()?)),
                None => (self.folder.join(name), None),
            });
        }
        let first = steps.last().map(|(place, _)| (place.clone(), None));
        for (place, hidden) in first.into_iter().chain(steps) {
            match hidden {
                Some(hidden) => hidden.persist(&place)?,
                None => unless_absent(fs::remove_file(&place))?,
            }
            sync(folder_of(&place))?;
        }
        Ok(())
    }
}

/// Whether this is a link that a writer of a set has left. One that leads nowhere stands for a file that is absent.
pub(crate) fn is_switched(path: &Path) -> bool {
    path.file_name().is_some_and(|name| fs::read_link(path).is_ok_and(|it| it == through_switch(name.as_ref())))
}

fn through_switch(name: &Path) -> PathBuf {
    Path::new(SWITCH).join("now").join(name)
}

/// The file system has no links of one sort, or an old file is another user's.
fn lacks_links(error: &io::Error) -> bool {
    let ways = [Errno::PERM, Errno::OPNOTSUPP, Errno::NOSYS, Errno::XDEV, Errno::ACCESS, Errno::ROFS, Errno::MLINK];
    Errno::from_io_error(error).is_some_and(|it| ways.contains(&it))
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|why| if why.kind() == ErrorKind::NotFound { Ok(()) } else { Err(why) })
}
