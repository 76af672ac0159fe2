//! Lines of text, which many threads read at once.

use std::ops::Range;

use crate::parallel;

/// Runs of whole lines, which cover all those after the one that `position` is in. At 0 they cover every line.
pub(super) fn pieces(text: &[u8], position: usize) -> Vec<Range<usize>> {
    let line_start = |at: usize| match at {
        0 => 0,
        _ => memchr::memchr(b'\n', &text[at..]).map_or(text.len(), |newline| at + newline + 1),
    };
    let pieces = parallel::pieces(text.len() - position, 1 << 20);
    pieces.map(|piece| line_start(position + piece.start)..line_start(position + piece.end)).collect()
}

/// Each line, after the position where it starts.
pub(super) fn lines(text: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let ends = memchr::memchr_iter(b'\n', text).chain([text.len()]);
    ends.scan(0, |next, end| {
        let start = std::mem::replace(next, end + 1);
        Some((start, &text[start..end]))
    })
}

pub(super) fn data_lines(text: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    lines(text).filter(|(_, line)| line.trim_ascii_start().first().is_some_and(|&first| first != b'%' && first != b'#'))
}

pub(super) fn line_number(text: &[u8], position: usize) -> usize {
    memchr::memchr_iter(b'\n', &text[..position]).count() + 1
}

pub(super) fn integer(word: &[u8]) -> Option<u64> {
    let digit = |sum: u64, digit: &u8| digit.is_ascii_digit().then(|| 10 * sum + u64::from(digit - b'0'));
    (word.len() <= 18).then(|| word.iter().try_fold(0, digit))?
}
