//! One block of a right-hand side as it is stored: its values, and perhaps an *annex* that says what they are the sum of.
//!
//! No solve reads the annex. It travels with the values so that it is covered by their hash, has their two copies, and is
//! deleted with them. It follows the values, and is itself followed by its length and by a marker. The marker is a NaN,
//! which no right-hand side may hold, so a plain array of numbers is a stored right-hand side too.

use bytes::Bytes;

use crate::Slab;

const MARKER: u64 = 0x7ff8_616e_6e65_7801;
const WORD: usize = size_of::<u64>();

#[derive(Clone, Debug, PartialEq)]
pub struct StoredRhs {
    pub values: Slab<f64>,
    pub annex: Option<Bytes>,
}

impl StoredRhs {
    pub fn encode(values: &[f64], annex: &[u8]) -> Bytes {
        let padding = &[0; WORD][..annex.len().next_multiple_of(WORD) - annex.len()];
        let footer = [annex.len() as u64, MARKER];
        [bytemuck::cast_slice(values), annex, padding, bytemuck::cast_slice(&footer)].concat().into()
    }

    /// Returns `None` unless these bytes hold exactly so many values.
    pub fn decode(mut bytes: Bytes, rows: usize) -> Option<Self> {
        let length = rows.checked_mul(WORD).filter(|&length| length <= bytes.len())?;
        let values = Slab::from_bytes(bytes.split_to(length))?;
        let annex = match bytes.as_chunks() {
            ([], []) => None,
            ([annex @ .., length, marker], []) if u64::from_le_bytes(*marker) == MARKER => {
                let length = usize::try_from(u64::from_le_bytes(*length)).ok()?;
                Some((length.div_ceil(WORD) == annex.len()).then(|| bytes.slice(..length))?)
            }
            _ => return None,
        };
        Some(Self { values, annex })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_annex_is_never_taken_for_values_nor_values_for_an_annex() {
        let plain = Slab::from(vec![1.0, 2.0, 0.0]);
        for annex in [None, Some(&b""[..]), Some(b"eight by"), Some(b"of eleven b")] {
            let bytes = annex.map_or(plain.bytes().clone(), |annex| StoredRhs::encode(&plain, annex));
            let expected = StoredRhs { values: plain.clone(), annex: annex.map(Bytes::from) };
            assert_eq!(StoredRhs::decode(bytes.clone(), 3), Some(expected));
            assert!([0, 1, 2, 4].into_iter().all(|rows| StoredRhs::decode(bytes.clone(), rows).is_none()));
        }
    }
}
