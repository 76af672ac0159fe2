//! A Krylov method on consistent cuts, for the matrices on which every relaxation diverges: indefinite ones, and those
//! far from dominant.
//!
//! Each step is a snapshot of the method's own. Every block freezes a direction, sends its border, and multiplies; inner
//! products are summed up the tree and handed down again; and all step together, so the residual never grows. A step
//! needs every block, as a snapshot does, and the others spend a long wait for one on improving their next direction. A
//! lost unit takes its part of every direction along, so the job then goes back to its best stored vector.

mod block;
mod preconditioner;
mod summer;

pub(crate) use block::KrylovBlock;
pub(crate) use summer::Summer;

use crate::rounds::Topic;

const BORDER: Topic = Topic(0);
/// An image's values on a neighbour's overlap, which travel while the products do.
const OVERLAP: Topic = Topic(1);
const PRODUCTS: Topic = Topic(2);
