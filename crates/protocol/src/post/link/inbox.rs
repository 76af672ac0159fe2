//! Pieces back into messages.

use std::collections::BTreeMap;

use freewheel_iteration::headroom;

use super::{difference::Bases, frame::Piece};
use crate::{
    notice::Topic,
    post::{Message, message::Class},
};

/// Far more than any set-up letter needs. Memory is taken only as the bytes really come.
const MAX_MESSAGE_BYTES: usize = 1 << 30;

#[derive(Default)]
pub(super) struct Inbox {
    /// A class sends one message at a time, so at most one of each is partly here.
    partial: [(u64, Vec<u8>); Class::ALL.len()],
    /// The transfer that brought each standing notice. Letters have their own stamps.
    standing: BTreeMap<Topic, u64>,
    bases: Bases,
}

/// The piece is out of order, makes no sense or finds no room, and its message must be sent again.
pub(super) struct Unusable;

impl Inbox {
    pub fn accept(&mut self, piece: Piece) -> Result<Option<Message>, Unusable> {
        let Piece { class, transfer, offset, last, bytes } = piece;
        if offset == 0 && last {
            return self.open(transfer, &bytes);
        }
        let partial = &mut self.partial[class as usize];
        if offset == 0 && transfer > partial.0 {
            *partial = (transfer, Vec::new());
        }
        if (transfer, offset) != (partial.0, partial.1.len()) || offset + bytes.len() > MAX_MESSAGE_BYTES {
            return Err(Unusable);
        }
        // It takes as much again whenever its buffer doubles, and when it is decoded.
        let doubles = offset + bytes.len() > partial.1.capacity();
        if !headroom::admits(offset * (usize::from(doubles) + usize::from(last))) {
            partial.1 = Vec::new();
            return Err(Unusable);
        }
        partial.1.extend_from_slice(&bytes);
        if !last {
            return Ok(None);
        }
        let whole = std::mem::take(&mut partial.1);
        self.open(transfer, &whole)
    }

    fn open(&mut self, transfer: u64, bytes: &[u8]) -> Result<Option<Message>, Unusable> {
        let message = self.bases.decode(transfer, bytes).ok_or(Unusable)?;
        if let Message::Notice(notice) = &message
            && !notice.topic().is_immutable()
        {
            let standing = self.standing.entry(notice.topic()).or_default();
            if transfer <= *standing {
                return Ok(None);
            }
            *standing = transfer;
        }
        Ok(Some(message))
    }
}
