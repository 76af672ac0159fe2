//! Keeping a worker told of its [`Room`], and the note of its [growth](super::growth) on its disk.
//!
//! The disk is touched only by a thread of its own, so one that hangs delays nothing but this news.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use freewheel_protocol::{Input, Load, Room};
use tokio::sync::mpsc::UnboundedSender;

use super::{
    growth::{Growth, Note},
    limits,
    memory::Sweeper,
};
use crate::{Result, error::Context};

pub const NOTE: &str = "growth.json";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(15);
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// Free space changes all the time, and each change that is told makes the lead plan again.
const LEAST_CHANGE: f64 = 0.1;

pub struct Surveyor {
    started: Instant,
    sampled_at: Duration,
    growth: Growth,
    note: Option<Note>,
    notes: mpsc::Sender<Note>,
}

impl Surveyor {
    /// The worker has been told its room when this returns. `given` is a limit on memory from the operator.
    pub fn start(
        folder: PathBuf,
        given: Option<u64>,
        has_just_crashed: bool,
        worker: UnboundedSender<Input>,
    ) -> Result<Self> {
        // The end of a longer note may follow it.
        let first_note = |text: Vec<u8>| serde_json::Deserializer::from_slice(&text).into_iter().next()?.ok();
        let left = fs::read(folder.join(NOTE)).ok().and_then(first_note);
        // A death whose cause is known says nothing of its memory.
        let left = left.map(|left: Note| if has_just_crashed { left.excused() } else { left });
        let growth = Growth::new(left.unwrap_or_default(), limits::resident_bytes().unwrap_or(0));
        let (started, (notes, to_write)) = (Instant::now(), mpsc::channel());
        let survey = {
            let (growth, folder) = (growth.clone(), folder.clone());
            move || Room {
                memory: limits::memory(given),
                disk: limits::disk(&folder),
                lessons: growth.lessons(started.elapsed()),
            }
        };
        let told = survey();
        worker.send(Input::Room(told.clone())).ok();
        let work = move || keep_watch(&folder, &to_write, told, survey, &worker);
        thread::Builder::new().name("room".into()).spawn(work).trying_to("start a thread")?;
        Ok(Self { started, sampled_at: Duration::ZERO, growth, note: None, notes })
    }

    /// Call it often while the worker is busy, with the work that it has.
    pub fn poll(&mut self, load: impl FnOnce() -> Load) {
        let now = self.started.elapsed();
        if now >= self.sampled_at + SAMPLE_INTERVAL
            && let Some(bytes) = limits::resident_bytes()
        {
            let note = self.growth.observe(now, bytes, load());
            self.sampled_at = now;
            if self.note.replace(note.clone()).as_ref() != Some(&note) {
                self.notes.send(note).ok();
            }
        }
    }
}

/// Ends when the [`Surveyor`] is dropped.
fn keep_watch(
    folder: &Path,
    notes: &mpsc::Receiver<Note>,
    mut told: Room,
    survey: impl Fn() -> Room,
    worker: &UnboundedSender<Input>,
) {
    // Written in place and never synced: it has only to outlive the process.
    let file = File::options().create(true).write(true).truncate(false).open(folder.join(NOTE));
    let mut sweeper = Sweeper::new();
    loop {
        sweeper.poll();
        match notes.recv_timeout(SURVEY_INTERVAL) {
            Ok(note) => {
                let text = serde_json::to_string(&notes.try_iter().last().unwrap_or(note)).expect("it has a JSON form");
                file.iter().for_each(|file| _ = file.write_all_at(text.as_bytes(), 0));
            }
            Err(RecvTimeoutError::Timeout) => {
                let mut room = survey();
                let [was, is] = [&told, &room].map(|room| room.disk.map_or(0.0, |disk| disk.bytes as f64));
                if (is - was).abs() <= LEAST_CHANGE * was {
                    room.disk = told.disk;
                }
                if std::mem::replace(&mut told, room) != told {
                    worker.send(Input::Room(told.clone())).ok();
                }
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
