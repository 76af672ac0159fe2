//! Reading a part's entries within the limit on memory. Left to itself, serde would double their array as they come.

use std::fmt;

use freewheel_numerics::headroom;
use serde::de::{Deserializer, SeqAccess, Visitor};

use super::Entries;

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Entries, D::Error> {
    deserializer.deserialize_seq(InOneArray)
}

struct InOneArray;

impl<'de> Visitor<'de> for InOneArray {
    type Value = Entries;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Entries, A::Error> {
        // Postcard gives no count that is over the number of bytes left.
        let count = list.size_hint().unwrap_or(0);
        headroom::expect(count * size_of::<(u32, u32, f64)>());
        let mut entries = Vec::with_capacity(count);
        while let Some(entry) = list.next_element()? {
            entries.push(entry);
        }
        Ok(entries)
    }
}
