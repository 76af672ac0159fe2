//! From a tally to the end of the job: coordinators that overlap, writes in doubt, crashes, and garbage collection.
//!
//! There are two blocks and two machines. Block 0 has two hosts, so each snapshot may be stored in two versions. A
//! receipt, or a list of what may be deleted, may be believed at any time after it was given: that covers every delay,
//! repeat and reordering. Deleting sooner can only do more harm, so a blob goes the moment that any list allows it.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const ENDS_ONCE: &str = "a job ends once";
const NUMBERS_RISE: &str = "snapshot numbers rise";
const RESULT_IS_SAFE: &str = "a result is synced on both machines";
const TOLD_THE_TRUTH: &str = "clients are told only of an end that is committed";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    Unfenced,
    /// A receipt is given for a blob that is written and not synced.
    SkippedSync,
    OneCopy,
    /// Receipts are for a block of the snapshot, whatever its hash.
    AnyVersion,
    /// A candidate may be deleted once its write has set out.
    DropsCandidate,
    /// A write whose outcome is unknown is taken to have failed, or to have held.
    DoubtIsFailure,
    DoubtIsSuccess,
    /// A coordinator numbers on from the last report.
    ReusesNumbers,
}

#[derive(Debug)]
pub struct Commit {
    coordinators: u8,
    snapshots_each: u8,
    mutation: Option<Mutation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// In order of term. The last holds the seat, and the others may not know.
    coordinators: Vec<Coordinator>,
    record: Record,
    /// A bit for each snapshot number that some coordinator has ever said was dead.
    condemned: u16,
    machines: [Machine; 2],
    has_ended_twice: bool,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    report: Option<u8>,
    end: Option<End>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum End {
    Converged { snapshot: u8, version: u8 },
    Cancelled,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Coordinator {
    is_in_office: bool,
    numbers: std::ops::Range<u8>,
    /// The snapshot under way, and once it has passed, the version of block 0 that it certifies.
    snapshot: Option<(u8, Option<u8>)>,
    agreed: Record,
    wanted: Record,
    /// What it is waiting to hear of.
    writing: Option<Record>,
    /// What is on its way to the store, even after the coordinator has gone, and then whether it held.
    in_flight: Option<Record>,
    outcome: Option<bool>,
}

/// Sets of [`blobs`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Machine {
    synced: u32,
    receipts: u32,
}

/// A snapshot's three blobs are the two versions of block 0, and block 1.
fn blobs(snapshot: u8, which: u32) -> u32 {
    which << (3 * snapshot)
}

fn vector(snapshot: u8, version: u8) -> u32 {
    blobs(snapshot, 1 << version | 0b100)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Claim,
    Coordinator(usize, Step),
    Store { machine: usize, blob: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Abandons any snapshot that is under way.
    Call,
    Fail,
    Pass {
        version: u8,
    },
    Conclude,
    Cancel,
    Write,
    ReachStore,
    Hear,
    /// It crashes, or gives up waiting for the store.
    Doubt,
}

impl Commit {
    fn is(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_receipts(&self, state: &State, snapshot: u8, version: u8) -> bool {
        let has_all = |machine: &&Machine| {
            let versions = if self.is(Mutation::AnyVersion) { 0..2 } else { version..version + 1 };
            versions.into_iter().any(|version| vector(snapshot, version) & !machine.receipts == 0)
        };
        state.machines.iter().filter(has_all).count() >= if self.is(Mutation::OneCopy) { 1 } else { 2 }
    }

    fn step(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        let (mut me, is_seated) = (state.coordinators[index].clone(), index + 1 == state.coordinators.len());
        let is_running = me.is_in_office && me.wanted.end.is_none();
        match (step, me.snapshot) {
            (Step::Call, _) if is_running => me.snapshot = Some((me.numbers.next()?, None)),
            (Step::Fail, Some((number, None))) => (me.wanted.report, me.snapshot) = (Some(number), None),
            (Step::Pass { version }, Some((number, None))) => me.snapshot = Some((number, Some(version))),
            (Step::Conclude, Some((snapshot, Some(version)))) if self.has_receipts(state, snapshot, version) => {
                me.wanted = Record { report: Some(snapshot), end: Some(End::Converged { snapshot, version }) };
                me.snapshot = None;
            }
            (Step::Cancel, _) if is_running => (me.wanted.end, me.snapshot) = (Some(End::Cancelled), None),
            (Step::Write, _) if me.is_in_office && me.writing.is_none() && me.in_flight.is_none() => {
                (me.writing, me.outcome) = (Some(me.wanted).filter(|&wanted| wanted != me.agreed), None);
                me.in_flight = me.writing;
            }
            (Step::ReachStore, _) => {
                let (record, held) = (me.in_flight.take()?, is_seated || self.is(Mutation::Unfenced));
                me.outcome = me.writing.map(|_| held);
                if held {
                    state.has_ended_twice |= state.record.end.is_some();
                    state.has_gone_back |= record.report < state.record.report;
                    state.record = record;
                }
            }
            (Step::Hear, _) if me.outcome == Some(true) => (me.agreed, me.outcome) = (me.writing.take()?, None),
            (Step::Doubt, _) if self.is(Mutation::DoubtIsSuccess) => me.agreed = me.writing.take()?,
            (Step::Doubt, _) if self.is(Mutation::DoubtIsFailure) => (me.wanted, me.writing) = (me.agreed, None),
            (Step::Doubt, _) => me = Coordinator { in_flight: me.in_flight, ..Coordinator::default() },
            _ => return None,
        }
        state.coordinators[index] = me;
        Some(())
    }

    /// Each coordinator's orders say that all is dead below its next number, but for what it may yet need.
    fn give_orders(&self, state: &mut State) {
        for me in state.coordinators.iter().filter(|me| me.is_in_office) {
            let unconfirmed = [me.wanted].into_iter().chain(me.writing).filter(|_| !self.is(Mutation::DropsCandidate));
            let live = numbers(unconfirmed.chain([me.agreed]), me.snapshot);
            state.condemned |= ((1 << me.numbers.start) - 1) & !live;
        }
    }
}

fn numbers(records: impl Iterator<Item = Record>, snapshot: Option<(u8, Option<u8>)>) -> u16 {
    let results = records.filter_map(|record| record.result()).map(|(snapshot, _)| snapshot);
    results.chain(snapshot.map(|(number, _)| number)).fold(0, |set, number| set | 1 << number)
}

fn blobs_of(numbers: u16) -> u32 {
    (0..10).filter(|number| numbers >> number & 1 == 1).fold(0, |set, number| set | blobs(number, 0b111))
}

impl Record {
    fn result(self) -> Option<(u8, u8)> {
        let Some(End::Converged { snapshot, version }) = self.end else { return None };
        Some((snapshot, version))
    }
}

impl State {
    /// The blobs that some coordinator or record may yet ask about. States that differ only in others are the same.
    fn blobs_of_interest(&self) -> u32 {
        let of = |me: &Coordinator| numbers([me.wanted, self.record].into_iter().chain(me.in_flight), me.snapshot);
        blobs_of(self.coordinators.iter().fold(0, |set, me| set | of(me)))
    }
}

impl Model for Commit {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Step::*;
        let steps =
            [Call, Fail, Pass { version: 0 }, Pass { version: 1 }, Conclude, Cancel, Write, ReachStore, Hear, Doubt];
        actions.extend((state.coordinators.len() < self.coordinators.into()).then_some(Action::Claim));
        actions
            .extend((0..state.coordinators.len()).flat_map(|index| steps.map(|step| Action::Coordinator(index, step))));
        let wanted = state.blobs_of_interest();
        for machine in 0..2 {
            let missing =
                (0..32).map(|bit| 1 << bit).filter(|blob| blob & wanted & !state.machines[machine].synced != 0);
            actions.extend(missing.map(|blob| Action::Store { machine, blob }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Claim => {
                let (agreed, wanted) = (state.record, state.record);
                let reserved = state.coordinators.len() as u8 * self.snapshots_each;
                let first =
                    if self.is(Mutation::ReusesNumbers) { agreed.report.map_or(0, |last| last + 1) } else { reserved };
                let numbers = first..first + self.snapshots_each;
                state.coordinators.push(Coordinator {
                    is_in_office: true,
                    numbers,
                    agreed,
                    wanted,
                    ..Default::default()
                });
            }
            Action::Coordinator(index, step) => self.step(&mut state, index, step)?,
            Action::Store { machine, blob } => {
                let machine = &mut state.machines[machine];
                machine.synced |= if self.is(Mutation::SkippedSync) { machine.receipts & blob } else { blob };
                machine.receipts |= blob;
            }
        }
        self.give_orders(&mut state);
        let of_interest = state.blobs_of_interest();
        for machine in &mut state.machines {
            machine.synced &= of_interest & !blobs_of(state.condemned);
            machine.receipts &= of_interest;
        }
        state.machines.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ENDS_ONCE, |_, state: &State| !state.has_ended_twice),
            Property::always(NUMBERS_RISE, |_, state: &State| !state.has_gone_back),
            Property::always(RESULT_IS_SAFE, |_, state: &State| {
                let result = state.record.result().map_or(0, |(snapshot, version)| vector(snapshot, version));
                state.machines.iter().all(|machine| result & !machine.synced == 0)
            }),
            Property::always(TOLD_THE_TRUTH, |_, state: &State| {
                state.coordinators.iter().all(|me| me.agreed.end.is_none() || me.agreed.end == state.record.end)
            }),
            Property::sometimes("a successor certifies", |model: &Self, state: &State| {
                state.record.result().is_some_and(|(snapshot, _)| snapshot >= model.snapshots_each)
            }),
            Property::sometimes("a deposed coordinator proposes a result that is deleted", |_, state: &State| {
                let mut proposed = state.coordinators.iter().filter_map(|me| me.in_flight?.result());
                let is_gone = |blobs| state.machines.iter().all(|machine| machine.synced & blobs == 0);
                proposed.any(|(snapshot, version)| is_gone(vector(snapshot, version)))
            }),
        ]
    }
}

#[test]
fn the_job_ends_once_and_its_result_is_kept_whatever_two_coordinators_do() {
    assert_sound(Commit { coordinators: 2, snapshots_each: 1, mutation: None });
}

#[test]
#[ignore = "takes half a minute"]
fn the_same_holds_when_each_calls_two_snapshots() {
    assert_sound(Commit { coordinators: 2, snapshots_each: 2, mutation: None });
}

#[test]
fn every_mutant_is_caught() {
    for (mutation, property) in [
        (Mutation::Unfenced, ENDS_ONCE),
        (Mutation::Unfenced, NUMBERS_RISE),
        (Mutation::Unfenced, RESULT_IS_SAFE),
        (Mutation::SkippedSync, RESULT_IS_SAFE),
        (Mutation::OneCopy, RESULT_IS_SAFE),
        (Mutation::AnyVersion, RESULT_IS_SAFE),
        (Mutation::DropsCandidate, RESULT_IS_SAFE),
        (Mutation::DoubtIsFailure, ENDS_ONCE),
        (Mutation::DoubtIsSuccess, TOLD_THE_TRUTH),
        (Mutation::ReusesNumbers, RESULT_IS_SAFE),
    ] {
        assert_breaks(Commit { coordinators: 2, snapshots_each: 1, mutation: Some(mutation) }, property);
    }
}
