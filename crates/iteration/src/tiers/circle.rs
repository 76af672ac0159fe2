//! The units that one unit talks to, what each last said, and how a successor joins them without doing harm.
//!
//! A successor starts with no detail. Were it to say so, a nearly converged job would be thrown back to its start. So it
//! first *settles*: it iterates against what the others last said, while they carry on with what its predecessor last
//! said. Units that were lost together need each other to do that, as do units that have not started. Hence one rule: a
//! unit tells its circle whether it is *waiting* or *under way*, and a settling unit talks only to those that wait.
//!
//! Meanwhile the others converge around the gap, to digits that mean nothing. A successor need only come as far as its
//! predecessor had, so they tell it how much the last values that they had from that one were still changing.
//! And if a neighbour has yet to make its first sweep from nothing, the job has got nowhere, and there is nothing to spoil.

use std::collections::BTreeMap;

use freewheel_model::Slab;

use super::{
    brake::Brake,
    revision::{Links, Revision, Revisions},
};
use crate::{
    Channel, Payload, Start, UnitId, Update,
    channels::{ACCORD, GUESS, LAST_CHANGE, REVISION, STANDING},
};

/// A successor has settled when its values change less than its predecessor's did, or than its neighbours' rings do. If
/// all was still, it has settled when this many sweeps in a row have failed to cut its squared residual to...
const FLAT_SWEEPS: u32 = 3;
/// ...this fraction of the least so far. It has then reached the level of its surroundings.
const PROGRESS: f64 = 0.8;
const MOST_SWEEPS_TO_SETTLE: u32 = 80;
/// A successor may make so many sweeps between two that count. With no limit it could starve the unit that it waits for.
const MOST_SWEEPS_AHEAD: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Waiting,
    UnderWay,
}

pub(super) struct Contact {
    pub unit: UnitId,
    /// The live channels from it and to it.
    inbound: Channel,
    outbound: Channel,
    /// How many values it sends, once set-up has told.
    length: Option<usize>,
    pub run: Heard,
}

#[derive(Default)]
pub(super) struct Heard {
    pub values: Option<Slab<f64>>,
    /// What `values` replaced, if both came while it was under way.
    former: Option<Slab<f64>>,
    /// How much its predecessor's values last changed, if it is a successor that has yet to be told so.
    last_change: Option<f64>,
    /// What it has told this unit about the last change in this unit's own predecessor.
    predecessors_change: f64,
    /// Whether `values` came after they were last [used](Contact::take).
    pub is_fresh: bool,
    /// How often it has spoken since then.
    pub unused: u32,
    /// Empty if it has no guess.
    pub guess: Option<Slab<f64>>,
    pub standing: Option<Standing>,
    /// Its revisions of its part of the matrix, and this unit's to it.
    pub revisions_in: Revisions,
    pub revisions_out: Revisions,
    accord: Option<Slab<f64>>,
    /// Whether it has spoken since the last sweep that counted towards settling.
    has_answered: bool,
    /// Whether it has spoken in the present round.
    is_in_round: bool,
    unsent: Option<Slab<f64>>,
    /// What it was last sent.
    sent: Option<Slab<f64>>,
    /// What was said to it at the last sweep that counted.
    said_before: Option<Slab<f64>>,
}

impl Contact {
    pub fn new(unit: UnitId, inbound: Channel, outbound: Channel) -> Self {
        Self { unit, inbound, outbound, length: None, run: Heard::default() }
    }

    pub fn expect(&mut self, length: usize) {
        self.length = Some(length);
        self.run.values.take_if(|values| values.len() != length);
        self.run.is_fresh &= self.run.values.is_some();
    }

    pub fn take(&mut self) -> Option<Slab<f64>> {
        (self.run.is_fresh, self.run.unused) = (false, 0);
        self.run.values.clone()
    }

