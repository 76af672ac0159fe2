//! Lines of text, which many threads read at once, and the numbers on them.

use std::ops::Range;

use crate::{Error, error::invalid, parallel};

/// Runs of whole lines, which cover all those after the one that `position` is in. At 0 they cover every line.
pub(super) fn pieces(text: &[u8], position: usize) -> Vec<Range<usize>> {
    let line_start = |at: usize| match at {
        0 => 0,
        _ => memchr::memchr2(b'\n', b'\r', &text[at..]).map_or(text.len(), |newline| at + newline + 1),
    };
    let pieces = parallel::pieces(text.len() - position, 1 << 20);
    pieces.map(|piece| line_start(position + piece.start)..line_start(position + piece.end)).collect()
}

/// Each line, after the position where it starts. There is an empty one within each CRLF.
pub(super) fn lines(text: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let ends = memchr::memchr2_iter(b'\n', b'\r', text).chain([text.len()]);
    ends.scan(0, |next, end| {
        let start = std::mem::replace(next, end + 1);
        Some((start, &text[start..end]))
    })
}

pub(super) fn data_lines(text: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    lines(text).filter(|(_, line)| match line.trim_ascii_start() {
        [] | [b'%', ..] => false,
        [b'#', remark @ ..] => is_failed_formula(remark),
        _ => true,
    })
}

/// What a spreadsheet leaves in place of a number, such as `#N/A` or `#REF!`, is no comment.
fn is_failed_formula(after_hash: &[u8]) -> bool {
    let cell = after_hash.split(|byte| matches!(byte, b',' | b';' | b'\t' | b' ')).next().unwrap_or_default();
    match cell {
        b"N/A" | b"N/B" | b"N/D" | b"NV" => true,
        [b'A'..=b'Z', name @ .., b'!' | b'?'] => !name.iter().any(u8::is_ascii_lowercase),
        _ => false,
    }
}

pub(super) fn line_number(text: &[u8], position: usize) -> usize {
    let ends = memchr::memchr2_iter(b'\n', b'\r', &text[..position]);
    ends.filter(|&end| !text[end..].starts_with(b"\r\n")).count() + 1
}

/// A whole number, which may be written as a float, as `numpy.savetxt` does.
pub(super) fn integer(word: &[u8]) -> Option<u64> {
    let digit = |sum: u64, digit: &u8| digit.is_ascii_digit().then(|| 10 * sum + u64::from(digit - b'0'));
    (word.len() <= 18).then(|| word.iter().try_fold(0, digit)).flatten().or_else(|| whole_float(word))
}

/// Its digits must reach the units, since `1.23457e+06` stands for any of ten numbers. R's `1e+05` is exact.
fn whole_float(word: &[u8]) -> Option<u64> {
    let number = real(word).filter(|number| (0.0..1e15).contains(number) && number.fract() == 0.0)? as u64;
    let mantissa = word.iter().take_while(|byte| !byte.is_ascii_alphabetic());
    let digits = mantissa.filter(|byte| byte.is_ascii_digit()).skip_while(|&&digit| digit == b'0').count();
    (number == 0 || digits > number.ilog10() as usize || &word[1..] == b"e+05").then_some(number)
}

pub(super) fn real(word: &[u8]) -> Option<f64> {
    fast_float2::parse(word).ok().or_else(|| {
        // Fortran writes 1.5D+03, and drops the letter before an exponent of three digits.
        let (mantissa, exponent) = word.split_at(fast_float2::parse_partial::<f64, _>(word).ok()?.1);
        let exponent = match exponent {
            [b'D' | b'd', exponent @ ..] => exponent,
            [b'+' | b'-', _, _, _] if mantissa.contains(&b'.') => exponent,
            _ => return None,
        };
        fast_float2::parse([mantissa, b"e", exponent].concat()).ok()
    })
}

/// Says which line of `text` an error is about, and how that line begins.
pub(super) fn located(error: Error, text: &[u8], start: usize) -> Error {
    let (_, line) = lines(&text[start..text.len().min(start + 80)]).next().unwrap_or_default();
    invalid!("line {}: {error}; it reads {:?}", line_number(text, start), String::from_utf8_lossy(line))
}
