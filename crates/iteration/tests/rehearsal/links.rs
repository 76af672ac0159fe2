//! The slow links: one slot for each edge, drained in order of urgency, with live values as short differences.

use std::collections::{BTreeMap, VecDeque};

use freewheel_iteration::{Channel, Payload, Rounding, UnitId};

const HEADER_BYTES: usize = 32;
/// Differences that share one scale.
const GROUP: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Edge {
    pub from: UnitId,
    pub to: UnitId,
    pub channel: Channel,
}

#[derive(Default)]
pub struct Links(BTreeMap<(u16, u16), Link>);

#[derive(Default)]
pub struct Link {
    waiting: BTreeMap<Edge, Payload>,
    /// The most urgent lane comes first.
    lanes: [VecDeque<Edge>; 3],
    /// What the far end holds of each live edge.
    known: BTreeMap<Edge, Vec<f64>>,
    is_busy: bool,
    bytes: usize,
    set_up_bytes: usize,
}

impl Links {
    pub fn between(&mut self, from: u16, to: u16) -> &mut Link {
        self.0.entry((from, to)).or_default()
    }

    pub fn most_bytes(&self) -> (usize, usize) {
        self.0.values().map(|link| (link.bytes, link.set_up_bytes)).max().unwrap_or_default()
    }
}

impl Link {
    /// Returns whether the link was idle, and so must be woken.
    pub fn offer(&mut self, edge: Edge, payload: Payload) -> bool {
        let lane = match edge.channel {
            Channel::Setup(_) | Channel::Start(_) => 0,
            Channel::Interim => 2,
            _ => 1,
        };
        if self.waiting.insert(edge, payload).is_none() {
            self.lanes[lane].push_back(edge);
        }
        !std::mem::replace(&mut self.is_busy, true)
    }

    /// The next value as it will arrive, and its size on the wire.
    pub fn next(&mut self) -> Option<(Edge, Payload, usize)> {
        let edge = self.lanes.iter_mut().find_map(VecDeque::pop_front);
        self.is_busy = edge.is_some();
        let edge = edge?;
        let (payload, bytes) = match self.waiting.remove(&edge).expect("each turn has a value") {
            Payload::Values(values) if edge.channel.is_live() => {
                let known = self.known.entry(edge).or_default();
                let bytes = update(known, &values, if matches!(edge.channel, Channel::Share) { 2 } else { 1 });
                (Payload::Values(known.clone().into()), bytes)
            }
            Payload::Values(values) => (Payload::Values(values.clone()), values.bytes().len()),
            Payload::Bytes(bytes) => (Payload::Bytes(bytes.clone()), bytes.len()),
        };
        self.bytes += HEADER_BYTES + bytes;
        if matches!(edge.channel, Channel::Setup(_)) {
            self.set_up_bytes += HEADER_BYTES + bytes;
        }
        Some((edge, payload, HEADER_BYTES + bytes))
    }
}

/// Brings a copy up to date: exactly at first, and then by differences of `width` bytes. Returns the bytes sent.
fn update(known: &mut Vec<f64>, values: &[f64], width: usize) -> usize {
    if known.len() != values.len() {
        *known = values.to_vec();
        return size_of_val(values);
    }
    for (known, values) in known.chunks_mut(GROUP).zip(values.chunks(GROUP)) {
        let changes = Vec::from_iter(known.iter().zip(values).map(|(old, new)| new - old));
        let rounding = Rounding::of(&changes, width == 2);
        known.iter_mut().zip(changes).for_each(|(old, change)| *old += rounding.change(rounding.code(change)));
    }
    width * values.len() + size_of::<f64>() * values.len().div_ceil(GROUP)
}
