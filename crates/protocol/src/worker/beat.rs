//! A worker's heartbeat, by which its pulses and timeouts go. During a job it is as quick as the lead can comfortably
//! listen to.

use std::time::Duration;

use super::Running;
use crate::{Time, lead::Lead};

pub(super) const IDLE_BEAT: Duration = Duration::from_millis(400);
pub(super) const BUSY_BEAT: Duration = Duration::from_millis(20);
const BUSY_BEATS_PER_IDLE: u32 = 9;
const BEAT_PER_MEMBER: Duration = Duration::from_micros(500);
/// Silence is not suspicious before this many busy beats, since the larger a site, the more of its machines stall.
const LEAST_SILENT_BEATS: u32 = 10;
/// But a job on more machines is no longer. So beyond this time, a few beats are enough.
const AMPLE_SILENCE: Duration = Duration::from_secs(1);
const FEWEST_SILENT_BEATS: u32 = 4;
/// A worker that wakes this much later than it meant to was paused or starved.
const LAPSE: Duration = Duration::from_millis(50);
const ABSENCE: Duration = Duration::from_secs(1);

impl Running {
    /// Whether a beat is due. Peers are not blamed for their silence while this worker could not have heard them.
    pub(super) fn take_beat(&mut self, now: Time) -> bool {
        let Some(lapse) = now.checked_sub(self.last_beat + self.beat) else { return false };
        if lapse > LAPSE {
            self.post.forgive_silence(lapse);
        }
        self.absences += u32::from(lapse > ABSENCE);
        self.last_beat = now;
        true
    }

    /// Fits the beat, and the silence that is put up with, to the site's size and its work.
    pub(super) fn set_beat(&mut self, now: Time) {
        self.beat = self.choose_beat();
        let (beat, is_in_a_job) = (self.busy_beat(), self.is_in_a_job());
        let enough = if is_in_a_job { AMPLE_SILENCE.max(beat * FEWEST_SILENT_BEATS) } else { Duration::MAX };
        self.post.suspect_no_sooner_than((beat * LEAST_SILENT_BEATS).min(enough).max(self.host.stake(now)));
    }

    pub(super) fn is_in_a_job(&self) -> bool {
        self.host.is_busy()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.host.is_busy() || self.host.is_making() || self.lead.as_ref().is_some_and(Lead::is_busy)
    }

    fn busy_beat(&self) -> Duration {
        (BUSY_BEAT + BEAT_PER_MEMBER * self.site_size()).min(IDLE_BEAT)
    }

    fn choose_beat(&self) -> Duration {
        let vacancy = self.lead_seat.is_vacant() || (self.lead.is_some() && self.coordinator_seat.is_vacant());
        match (self.is_busy(), vacancy) {
            (true, _) => self.busy_beat(),
            (false, true) => IDLE_BEAT / 4,
            (false, false) if self.is_an_heir() => IDLE_BEAT,
            (false, false) => IDLE_BEAT.max(self.busy_beat() * BUSY_BEATS_PER_IDLE),
        }
    }
}
