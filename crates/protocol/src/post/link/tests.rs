//! Two ends of a link, joined by a wire that the test controls.

use std::collections::{BTreeMap, VecDeque};

use freewheel_iteration::{Channel, Payload, UnitId};
use freewheel_model::Slab;

use super::*;
use crate::{
    SetupId,
    notice::{Notice, Progress},
    post::{Lane, Letter, Stamp},
};

const TICK: Duration = Duration::from_millis(1);
const DELAY: Duration = Duration::from_millis(40);
const SENDER: Sender = Sender { incarnation: Incarnation(1), office: Office { lead: None, coordinator: None } };

struct Wire {
    now: Time,
    ends: [Link; 2],
    /// Frames on their way to each end, and when they arrive.
    travelling: [VecDeque<(Time, Bytes)>; 2],
    delay: Duration,
    bytes_per_second: f64,
    free_at: [Time; 2],
    bytes_sent: usize,
    /// Every frame whose count is a multiple of this is lost.
    lose_every: usize,
    /// Each end looks at its socket only this often, and then finds only what came this long ago.
    sluggishness: Duration,
    /// What is written now has been sent before.
    repeats: bool,
    frames: usize,
    frames_lost: usize,
    /// The latest letter from each sender, and how many came.
    received: BTreeMap<u32, (Letter, usize)>,
}

impl Wire {
    fn new(bytes_per_second: f64) -> Self {
        let ends = [(); 2].map(|()| Link { far: true, ..Link::default() });
        let (now, travelling, free_at, bytes_sent, frames, frames_lost, received) = Default::default();
        Self {
            now,
            ends,
            travelling,
            delay: DELAY,
            bytes_per_second,
            free_at,
            bytes_sent,
            lose_every: usize::MAX,
            sluggishness: Duration::ZERO,
            repeats: false,
            frames,
            frames_lost,
            received,
        }
    }

    /// Its ends have seen how quick it is with nothing to do.
    fn once_idle(bytes_per_second: f64, sluggishness: Duration) -> Self {
        let mut wire = Self::new(bytes_per_second);
        wire.ends.iter_mut().for_each(|end| end.ping_if_quiet(Time::ZERO, TICK));
        wire.run(200);
        Self { sluggishness, ..wire }
    }

    fn write(&mut self, from: u32, lane: Lane, values: Slab<f64>) {
        self.write_at(0, from, lane, values);
    }

    /// The letter's sequence is the time at which it was written, in milliseconds.
    fn write_at(&mut self, end: usize, from: u32, lane: Lane, values: Slab<f64>) {
        let (to, from) = (UnitId { tier: 0, index: 0 }, UnitId { tier: 0, index: from });
        let stamp = Stamp {
            setup: SetupId(1),
            occasion: 1,
            tenure: Default::default(),
            sequence: self.now.as_millis() as u64,
            rounds: 0,
        };
        self.ends[end].put_letter(
            self.now,
            Letter {
                track: Default::default(),
                to,
                from,
                lane,
                stamp,
                is_repeat: self.repeats,
                payload: Payload::Values(values),
            },
        );
    }

    fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.now += TICK;
            (0..2).for_each(|end| self.tick(end));
        }
    }

    fn tick(&mut self, end: usize) {
        if !self.now.as_millis().is_multiple_of(self.sluggishness.as_millis().max(1)) {
            return;
        }
        while let Some((_, frame)) = self.travelling[end].pop_front_if(|(due, _)| *due + self.sluggishness <= self.now)
        {
            for message in
                self.ends[end].handle_frame(self.now, SENDER.incarnation, Frame::decode(&frame).unwrap()).messages
            {
                let Message::Letter(letter) = message else { continue };
                let count = self.received.get(&letter.from.index).map_or(0, |(_, count)| *count);
                self.received.insert(letter.from.index, (letter, count + 1));
            }
        }
        self.ends[end].probe_if_owed(self.now);
        while let Some(frame) = self.ends[end].poll_frame(self.now, SENDER, false) {
            let takes = Duration::from_secs_f64(frame.len() as f64 / self.bytes_per_second);
            let leaves = self.free_at[end].max(self.now) + takes;
            self.free_at[end] = leaves;
            self.bytes_sent += if end == 0 { frame.len() } else { 0 };
            self.frames += 1;
            if self.frames.is_multiple_of(self.lose_every) {
                self.frames_lost += 1;
            } else {
                self.travelling[1 - end].push_back((leaves + self.delay, frame));
            }
        }
    }

    fn values_from(&self, from: u32) -> &[f64] {
        let Payload::Values(values) = &self.received[&from].0.payload else { unreachable!() };
        values
    }
}

