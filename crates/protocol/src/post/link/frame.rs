//! What goes on the wire.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Incarnation, Term, Time, WorkerId,
    post::{Visit, detour::Route, message::Class},
};

pub const MAX_FRAME_BYTES: usize = 128 << 10;
/// A packet may grow by this much at a relay, since one address can be longer than another.
const RELAY_BYTES: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::post) enum Packet {
    Frame(Frame),
    /// Tests a path, and is answered along the same one. Both carry the time at which the knock left.
    Knock(Time),
    Answer(Time),
    /// One of those on the first leg of a [detour](crate::post::detour), and on the second.
    Onward {
        to: WorkerId,
        packet: Bytes,
    },
    Relayed {
        from: WorkerId,
        packet: Bytes,
    },
    Visit(Visit),
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::post) struct Frame {
    pub sender: Sender,
    pub route: Route,
    /// The incarnation that the acknowledgements are meant for.
    pub receiver: Option<Incarnation>,
    pub number: u64,
    pub sent_at: Time,
    /// Asks for an acknowledgement even though there are no pieces.
    pub ping: bool,
    pub acks: Vec<Ack>,
    pub pieces: Vec<Piece>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::post) struct Sender {
    pub incarnation: Incarnation,
    pub office: Office,
}

/// The seats that a worker is acting in. Every frame says so, since being alive is not the same as leading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Office {
    pub lead: Option<Term>,
    pub coordinator: Option<Term>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::post) struct Ack {
    pub frame: u64,
    /// False if the frame came but could not be used, so that its messages must be sent again.
    pub accepted: bool,
    /// When the frame left, on its sender's clock, and when it came, on its receiver's.
    pub sent_at: Time,
    pub arrived_at: Time,
}

/// Part of one message. Long messages are cut up so that urgent ones can pass between the pieces.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::post) struct Piece {
    pub class: Class,
    /// Numbers the link's messages in the order in which they set out.
    pub transfer: u64,
    pub offset: usize,
    pub last: bool,
    pub bytes: Bytes,
}

impl Packet {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        (bytes.len() <= MAX_FRAME_BYTES - RELAY_BYTES).then(|| postcard::from_bytes(bytes).ok())?
    }
}

impl Frame {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if let Packet::Frame(frame) = Packet::decode(bytes)? { Some(frame) } else { None }
    }
}

/// The class and the length of each piece in a frame, so that a simulation can charge for it.
pub fn pieces_of(frame: &[u8]) -> impl Iterator<Item = (Class, usize)> + use<> {
    let pieces = Frame::decode(frame).into_iter().flat_map(|frame| frame.pieces);
    pieces.map(|piece| (piece.class, piece.bytes.len()))
}
