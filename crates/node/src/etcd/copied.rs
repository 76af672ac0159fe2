//! Whether a member's folder is the one in which it last ran, or a copy of it.
//!
//! A copy may lack what the member has since voted for and acknowledged. Its bytes cannot show that, but no program can
//! copy the time at which a file was created. So the folder has an empty *anchor*, and a *stamp* with that time.
//!
//! The folder that a move left behind has both. So each anchor from which the member has run on is noted as *spent*,
//! beside the credentials. A run on an empty folder spends nothing of a true one that is only unmounted.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use super::member::{STATE, files_in};
use crate::Credentials;

const ANCHOR: &str = "anchor";
const SET_ASIDE: &str = "member.set-aside-";
/// etcd begins with two files for its log, and allocates them whole.
const LOG_BYTES: u64 = 2 * (64 << 20);

pub(super) fn stamp_in(folder: &Path) -> PathBuf {
    folder.join(STATE).join("stamp")
}

/// A folder without a stamp is an earlier build's, or its operator has vouched for it.
pub fn is_a_copy(folder: &Path) -> bool {
    let Some(stamp) = fs::read_to_string(stamp_in(folder)).ok().filter(|it| it.ends_with('\n')) else { return false };
    // `rsync` leaves the anchor alone, and gives a new log its old time of writing.
    let log = files_in(folder, "wal").max().and_then(|path| path.metadata().ok());
    time_of_the_anchor(folder).ok() != Some(stamp)
        || log.and_then(|log| log.created().ok()?.duration_since(log.modified().ok()?).ok())
            > Some(Duration::from_secs(1))
}

/// For a folder in which the member is about to run. Each run has a new anchor, which shows an earlier run's files that are
/// written over these in place.
fn stamp_as_the_original(folder: &Path) -> io::Result<()> {
    let (state, stamp) = (folder.join(STATE), stamp_in(folder));
    freewheel_model::create_folder(&state, 0o700)?;
    let mut stamp = File::create(stamp)?;
    stamp.sync_all()?;
    _ = fs::remove_file(state.join(ANCHOR));
    File::create(state.join(ANCHOR))?.sync_all()?;
    File::open(state)?.sync_all()?;
    stamp.write_all(time_of_the_anchor(folder)?.as_bytes()).and_then(|()| stamp.sync_all())
}

/// The note of one member's spent anchors. Each goes by its time of writing, which a move keeps.
pub struct SpentAnchors {
    note: PathBuf,
    folder: PathBuf,
    member: String,
}

impl SpentAnchors {
    pub fn new(credentials: &Credentials, member: &super::Member, folder: &Path) -> Self {
        let member = format!("{:?} {} ", member.name, member.peer);
        Self { note: credentials.folder().join("spent-anchors"), folder: folder.into(), member }
    }

    /// Makes a folder [a copy](is_a_copy) if its anchor is spent, or if it is from before its member had any.
    /// The new anchor lets its operator vouch for it as for any other.
    pub fn expose_an_old_folder(&self) -> io::Result<()> {
        let (note, line) = (fs::read_to_string(&self.note).unwrap_or_default(), self.line());
        // A start that was cut off, or met a full disk, may have left an empty stamp and no anchor.
        let was_cut_off = line.is_none() && stamp_in(&self.folder).metadata().is_ok_and(|it| it.len() == 0);
        if was_cut_off || !note.contains(line.as_ref().unwrap_or(&self.member)) {
            return Ok(());
        }
        let mut stamp = File::create(stamp_in(&self.folder))?;
        stamp.write_all(b"spent\n").and_then(|()| stamp.sync_all())?;
        File::create(self.folder.join(STATE).join(ANCHOR))?.set_modified(SystemTime::now())
    }

    /// For a member that is about to run. The folder has its new anchor first, so no crash leaves it with a spent one.
    pub fn begin_a_run(&self) -> io::Result<()> {
        let spent = self.line().unwrap_or_else(|| format!("{}none\n", self.member));
        stamp_as_the_original(&self.folder)?;
        // A coarse clock can give both the same time, and credentials may be read-only.
        if self.line().as_ref() != Some(&spent)
            && let Ok(mut note) = File::options().append(true).create(true).open(&self.note)
        {
            _ = note.write_all(spent.as_bytes()).and_then(|()| note.sync_all());
        }
        Ok(())
    }

    fn line(&self) -> Option<String> {
        let written = self.folder.join(STATE).join(ANCHOR).metadata().ok()?.modified().ok()?;
        Some(format!("{}{}\n", self.member, written.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos()))
    }
}

/// Of its creation and its writing. That of its inode's last change would take `chown` for a copy.
fn time_of_the_anchor(folder: &Path) -> io::Result<String> {
    let anchor = folder.join(STATE).join(ANCHOR).metadata()?;
    let nanoseconds = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    Ok(format!("{} {}\n", anchor.created().map_or(0, nanoseconds), nanoseconds(anchor.modified()?)))
}

/// Whether the disk could not take what a newcomer is sent, were the copy kept.
pub(super) fn lacks_room_for_another(folder: &Path) -> bool {
    let records = folder.join(STATE).join("snap/db").metadata().map_or(0, |it| it.len());
    rustix::fs::statvfs(folder).is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) < LOG_BYTES + 2 * records)
}

pub fn is_set_aside(entry: &fs::DirEntry) -> bool {
    entry.file_name().to_string_lossy().starts_with(SET_ASIDE)
}

/// It stays within the folder, which may be a disk of its own. Returns where.
pub(super) fn set_aside(folder: &Path) -> io::Result<PathBuf> {
    let aside = folder.join(format!("{SET_ASIDE}{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()));
    fs::rename(folder.join(STATE), &aside)?;
    File::open(folder)?.sync_all().map(|()| aside)
}
