//! One block of a job's *forcing* as it is stored: its right-hand side, and for a layered aquifer its withdrawals.
//!
//! A plain array of numbers is one. A layered aquifer's begins with a marker, which is a NaN that no right-hand side may hold. Then
//! come [arrays](freewheel_numerics::ArrayWriter): a bit for each row that is not 0, those rows' values, the withdrawals' points,
//! exchanges and rates, and an *annex* that says what the values are the sum of. No solve reads the annex. It travels with the
//! values so that it is covered by their hash, has their two copies, and is deleted with them. Last comes any [`Variation`] of the rows.
//!
//! Formats 2 to 5 had all the values, any annex, its length and another marker.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_groundwater::Exchange;
use freewheel_numerics::{ArrayReader, ArrayWriter};

use crate::{Slab, Variation};

const MARKER: [u8; 8] = 0x7ff8_666f_7263_6501_u64.to_le_bytes();
const OLD_MARKER: u64 = 0x7ff8_616e_6e65_7801;
const WORD: usize = size_of::<u64>();

/// What is taken from a water table, and so can fail: its stored row, whether a well or negative recharge draws on it, and the rate.
pub type Pump = (u32, Exchange, f64);

#[derive(Clone, Debug, PartialEq)]
pub struct StoredRhs {
    pub values: Slab<f64>,
    /// In order of rows. If it has none of its own, those hold that the model was loaded with.
    pub pumps: Option<Arc<[Pump]>>,
    pub annex: Option<Bytes>,
    pub variation: Option<Variation>,
}

impl StoredRhs {
    pub fn encode(values: &[f64], pumps: &[Pump], annex: &[u8], variation: Option<&Variation>) -> Bytes {
        let (mut bits, mut given) = (Vec::with_capacity(values.len().div_ceil(64)), Vec::new());
        for values in values.chunks(64) {
            // No branch, since which rows have a value follows no pattern that a processor could learn.
            let (mut word, mut kept, mut count) = (0, [0.0; 64], 0);
            for (at, &value) in values.iter().enumerate() {
                let is_given = value.to_bits() != 0;
                kept[count % 64] = value;
                (word, count) = (word | u64::from(is_given) << at, count + usize::from(is_given));
            }
            bits.push(word);
            given.extend_from_slice(&kept[..count]);
        }
        let (points, exchanges, rates): (Vec<_>, Vec<_>, Vec<_>) =
            pumps.iter().map(|&(point, exchange, rate)| (point, exchange as u8, rate)).collect();
        let mut to = ArrayWriter::default();
        to.push(&bits).push(&given).push(&points).push(&exchanges).push(&rates).push(annex);
        if let Some(Variation(bytes)) = variation {
            to.push(bytes);
        }
        to.after(MARKER)
    }

    pub fn encode_as_format_5(values: &[f64], annex: &[u8]) -> Bytes {
        let padding = &[0; WORD][..annex.len().next_multiple_of(WORD) - annex.len()];
        let footer = [annex.len() as u64, OLD_MARKER];
        [bytemuck::cast_slice(values), annex, padding, bytemuck::cast_slice(&footer)].concat().into()
    }

    /// Returns `None` unless these bytes hold exactly so many values.
    pub fn decode(mut bytes: Bytes, rows: usize) -> Option<Self> {
        if bytes.starts_with(&MARKER) {
            return Self::of_arrays(ArrayReader(bytes.slice(WORD..)), rows);
        }
        let length = rows.checked_mul(WORD).filter(|&length| length <= bytes.len())?;
        let values = Slab::from_bytes(bytes.split_to(length))?;
        let annex = match bytes.as_chunks() {
            ([], []) => None,
            ([annex @ .., length, marker], []) if u64::from_le_bytes(*marker) == OLD_MARKER => {
                let length = usize::try_from(u64::from_le_bytes(*length)).ok()?;
                Some((length.div_ceil(WORD) == annex.len()).then(|| bytes.slice(..length))?)
            }
            _ => return None,
        };
        Some(Self { values, pumps: None, annex, variation: None })
    }

    fn of_arrays(mut arrays: ArrayReader, rows: usize) -> Option<Self> {
        let (bits, given) =
            (arrays.take::<u64>().filter(|bits| bits.len() == rows.div_ceil(64))?, arrays.take::<f64>()?);
        let (mut values, mut given) = (vec![0.0; rows], given.iter());
        for (values, mut bits) in values.chunks_mut(64).zip(bits.iter().copied()) {
            while bits != 0 {
                *values.get_mut(bits.trailing_zeros() as usize)? = *given.next()?;
                bits &= bits - 1;
            }
        }
        let (points, exchanges, rates) = (arrays.take::<u32>()?, arrays.take::<u8>()?, arrays.take::<f64>()?);
        let pump = |((&point, &exchange), &rate)| Some((point, Exchange::of(exchange)?, rate));
        let pumps = points.iter().zip(&*exchanges).zip(&*rates).map(pump).collect::<Option<Arc<[_]>>>()?;
        let annex = Some(arrays.take::<u8>()?.bytes().clone()).filter(|annex| !annex.is_empty());
        let variation = if arrays.is_empty() { None } else { Some(Variation(arrays.take::<u8>()?.bytes().clone())) };
        let is_whole = [points.len(), exchanges.len(), rates.len()] == [pumps.len(); 3] && points.is_sorted();
        (is_whole && given.next().is_none() && arrays.is_empty()).then(|| Self {
            values: values.into(),
            pumps: Some(pumps),
            annex,
            variation,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forcing_comes_back_whole_and_only_for_its_own_rows() {
        let (values, pumps) = (Slab::from(vec![1.0, 0.0, -0.0, 2.0]), [(1, Exchange::Wells, 3.0)]);
        let plain = StoredRhs { values: values.clone(), pumps: None, annex: None, variation: None };
        let full = StoredRhs { pumps: Some(pumps.into()), annex: Some(Bytes::from("of eleven b")), ..plain.clone() };
        for (bytes, expected) in
            [(values.bytes().clone(), plain), (StoredRhs::encode(&values, &pumps, b"of eleven b", None), full)]
        {
            assert_eq!(StoredRhs::decode(bytes.clone(), 4), Some(expected));
            assert!([0, 3, 65].into_iter().all(|rows| StoredRhs::decode(bytes.clone(), rows).is_none()));
            assert!((0..bytes.len()).all(|length| StoredRhs::decode(bytes.slice(..length), 4).is_none()));
        }
    }
}