const RING: Lane = Lane::Update(Channel::Ring);

fn wavy(length: usize, size: f64) -> Slab<f64> {
    (0..length).map(|i| 50.0 + size * (i as f64).sin()).collect()
}

#[test]
fn a_long_border_arrives_exactly_although_frames_are_lost() {
    let mut wire = Wire { lose_every: 11, ..Wire::new(25e6) };
    (1..=20).for_each(|from| wire.write(from, Lane::Border, wavy(5000, from.into())));
    wire.run(5000);
    (1..=20).for_each(|from| assert_eq!(wire.values_from(from), &*wavy(5000, from.into())));
    assert!(wire.ends[0].outbox.is_empty() && wire.ends[0].bytes_in_flight == 0);
}

#[test] // N1036
fn set_up_letters_that_are_sent_again_let_the_rings_go_first_and_still_arrive() {
    let rings_by_then = |repeats| {
        let mut wire = Wire { repeats, ..Wire::once_idle(1.5e6, Duration::ZERO) };
        (100..200).for_each(|from| wire.write(from, Lane::Update(Channel::Setup(0)), wavy(10_000, 1.0)));
        (0..100).for_each(|from| wire.write(from, Lane::Update(Channel::Ring), wavy(1500, 1.0)));
        wire.run(2500);
        let rings = wire.received.range(..100).count();
        wire.run(10_000);
        assert_eq!(wire.received.len(), 200);
        rings
    };
    assert!(rings_by_then(true) == 100 && rings_by_then(false) < 50);
}

#[test]
fn differences_of_one_byte_converge_to_full_precision() {
    for lose_every in [usize::MAX, 7] {
        let mut wire = Wire { lose_every, ..Wire::new(25e6) };
        for sweep in 0..60 {
            if sweep == 40 {
                wire.lose_every = usize::MAX;
            }
            wire.write(1, RING, wavy(1000, 1.0 + 0.5f64.powi(sweep)));
            wire.run(50);
        }
        let errors =
            wire.values_from(1).iter().zip(wavy(1000, 1.0).iter()).map(|(a, b)| (a - b).abs()).fold(0.0, f64::max);
        assert!(errors < 1e-13, "off by {errors:e}");
        // The first letter goes whole, as does the one after each loss.
        let whole = 1 + wire.frames_lost;
        assert!(wire.bytes_sent < whole * 8100 + 60 * 1300, "{} bytes", wire.bytes_sent);
    }
}

#[test]
fn a_flood_fills_the_link_with_fresh_values_and_holds_no_border_back() {
    // Twenty edges write 23 MB a second into a link that carries 0.4.
    let mut wire = Wire::new(0.4e6);
    let flood = |wire: &mut Wire, ticks| {
        for _ in 0..ticks {
            (1..=20).for_each(|from| wire.write(from, RING, wavy(1000, 1.0)));
            wire.run(1);
        }
    };
    flood(&mut wire, 8000);
    let (bytes_before, counts_before) = (wire.bytes_sent, wire.received.clone());
    wire.write(99, Lane::Border, wavy(100, 1.0));
    flood(&mut wire, 150);
    assert!(wire.received.contains_key(&99));
    flood(&mut wire, 1850);

    assert!(wire.bytes_sent - bytes_before > 640_000, "{} bytes in two seconds", wire.bytes_sent - bytes_before);
    for from in 1..=20 {
        let (letter, count) = &wire.received[&from];
        assert!(count - counts_before[&from].1 > 25, "edge {from} starves");
        assert!(wire.now.as_millis() as u64 - letter.stamp.sequence < 200, "edge {from} is stale");
    }
}

#[test]
fn a_link_that_is_flooded_both_ways_is_kept_busy_with_young_values() {
    for sluggishness in [0, 3, 7] {
        let (mut wire, ring) = (Wire::once_idle(0.5e6, sluggishness * TICK), wavy(4000, 1.0));
        for tick in 0..20_000 {
            if tick == 6000 {
                wire.ends[0].freshness = Freshness::default();
            }
            (0..32).for_each(|from| wire.write_at(from as usize % 2, from, RING, ring.clone()));
            wire.run(1);
        }
        let Freshness { delivered_bytes, ages, .. } = &wire.ends[0].freshness;
        let (busy, oldest_ms) = (*delivered_bytes as f64 / 7e6, ((ages.len() - 1) as f64 / 8.0).exp2());
        assert!(busy > 0.9 && oldest_ms < 150.0, "{busy:.2} busy, and as old as {oldest_ms:.0} ms");
    }
}

