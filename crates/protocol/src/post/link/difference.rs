//! Live values cross the slow link as short integers: their difference from what the other end already has.
//!
//! The sender measures each difference from the receiver's rounded copy, not from its own last value, so rounding never
//! adds up and shrinks as the iteration converges. Above the link, every letter is still a state. If either end loses
//! track of the other's copy, the letter is refused and the next starts afresh. A fresh start is exact: rounding the
//! values themselves would throw a warm or nearly converged job back to its second digit.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_iteration::{Channel, Payload, Rounding};
use freewheel_model::Slab;
use serde::{Deserialize, Serialize};

use crate::post::{Lane, Letter, Message, Slot, Stamp, encode};

/// Values that share one scale.
const GROUP: usize = Payload::GROUP;
/// The width of a value that is not rounded.
const EXACT: u8 = 8;
/// Letters of more values than this go so within a site too. They would fill a link, and all else on it would wait.
const LONG: usize = 1000;

#[derive(Serialize, Deserialize)]
enum Encoding {
    Exact(Message),
    /// The letter's payload holds groups: a scale, and then `width` bytes for each value.
    Difference {
        letter: Letter,
        width: u8,
        base: Option<u64>,
    },
}

/// What the receiver holds in each live slot. Both ends keep one, and they compute the same bits.
#[derive(Default)]
pub(super) struct Bases(BTreeMap<Slot, Base>);

struct Base {
    /// The transfer that started afresh, and the latest.
    first: u64,
    latest: u64,
    stamp: Stamp,
    values: Slab<f64>,
}

fn is_long(letter: &Letter) -> bool {
    matches!(&letter.payload, Payload::Values(values) if values.len() > LONG)
}

pub(in crate::post) fn encode_exactly(message: Message) -> Bytes {
    encode(&Encoding::Exact(message))
}

impl Bases {
    pub fn encode(&mut self, transfer: u64, message: &Message, far: bool) -> Bytes {
        let difference = match message {
            Message::Letter(letter) if far || is_long(letter) => self.subtract(transfer, letter),
            Message::Circular(_, bytes) => return bytes.clone(),
            _ => None,
        };
        difference.map_or_else(|| encode_exactly(message.clone()), |difference| encode(&difference))
    }

    pub fn decode(&mut self, transfer: u64, bytes: &[u8]) -> Option<Message> {
        match postcard::from_bytes(bytes).ok()? {
            Encoding::Exact(message) => Some(message),
            Encoding::Difference { letter, width, base } => {
                let values = self.add(transfer, &letter, width, base)?;
                Some(Message::Letter(Letter { payload: Payload::Values(values), ..letter }))
            }
        }
    }

    /// This transfer was lost, and with it every later one that builds on it.
    pub fn forget(&mut self, slot: Slot, transfer: u64) {
        if self.0.get(&slot).is_some_and(|base| base.first <= transfer) {
            self.0.remove(&slot);
        }
    }

    fn subtract(&mut self, transfer: u64, letter: &Letter) -> Option<Encoding> {
        let (Lane::Update(channel), Payload::Values(values)) = (letter.lane, &letter.payload) else { return None };
        let width: u8 = match channel {
            Channel::Ring | Channel::Interim => 1,
            // The coarse solve magnifies errors in these.
            Channel::Share | Channel::Coarse => 2,
            Channel::Setup(_) | Channel::Start(_) => return None,
        };
        // Values from another run may be of quite another size.
        let same_run = |base: &&Base| base.stamp.occasion == letter.stamp.occasion && base.values.len() == values.len();
        let base = self.0.get(&letter.slot()).filter(same_run);
        let width = if base.is_some() { width } else { EXACT };
        let mut changes = values.to_vec();
        if let Some(base) = base {
            changes.iter_mut().zip(base.values.iter()).for_each(|(change, old)| *change -= old);
        }
        if !changes.iter().all(|change| change.is_finite()) {
            return None;
        }

        let mut groups = Vec::with_capacity(values.len() * usize::from(width) * 9 / 8 + 8);
        for changes in changes.chunks(GROUP) {
            if width == EXACT {
                groups.extend([1.0].iter().chain(changes).flat_map(|number| number.to_le_bytes()));
                continue;
            }
            let rounding = Rounding::of(changes, width == 2);
            groups.extend(rounding.step.to_le_bytes());
            let codes = changes.iter().map(|&change| rounding.code(change));
            match width {
                1 => groups.extend(codes.map(|code| code as u8)),
                _ => groups.extend(codes.flat_map(i16::to_le_bytes)),
            }
        }
        let (letter, base) =
            (Letter { payload: Payload::Bytes(groups.into()), ..*letter }, base.map(|base| base.latest));
        self.add(transfer, &letter, width, base).expect("a difference fits the base that it was taken from");
        Some(Encoding::Difference { letter, width, base })
    }

    fn add(&mut self, transfer: u64, letter: &Letter, width: u8, base: Option<u64>) -> Option<Slab<f64>> {
        let (Payload::Bytes(groups), 1 | 2 | EXACT) = (&letter.payload, width) else { return None };
        let mut values = Vec::with_capacity(groups.len() / usize::from(width));
        for group in groups.chunks(8 + GROUP * usize::from(width)) {
            let (step, codes) = group.split_first_chunk()?;
            let rounding = Rounding { step: f64::from_le_bytes(*step), is_wide: width == 2 };
            match width {
                1 => values.extend(codes.iter().map(|&code| rounding.change((code as i8).into()))),
                EXACT => values.extend(codes.as_chunks().0.iter().map(|&value| f64::from_le_bytes(value))),
                _ => values.extend(codes.as_chunks().0.iter().map(|&code| rounding.change(i16::from_le_bytes(code)))),
            }
        }
        let (held, mut first) = (self.0.get(&letter.slot()), transfer);
        if base.is_some() {
            let held = held.filter(|held| Some(held.latest) == base && held.values.len() == values.len())?;
            values.iter_mut().zip(held.values.iter()).for_each(|(value, old)| *value += old);
            first = held.first;
        }
        let values = Slab::from(values);
        if held.is_none_or(|held| held.latest < transfer) {
            self.0.insert(letter.slot(), Base { first, latest: transfer, stamp: letter.stamp, values: values.clone() });
        }
        Some(values)
    }
}
