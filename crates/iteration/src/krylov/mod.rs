//! A Krylov method on consistent cuts, for the matrices on which every relaxation diverges: indefinite ones, and those
//! far from dominant.
//!
//! Each step is a snapshot of the method's own. Every block freezes a direction, sends its border, and multiplies; inner
//! products are summed up the tree and handed down again; and all step together, so the residual never grows. That is
//! also its price. Alone among the steps down it moves only as fast as its slowest unit, and a lost unit takes its part of
//! every direction along, so the job goes back to its best stored vector.

mod block;
mod summer;

pub(crate) use block::KrylovBlock;
pub(crate) use summer::Summer;

use crate::rounds::Topic;

const BORDER: Topic = Topic(0);
/// An image's values on a neighbour's overlap, which travel while the products do.
const OVERLAP: Topic = Topic(1);
const PRODUCTS: Topic = Topic(2);
