//! Giving up a computation before it outgrows its memory.
//!
//! How far a hierarchy fills in is known only once it has been built, and an allocation cannot be refused without ending
//! the process. So whatever builds something large calls [`expect`] as it goes, which unwinds if there is no more room.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::OnceLock,
};

/// Whether so much more may be taken.
pub type HasRoom = fn(Need) -> bool;

/// In bytes.
#[derive(Clone, Copy)]
pub enum Need {
    Filled(u64),
    /// Capacity that may never be touched. Only the limits of `ulimit` count it.
    Reserved(u64),
}

/// Anything smaller is within the margin that every limit is given.
const BULKY_BYTES: usize = 512 << 10;

/// What [`admits`] asks, if the process has a limit.
pub static ADMISSION: OnceLock<HasRoom> = OnceLock::new();

thread_local! {
    static HAS_ROOM: Cell<Option<HasRoom>> = const { Cell::new(None) };
}

struct Outgrown;

/// `None` if the work was given up. It must own all that it changes, since that is then dropped half done.
pub fn within<T>(has_room: HasRoom, work: impl FnOnce() -> T) -> Option<T> {
    let outer = HAS_ROOM.replace(Some(has_room));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    HAS_ROOM.set(outer);
    outcome.map_or_else(|cause| if cause.is::<Outgrown>() { None } else { resume_unwind(cause) }, Some)
}

/// Says that about so many bytes are to be filled next, or 0 if that is not known. It takes microseconds [`within`] a
/// limit, and does nothing elsewhere.
pub fn expect(bytes: usize) {
    require(Need::Filled(bytes as u64));
}

/// The same for capacity, which is looked at again as it is filled.
pub fn expect_capacity(bytes: usize) {
    if bytes >= BULKY_BYTES {
        require(Need::Reserved(bytes as u64));
    }
}

/// Whether so many bytes may be taken by what cannot be given up halfway, but can be turned away, such as a letter.
pub fn admits(bytes: usize) -> bool {
    bytes < BULKY_BYTES || ADMISSION.get().is_none_or(|has_room| has_room(Need::Filled(bytes as u64)))
}

#[inline(never)]
fn require(need: Need) {
    if HAS_ROOM.get().is_some_and(|has_room| !has_room(need)) {
        // Unlike a panic this prints no backtrace, which would itself take memory.
        resume_unwind(Box::new(Outgrown));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Csr;

    #[test]
    fn a_product_that_fills_in_is_given_up_only_within_a_limit() {
        let column = Csr::from_triplets(400, 1, (0..400).map(|i| (i, 0, 1.0)));
        let row = column.view().transpose();
        let square = || column.view().product(row.view()).values.len();
        assert_eq!([within(|_| true, square), within(|_| false, square)], [Some(160_000), None]);
        assert_eq!(square(), 160_000);
    }

    #[test]
    #[should_panic = "a bug"]
    fn a_panic_is_not_taken_for_want_of_memory() {
        within(|_| false, || panic!("a bug"));
    }
}
