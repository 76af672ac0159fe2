//! Every interleaving of the snapshot and commit protocol, over a few blocks.
//!
//! The protocol is checked in two halves that meet at one fact. `cut` shows that a tally which is not void is the
//! residual of the vector whose hashes it carries. `commit` takes any such tally, and shows that the job ends once, with
//! that vector on two machines. Each half also has mutants, which show that its properties can fail.

mod commit;
mod cut;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};

trait Checkable:
    Model<State: Clone + Debug + Eq + Hash + Send + Sync, Action: Clone + Debug + PartialEq> + Debug + Send + Sync + 'static
{
}

impl Checkable for commit::Commit {}
impl Checkable for cut::Cut {}

/// Explores every state. The `always` properties must hold in all of them, and each `sometimes` in at least one.
fn assert_sound(model: impl Checkable) {
    let name = format!("{model:?}");
    let checker = model.checker().threads(2).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states of {name:.100}", checker.unique_state_count());
}

fn assert_breaks(model: impl Checkable, property: &'static str) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("not so that {property}: {:?}", checker.assert_any_discovery(property).into_actions());
}
