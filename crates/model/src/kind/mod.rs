//! Nonlinear systems `f(x) = b`, and the one trait that defines a kind of them.
//!
//! A nonlinear system is a matrix `A` and some [`Terms`]: numbers for each row, whose meaning is its [`Kind`]'s. A row
//! with no terms is linear, `(A x)ᵢ = bᵢ`. In any other, `A` says which unknowns the equation involves, and should be
//! like its slopes, since the system is cut by it.
//!
//! A kind sees one equation at a time, and knows nothing of blocks. Its terms are stored inside each patch, so the
//! hashes that pin the rows pin them too. A tile keeps them [folded](Folding).

pub mod decision;
mod folded;
mod specimens;
mod terms;

use std::{any::TypeId, sync::RwLock};

pub(crate) use folded::Folded;
pub use folded::Folding;
pub use freewheel_groundwater::terms as groundwater;
pub(crate) use freewheel_numerics::kind::index_below;
pub use freewheel_numerics::kind::{Kind, Rounded, Row};
use serde::{Deserialize, Serialize};
pub use specimens::Specimens;
pub use terms::{Listed, Terms};
pub(crate) use terms::{Numbers, TermsCursor};

use crate::{Result, error::invalid};

/// What a layout says of a nonlinear system. It guides the choice of method, and a certificate reads only the kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nonlinear {
    /// The kind's name.
    pub kind: String,
    /// The least [margin](Kind::margin) of any row, as a part of its diagonal entry.
    pub margin: f64,
}

static KNOWN: RwLock<Vec<(TypeId, &'static dyn Kind)>> = RwLock::new(Vec::new());

const BUILT_IN: [&dyn Kind; 2] = [&groundwater::Groundwater, &decision::Decision];

/// Lets this process read stored models of a kind that is not built in. Every worker must do so before it starts.
///
/// # Panics
/// If another kind has its name. A model records only the name, and would be solved as the other.
pub fn register<K: Kind + 'static>(kind: &'static K) {
    let (name, mut known) = (kind.name(), KNOWN.write().expect("no thread panics while it holds the list"));
    let is_this = |&(of, other): &(TypeId, &dyn Kind)| {
        of == TypeId::of::<K>() && (size_of::<K>() == 0 || std::ptr::addr_eq(other, kind))
    };
    let others = known.iter().filter(|entry| !is_this(entry)).map(|&(_, other)| other);
    let is_taken = others.chain(BUILT_IN).any(|other| other.name() == name);
    known.extend((!is_taken).then_some((TypeId::of::<K>(), kind as &dyn Kind)));
    drop(known);
    assert!(!is_taken, "there is a kind called {name:?} already; give yours another name");
}

pub fn named(name: &str) -> Result<&'static dyn Kind> {
    let known = KNOWN.read().expect("no thread panics while it holds the list");
    let all = Vec::from_iter(BUILT_IN.into_iter().chain(known.iter().map(|&(_, kind)| kind)));
    all.iter().copied().find(|kind| kind.name() == name).ok_or_else(|| {
        let known: Vec<_> = all.iter().map(|kind| kind.name()).collect();
        invalid!("this build knows no kind of problem called {name:?}; it knows {}", known.join(", "))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kind_cannot_take_the_name_of_another() {
        assert!(std::panic::catch_unwind(|| register(&groundwater::Groundwater)).is_err());
        assert!(named("groundwater").is_ok());
    }
}