    /// Leaves values for [`Circle::flush`].
    pub fn say(&mut self, values: impl Into<Slab<f64>>) {
        self.run.unsent = Some(values.into());
    }

    /// Offers its unread revision, if any, to `adopt`. If that takes it, the share that came with it is heard.
    pub fn read_revision(&mut self, adopt: impl FnOnce(Links) -> bool) {
        let share = self.length.and_then(|length| self.run.revisions_in.read(self.unit, length, adopt));
        share.into_iter().for_each(|share| self.run.hear(share));
    }

    /// How much what is being said to it differs from the last time that this was asked.
    fn change(&mut self) -> f64 {
        let before = std::mem::replace(&mut self.run.said_before, self.run.unsent.clone());
        before.zip(self.run.unsent.as_ref()).map_or(f64::INFINITY, |(old, new)| mean_square_change(&old, new))
    }

    /// What it has said for this occasion, if that is `extra` values longer than its usual messages.
    pub fn accord(&self, occasion: u64, extra: usize) -> Option<&[f64]> {
        let (&said_for, values) = self.run.accord.as_ref()?.split_first()?;
        (said_for == occasion as f64 && values.len() == self.length? + extra).then_some(values)
    }

    pub fn has_spoken(&self) -> bool {
        self.run.values.is_some()
    }

    pub fn is_waiting(&self) -> bool {
        self.run.standing == Some(Standing::Waiting)
    }
}

impl Heard {
    fn hear(&mut self, values: Slab<f64>) {
        // A block that rests repeats itself, which says nothing of how far it has come.
        if self.values.as_ref() != Some(&values) {
            self.former = self.values.replace(values).filter(|_| self.standing == Some(Standing::UnderWay));
        }
        (self.is_fresh, self.has_answered, self.is_in_round) = (true, true, true);
        self.unused = self.unused.saturating_add(1);
    }
}

pub(super) struct Circle {
    pub contacts: Vec<Contact>,
    index: BTreeMap<UnitId, usize>,
    standing: Standing,
    announced: Option<Standing>,
    settling: Option<Settling>,
    /// It is a block that is no successor and has no guess.
    is_cold: bool,
    /// Only on a symmetric system. Along a flow, a residual may well grow for many rounds.
    brake: Option<Brake>,
    /// The shares that it hears are those of a nonlinear system.
    hears_revisions: bool,
    /// Its own latest, which goes with its first share of every run.
    revision: Option<Revision>,
}

struct Settling {
    sweeps: u32,
    flat_sweeps: u32,
    sweeps_ahead: u32,
    least_residual_squared: f64,
    /// The largest mean square change seen in the ring of a neighbour that is under way.
    stir: f64,
}

impl Circle {
    pub fn new(contacts: Vec<Contact>, is_symmetric: bool, hears_revisions: bool) -> Self {
        let brake = is_symmetric.then(Brake::default);
        let index = contacts.iter().enumerate().map(|(i, contact)| (contact.unit, i)).collect();
        Self {
            contacts,
            index,
            standing: Standing::Waiting,
            announced: None,
            settling: None,
            is_cold: false,
            brake,
            hears_revisions,
            revision: None,
        }
    }

    pub fn begin(&mut self, start: &Start, is_cold: bool) {
        for Contact { run, .. } in &mut self.contacts {
            *run = Heard { revisions_in: run.revisions_in.kept(), ..Heard::default() };
        }
        self.revision.take().into_iter().for_each(|revision| self.revise(revision));
        (self.standing, self.announced, self.is_cold) = (Standing::Waiting, None, is_cold);
        self.brake.iter_mut().for_each(|brake| *brake = Brake::new(start.halvings));
        self.settling = start.late.then_some(Settling {
            sweeps: 0,
            flat_sweeps: 0,
            sweeps_ahead: 0,
            least_residual_squared: f64::INFINITY,
            stir: 0.0,
        });
    }

