//! A process that outlives the command which started it, known by a folder with its data, its log and its id.

use std::{
    fs, io,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use crate::exit::{Context, Result};

const START_LIMIT: Duration = Duration::from_secs(10);
const END_LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Process {
    folder: PathBuf,
}

impl Process {
    pub fn new(cluster: &Path, name: &str) -> Self {
        Self { folder: cluster.join(name) }
    }

    pub fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    pub fn start(&self, program: &Path, arguments: Vec<String>) -> Result<()> {
        let start = || -> io::Result<()> {
            fs::create_dir_all(&self.folder)?;
            // The cluster's folder may be open to others, and a log names models and stores.
            fs::set_permissions(&self.folder, fs::Permissions::from_mode(0o700))?;
            let log = fs::File::options().create(true).append(true).open(self.folder.join("log"))?;
            let mut command = Command::new(program);
            // In a group of its own, it does not hear the terminal's Ctrl-C.
            command.args(arguments).process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            let mut child = command.spawn()?;
            fs::write(self.folder.join("pid"), format!("{}\n", child.id()))?;
            // The kernel lets us go on a moment before the child has its command line. Until then it would pass for dead.
            let started = Instant::now();
            while !self.names_our_folder(child.id() as i32)
                && child.try_wait()?.is_none()
                && started.elapsed() < START_LIMIT
            {
                std::thread::sleep(Duration::from_millis(1));
            }
            Ok(())
        };
        start().trying_to(format_args!("start {} in {}", program.display(), self.folder.display()))
    }

    pub fn is_running(&self) -> bool {
        self.id().is_some()
    }

    pub fn kill(&self) {
        if let Some(id) = self.id() {
            kill_process(id, Signal::KILL).ok();
        }
    }

    /// Returns once its last thread has gone, and with it the ports and the lock on the folder.
    pub async fn ended(&self) -> Result<()> {
        // A dying process has no command line. One that has is a stranger, which was given the id later.
        let is_dying = |id| {
            let is_nameless = fs::read(format!("/proc/{id}/cmdline")).is_ok_and(|command| command.is_empty());
            is_nameless && fs::read_dir(format!("/proc/{id}/task")).is_ok_and(|threads| threads.count() > 1)
        };
        let ended = async {
            while self.is_running() || self.recorded_id().is_some_and(is_dying) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(END_LIMIT, ended).await.trying_to(format_args!("stop the process of {}", self.folder.display()))
    }

    pub fn last_words(&self) -> String {
        let path = self.folder.join("log");
        let log = fs::read_to_string(&path).unwrap_or_default();
        format!("a process ended at once, and {} says: {}", path.display(), log.lines().last().unwrap_or("nothing"))
    }

    /// Whether it runs, but on a path that no longer leads here.
    pub fn was_moved(&self) -> bool {
        self.recorded_id().is_some_and(|id| self.writes_our_log(id) && !self.names_our_folder(id))
    }

    /// Ids are used again, and are copied with a folder. So it is ours only if it shows that by its command line or, once
    /// the folder has been renamed, by the log that it has open.
    fn id(&self) -> Option<Pid> {
        self.recorded_id().filter(|&id| self.names_our_folder(id) || self.writes_our_log(id)).and_then(Pid::from_raw)
    }

    fn names_our_folder(&self, id: i32) -> bool {
        let command = fs::read(format!("/proc/{id}/cmdline")).unwrap_or_default();
        String::from_utf8_lossy(&command).contains(&format!("={}\0", self.data().display()))
    }

    fn writes_our_log(&self, id: i32) -> bool {
        // A dying process has lost its command line before its files.
        let is_alive = fs::read(format!("/proc/{id}/cmdline")).is_ok_and(|command| !command.is_empty());
        // By its name, which follows a rename. A copy that was made of hard links has the very same file.
        let (open, ours) = (fs::read_link(format!("/proc/{id}/fd/1")), self.folder.join("log").canonicalize());
        is_alive && open.is_ok_and(|open| ours.is_ok_and(|ours| open == ours))
    }

    fn recorded_id(&self) -> Option<i32> {
        fs::read_to_string(self.folder.join("pid")).ok()?.trim().parse().ok().filter(|&id| id > 0)
    }
}
