//! Some of a level's columns, and the stretches that they lie in.

use std::ops::Range;

/// Marks with so few columns between them count as one stretch, since a loop is dearer to begin than to go on with.
const GAP: usize = 4;

/// 1 for a column that is marked, and otherwise 0. The void is never marked.
pub(crate) struct Marks(pub Vec<u8>);

impl Marks {
    pub fn none(columns: usize) -> Self {
        Self(vec![0; columns + 1])
    }

    #[inline(always)]
    pub fn any(&self, columns: Range<usize>) -> bool {
        next(&self.0[..columns.end], columns.start, 1) < columns.end
    }

    /// The stretches of marked columns among some.
    #[inline(always)]
    pub fn stretches(&self, columns: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        stretches(&self.0[..columns.end], columns.start, 0)
    }

    /// Those of any marks, with small gaps closed.
    #[inline(always)]
    pub fn roughly(marks: &[u8]) -> impl Iterator<Item = Range<usize>> {
        stretches(marks, 0, GAP)
    }
}

#[inline(always)]
fn stretches(marks: &[u8], mut from: usize, gap: usize) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let start = next(marks, from, 1);
            let mut end = next(marks, start, 0);
            from = end;
            while gap > 0 && end < marks.len() {
                from = next(marks, end, 1);
                if from == marks.len() || from - end > gap {
                    break;
                }
                end = next(marks, from, 0);
                from = end;
            }
            (start < end).then_some(start..end)
        },
    )
}

/// The first place with this mark, or else the end.
#[inline(always)]
fn next(marks: &[u8], mut from: usize, mark: u8) -> usize {
    let others = u64::from_le_bytes([1 - mark; 8]);
    while let Some(&word) = marks[from..].first_chunk() {
        match u64::from_le_bytes(word) ^ others {
            0 => from += 8,
            found => return from + found.trailing_zeros() as usize / 8,
        }
    }
    from + marks[from..].iter().take_while(|&&it| it != mark).count()
}