    /// The same, but what each last said stands until it speaks again. To the others, a unit that has yet to begin is then
    /// only one whose right-hand side has yet to change.
    pub fn resume(&mut self, start: &Start) {
        let said = Vec::from_iter(self.contacts.iter_mut().map(|contact| contact.run.values.take()));
        self.begin(start, false);
        self.contacts.iter_mut().zip(said).for_each(|(contact, values)| contact.run.values = values);
    }

    pub fn position(&self, unit: UnitId) -> Option<usize> {
        self.index.get(&unit).copied()
    }

    pub fn receive(&mut self, update: Update) {
        let Some(i) = self.position(update.peer) else { return };
        let Contact { inbound, length, run, .. } = &mut self.contacts[i];
        let is_revised = self.hears_revisions && *inbound == Channel::Share;
        let values = match (update.channel, update.payload) {
            (REVISION, Payload::Bytes(message)) if is_revised => return run.revisions_in.receive_revision(message),
            (Channel::Share, Payload::Values(marked)) if is_revised => run.revisions_in.receive_share(marked),
            (_, Payload::Values(values)) => Some(values),
            (_, Payload::Bytes(_)) => None,
        };
        let Some(values) = values else { return };
        match update.channel {
            GUESS => run.guess = Some(values),
            STANDING if *values == [0.0] || *values == [-1.0] => {
                if let Some(settling) = self.settling.as_mut().filter(|_| values[0] < 0.0) {
                    settling.stir = f64::INFINITY;
                }
                let last_two = run.former.take().zip(run.values.as_ref()).filter(|_| carries_values(*inbound));
                let change = last_two.map_or(0.0, |(old, new)| mean_square_change(&old, new));
                run.last_change = (run.standing == Some(Standing::UnderWay)).then_some(change).or(run.last_change);
                run.standing = Some(Standing::Waiting);
            }
            ACCORD => run.accord = Some(values),
            LAST_CHANGE if values.len() == 1 => run.predecessors_change = values[0],
            STANDING if *values == [1.0] => run.standing = Some(Standing::UnderWay),
            channel if channel == *inbound && length.is_none_or(|length| length == values.len()) => {
                if let (Some(settling), Some(old), Channel::Ring) = (&mut self.settling, &run.values, channel)
                    && run.standing == Some(Standing::UnderWay)
                {
                    settling.stir = settling.stir.max(mean_square_change(old, &values));
                }
                run.hear(values);
            }
            _ => {}
        }
    }

    /// Leaves a revised matrix for [`Circle::flush`], which sends it with the next share.
    pub fn revise(&mut self, revision: Revision) {
        let readers = self.contacts.iter_mut().filter(|contact| contact.outbound == Channel::Share);
        readers.for_each(|contact| contact.run.revisions_out.revise(revision.clone()));
        self.revision = Some(revision);
        self.note_switches();
    }

    /// While switches turn, a residual that does not fall is no sign of having settled.
    pub fn note_switches(&mut self) {
        self.settling.iter_mut().for_each(|settling| settling.least_residual_squared = f64::INFINITY);
    }

    pub fn is_under_way(&self) -> bool {
        self.standing == Standing::UnderWay
    }

    pub fn is_settling(&self) -> bool {
        self.settling.is_some()
    }

    /// Whether a sweep now would show a successor how far it has come: all have spoken or wait, and those that wait
    /// have answered its last sweep.
    pub fn sweep_would_count(&self) -> bool {
        let is_first = self.settling.as_ref().is_some_and(|settling| settling.sweeps == 0);
        let is_ready = |c: &Contact| if c.is_waiting() { is_first || c.run.has_answered } else { c.has_spoken() };
        self.contacts.iter().all(is_ready)
    }

    pub fn may_run_ahead(&self) -> bool {
        self.settling.as_ref().is_some_and(|settling| settling.sweeps_ahead < MOST_SWEEPS_AHEAD)
    }

