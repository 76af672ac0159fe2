//! A failed allocation aborts the process, which may be somebody else's. So each stage first asks for about the most that it can take,
//! and gives that back untouched.

use freewheel_numerics::CsrView;

use crate::Error;

/// Bytes for each row and for each entry of a matrix.
#[derive(Clone, Copy)]
pub(crate) struct Need(usize, usize);

/// A copy of the matrix, and what is found out about it.
const COPY: Need = Need(128, 12);
/// What is found out about new values, or the vectors that a search begins with.
pub(crate) const VECTORS: Need = Need(112, 0);
/// One more direction, and what a step uses in passing.
pub(crate) const STEP: Need = Need(64, 0);
/// A level of multigrid, the order of an elimination, or another matrix of the same size.
pub(crate) const SET_UP: Need = Need(128, 48);
/// For whatever does not grow with the matrix.
const SLACK_BYTES: usize = 4 << 20;

impl Need {
    pub fn fits(self, a: CsrView) -> bool {
        self.fits_beside(a, 0)
    }

    pub fn fits_beside(self, a: CsrView, bytes: usize) -> bool {
        has_room(self.bytes(a.height(), a.nonzeros()) + bytes)
    }

    pub fn check(self, rows: usize, entries: usize) -> Result<(), Error> {
        let lack = || Error::BadInput(format!("this process has too little memory left for a system of {rows} rows"));
        has_room(self.bytes(rows, entries)).then_some(()).ok_or_else(lack)
    }

    fn bytes(self, rows: usize, entries: usize) -> usize {
        self.0 * rows + self.1 * entries + SLACK_BYTES
    }
}

/// To be called before a matrix is copied for a [`Solver`](crate::Solver).
pub fn check_room_for_a_copy(rows: usize, entries: usize) -> Result<(), Error> {
    COPY.check(rows, entries)
}

fn has_room(bytes: usize) -> bool {
    let mut probe = Vec::<u8>::new();
    let has_room = probe.try_reserve_exact(bytes).is_ok();
    // An allocation that is never used could be optimised away.
    std::hint::black_box(&mut probe);
    has_room
}