#[test]
fn a_wide_link_is_kept_busy_although_both_its_ends_have_become_slow_to_look() {
    for sluggishness in [0, 13, 31] {
        let mut wire = Wire::once_idle(25e6, sluggishness * TICK);
        let border = wavy(20_000, 1.0);
        for _ in 0..40 {
            (1..=20).for_each(|from| wire.write(from, Lane::Border, border.clone()));
            wire.run(100);
        }
        assert!(wire.bytes_sent > 40_000_000, "{} bytes in four seconds", wire.bytes_sent);
    }
}

#[test]
fn a_path_that_has_become_slow_for_good_carries_more_than_control_messages() {
    let mut wire = Wire { delay: 10 * DELAY, ..Wire::once_idle(25e6, Duration::ZERO) };
    for beat in 0..200 {
        wire.ends[0].put(Message::Notice(Notice::SitePulse([Progress::default()].into())));
        wire.write(1, RING, wavy(100, 1.0));
        if beat == 150 {
            wire.write(99, Lane::Border, wavy(100, 1.0));
        }
        wire.run(50);
    }
    let age_ms = wire.now.as_millis() as u64 - wire.received[&1].0.stamp.sequence;
    assert!(age_ms < 1500 && wire.received.contains_key(&99), "the latest ring is {age_ms} ms old");
}

#[test]
fn a_connection_that_starts_slowly_is_not_taken_for_a_narrow_link() {
    let mut wire = Wire::once_idle(0.4e6, Duration::ZERO);
    (1..=100).for_each(|from| wire.write(from, Lane::Border, wavy(10_000, 1.0)));
    // As in TCP's slow start, the rate doubles every round trip, also for what is queued already.
    for _ in 0..14 {
        wire.run(80);
        let faster = (25e6 / wire.bytes_per_second).min(2.0);
        let sooner = |leaves: Time| leaves.min(wire.now) + leaves.saturating_sub(wire.now).div_f64(faster);
        wire.travelling[1].iter_mut().for_each(|(due, _)| *due = sooner(*due - DELAY) + DELAY);
        (wire.free_at[0], wire.bytes_per_second) = (sooner(wire.free_at[0]), faster * wire.bytes_per_second);
    }
    wire.run(400);
    assert_eq!(wire.received.len(), 100);
}

#[test]
fn within_a_site_a_border_does_not_wait_long_behind_updates() {
    let (mut wire, ring) = (Wire::new(2e6), wavy(5000, 1.0));
    wire.ends.iter_mut().for_each(|end| end.far = false);
    for tick in 0..1250 {
        if tick == 1000 {
            wire.write(99, Lane::Border, wavy(100, 1.0));
        }
        wire.write(1, RING, ring.clone());
        wire.run(1);
    }
    assert!(wire.received.contains_key(&99));
}

#[test]
fn the_sender_knows_how_many_updates_were_replaced_and_how_old_the_rest_arrived() {
    let mut wire = Wire::new(25e6);
    (0..3).for_each(|_| wire.write(1, RING, wavy(100, 1.0)));
    wire.write(2, Lane::Border, wavy(100, 1.0));
    wire.now += 23 * TICK;
    wire.run(200);
    let Freshness { replaced, ages, .. } = &wire.ends[0].freshness;
    assert_eq!((*replaced, ages.iter().sum::<u64>()), (2, 1));
    // It waited 24 ms and travelled a little over 40, and 2^(48/8) is 64.
    assert_eq!(ages.len() - 1, 49);
}

#[test]
fn a_peer_whose_answers_queue_behind_its_own_burst_is_not_silent_until_it_stops() {
    let (mut wire, timeout) = (Wire::new(0.2e6), Duration::from_millis(750));
    wire.write(1, Lane::Border, wavy(60_000, 1.0));
    for _ in 0..1500 {
        wire.ends[1].ping_if_quiet(wire.now, 20 * TICK);
        wire.run(1);
        assert!(!wire.ends[1].is_silent(wire.now, timeout), "at {:?}", wire.now);
    }
    assert!(wire.ends[1].is_silent(wire.now + timeout, timeout));
}

#[test]
fn a_stalled_peer_is_sent_one_window_and_then_only_pings() {
    let mut wire = Wire { lose_every: 1, ..Wire::new(25e6) };
    for _ in 0..600 {
        wire.write(1, Lane::Border, wavy(10_000, 1.0));
        wire.run(100);
    }
    assert!(wire.bytes_sent < 600_000, "{} bytes", wire.bytes_sent);
    assert!(wire.ends[0].is_silent(wire.now, Duration::from_secs(50)));

    wire.lose_every = usize::MAX;
    wire.run(1500);
    assert_eq!(wire.received[&1].0.stamp.sequence, 59_900);
}