    /// Notes a sweep, after which a unit that is not settling is under way. A successor that `may_join` is too, if it has
    /// settled.
    pub fn note_sweep(&mut self, residual_squared: f64, may_join: bool) {
        if let Some(brake) = self.brake.as_mut().filter(|_| self.contacts.iter().all(|it| it.run.is_in_round)) {
            self.contacts.iter_mut().for_each(|contact| contact.run.is_in_round = false);
            brake.note_round(residual_squared);
        }
        let counts = self.sweep_would_count();
        if let Some(settling) = &mut self.settling {
            settling.sweeps_ahead = if counts { 0 } else { settling.sweeps_ahead.saturating_add(1) };
        }
        if let Some(settling) = self.settling.as_mut().filter(|_| counts) {
            let readers = self.contacts.iter_mut().filter(|contact| carries_values(contact.outbound));
            let change = readers.map(Contact::change).reduce(f64::max);
            self.contacts.iter_mut().for_each(|contact| contact.run.has_answered = false);
            let progressed = residual_squared < PROGRESS * settling.least_residual_squared;
            settling.sweeps += 1;
            settling.flat_sweeps = if progressed { 0 } else { settling.flat_sweeps + 1 };
            settling.least_residual_squared = settling.least_residual_squared.min(residual_squared);
            let level =
                self.contacts.iter().map(|contact| contact.run.predecessors_change).fold(settling.stir, f64::max);
            let is_level = change.is_some_and(|change| change < level) || settling.flat_sweeps >= FLAT_SWEEPS;
            if may_join && (is_level || settling.sweeps >= MOST_SWEEPS_TO_SETTLE) {
                self.settling = None;
            }
        }
        if self.settling.is_none() {
            self.standing = Standing::UnderWay;
        }
    }

    /// Whether [`Circle::flush`] has anything to publish.
    pub fn has_news(&self) -> bool {
        let is_owed = |contact: &Contact| contact.run.unsent.is_some() && contact.is_waiting();
        self.announced != Some(self.standing)
            || self.contacts.iter().any(|contact| contact.run.last_change.is_some())
            || self.is_settling() && self.contacts.iter().any(is_owed)
    }

    /// Publishes what was said to those who may hear it, and this unit's standing if that is new.
    pub fn flush(&mut self, publish: &mut Vec<Update>) {
        let is_settling = self.is_settling();
        for contact in self.contacts.iter_mut().filter(|contact| !is_settling || contact.is_waiting()) {
            let Some(mut values) = contact.run.unsent.take() else { continue };
            if let Some(brake) = &self.brake {
                values = brake.restrain(contact.run.sent.as_ref(), values);
                contact.run.sent = Some(values.clone());
            }
            let (revision, values) = contact.run.revisions_out.send(values);
            publish.extend(revision.map(|payload| Update { peer: contact.unit, channel: REVISION, payload }));
            publish.push(Update::values(contact.unit, contact.outbound, values));
        }
        for Contact { unit, run, .. } in &mut self.contacts {
            publish.extend(run.last_change.take().map(|change| Update::values(*unit, LAST_CHANGE, vec![change])));
        }
        if self.announced.replace(self.standing) != Some(self.standing) {
            let standing = Slab::from(vec![match self.standing {
                Standing::UnderWay => 1.0,
                Standing::Waiting if self.is_cold => -1.0,
                Standing::Waiting => 0.0,
            }]);
            publish
                .extend(self.contacts.iter().map(|contact| Update::values(contact.unit, STANDING, standing.clone())));
        }
    }
}

/// Rings and coarse values are parts of the unknowns, and their changes can be compared. A share is not.
fn carries_values(channel: Channel) -> bool {
    matches!(channel, Channel::Ring | Channel::Coarse)
}

fn mean_square_change(old: &[f64], new: &[f64]) -> f64 {
    old.iter().zip(new).map(|(old, new)| (new - old).powi(2)).sum::<f64>() / new.len().max(1) as f64
}
