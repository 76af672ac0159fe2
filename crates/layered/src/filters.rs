//! Those filters of Python's `numcodecs` that `zarrs` lacks, or does not read for every type, and all checksums, which
//! `zarrs` passes over when it reads a part of a chunk.
//!
//! Each is undone on a chunk's bytes, as `numcodecs` does it.

use serde_json::{Map, Value};

use crate::element::Element;

/// By their names in version 2 of Zarr. Version 3 puts `numcodecs.` before each.
pub(crate) const NAMES: [&str; 10] = [
    "adler32",
    "astype",
    "bitround",
    "crc32",
    "crc32c",
    "delta",
    "fixedscaleoffset",
    "fletcher32",
    "packbits",
    "quantize",
];

/// From here on a double cannot hold every integer.
const INEXACT: f64 = (1_u64 << 53) as f64;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Filter {
    /// It only rounded the numbers.
    Rounding,
    /// The numbers are stored in another type: scaled from an offset, or as the difference of each from the one before.
    Recast {
        own: Element,
        stored: Element,
        scale: f64,
        offset: f64,
        are_differences: bool,
    },
    /// Eight flags to a byte, after one that says how many bits are spare.
    Bits,
    Checksum {
        of: fn(&[u8]) -> u32,
        is_at_end: bool,
    },
}

impl Filter {
    pub fn new(name: &str, settings: &Map<String, Value>) -> Result<Self, String> {
        let text = |key| settings.get(key).and_then(Value::as_str);
        let element = |keys: [&'static str; 3]| {
            let kind = keys.into_iter().find_map(text).unwrap_or_default();
            Element::of_numpy(kind).ok_or_else(|| format!("the filter {name} is not supported for the type {kind:?}"))
        };
        let checksum =
            |of: fn(&[u8]) -> u32, usual| Self::Checksum { of, is_at_end: text("location").unwrap_or(usual) == "end" };
        Ok(match name {
            "bitround" => Self::Rounding,
            "packbits" => Self::Bits,
            "adler32" => checksum(adler2::adler32_slice, "start"),
            "crc32" => checksum(crc32, "start"),
            "crc32c" => checksum(crc32c::crc32c, "end"),
            "fletcher32" => checksum(fletcher32, "end"),
            _ => Self::Recast {
                own: element(["decode_dtype", "dtype", "encode_dtype"])?,
                stored: element(["encode_dtype", "astype", "dtype"])?,
                scale: settings.get("scale").and_then(Value::as_f64).unwrap_or(1.0),
                offset: settings.get("offset").and_then(Value::as_f64).unwrap_or(0.0),
                are_differences: name == "delta",
            },
        })
    }

    /// How many bytes it makes of so many.
    pub fn stored_length(self, length: u64) -> u64 {
        match self {
            Self::Rounding => length,
            Self::Recast { own, stored, .. } => (length / own.size() as u64).saturating_mul(stored.size() as u64),
            Self::Bits => 1 + length.div_ceil(8),
            Self::Checksum { .. } => length.saturating_add(4),
        }
    }

    pub fn undo(self, bytes: &[u8]) -> Result<Vec<u8>, &'static str> {
        match self {
            Self::Rounding => Ok(bytes.into()),
            Self::Recast { own, stored, scale, offset, are_differences } => {
                let (mut plain, mut before) = (Vec::with_capacity(bytes.len() / stored.size() * own.size()), 0.0);
                for number in bytes.chunks_exact(stored.size()).map(|bytes| stored.number(bytes)) {
                    let number = if are_differences { before + own.nearest(number) } else { number / scale + offset };
                    if !own.is_float() && number.abs() >= INEXACT {
                        return Err("its integers are too large for their filter to be undone; write it without one");
                    }
                    let bytes = &own.bytes(number)[..own.size()];
                    plain.extend_from_slice(bytes);
                    before = own.number(bytes);
                }
                Ok(plain)
            }
            Self::Bits => {
                let (&spare, bytes) = bytes.split_first().ok_or("a chunk is empty")?;
                let flags = bytes.iter().flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1));
                Ok(flags.take((8 * bytes.len()).saturating_sub(spare.into())).collect())
            }
            Self::Checksum { of, is_at_end } => {
                let at_start = || bytes.split_first_chunk().map(|(sum, rest)| (rest, sum));
                let (rest, &sum) =
                    if is_at_end { bytes.split_last_chunk() } else { at_start() }.ok_or("a chunk is too short")?;
                if of(rest) == u32::from_le_bytes(sum) {
                    Ok(rest.into())
                } else {
                    Err("a chunk's checksum is wrong; it is damaged")
                }
            }
        }
    }
}

fn crc32(bytes: &[u8]) -> u32 {
    let mut crc = flate2::Crc::new();
    crc.update(bytes);
    crc.sum()
}

/// As HDF5 has it: of big-endian words, with an odd byte padded, and with 65535 for any other multiple of that than 0.
fn fletcher32(bytes: &[u8]) -> u32 {
    let add = |one: u32, other: u32| ((one + other) & 0xffff) + ((one + other) >> 16);
    let (low, high) = bytes.chunks(2).fold((0, 0), |(low, high), word| {
        let low = add(low, u16::from_be_bytes([word[0], word.get(1).copied().unwrap_or(0)]).into());
        (low, add(high, low))
    });
    high << 16 | low
}

/// Refuses an array's description if a filter that changes the numbers would be undone out of turn. `zarrs` undoes
/// whatever works on bytes before anything that works on an array, in whichever order they are listed.
pub(crate) fn check_order(description: &Value) -> Result<(), String> {
    fn name(codec: &Value) -> &str {
        let name = codec.get("name").unwrap_or(codec);
        name.as_str().unwrap_or_default().trim_start_matches("numcodecs.")
    }
    let codecs = description.get("codecs").and_then(Value::as_array);
    let codecs = codecs.map_or(&[][..], Vec::as_slice);
    for (at, filter) in codecs.iter().map(name).enumerate() {
        let is_in_the_way = |&(place, codec): &(usize, &Value)| match name(codec) {
            "transpose" => ["delta", "packbits"].contains(&filter),
            "sharding_indexed" => place > at,
            _ => codec["configuration"]["endian"] == "big",
        };
        let changes_numbers =
            NAMES.contains(&filter) && !["adler32", "bitround", "crc32", "crc32c", "fletcher32"].contains(&filter);
        if let Some((_, other)) = codecs.iter().enumerate().find(is_in_the_way).filter(|_| changes_numbers) {
            return Err(format!(
                "the filter {filter} is not supported together with this {}; write it without one",
                name(other)
            ));
        }
    }
    codecs.iter().try_for_each(|codec| check_order(&codec["configuration"]))
}
