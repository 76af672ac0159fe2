//! The outer loops of a job: from a stage and a residual to what to do next.
//!
//! A job is a sequence of *runs*. Each is at one [`Stage`]: it solves for one [`Aim`] by one method. Whoever drives the job
//! takes snapshots of the run, and shows each that is not certified to the job's [`Strategy`], which answers with what is
//! [`Next`]: to carry on, to begin another run, or to give up.
//!
//! | Loop | Begins another run when | In |
//! | --- | --- | --- |
//! | The ladder | a method diverges, stalls or crawls, so that another is needed | `ladder`, on the verdict of `supervisor`, `pace` or `headway` |
//! | Refinement and polishing | a method has reached the floor that rounding sets for it | `ladder` |
//! | Newton's method | a linearised run has gained enough | `newton` |
//! | Doing without the guess | a nonlinear method has gone astray before it came near a solution | `guess` |
//! | Starting the last resort afresh | the steps that failed before it may have spoilt an aquifer's vector | `inheritance` |
//! | Levelling | an aquifer's heads would pass, but no equation may hold some of them | `levelling` |
//! | Bounds on the error | a witness or a fence is needed, or has been found | `witness`, `enclosing`, `tailoring` |
//!
//! It gives up when the ladder runs out, or when one snapshot shows that no method can succeed (`hopeless`, `diagnosis`).
//! It neither steps down nor gives up on anything that a fault has touched (`calm`).
//!
//! Nothing here knows of sites, messages, clocks or storage. A stored vector is only a name, of the driver's type `V`. What must
//! outlive the driver is in the [`Findings`], from which a successor makes a strategy that carries on.
//!
//! A strategy never certifies. A mistake in it can cost time or end a job too soon, and all that it hands to a
//! [`Criterion`](freewheel_certificate::Criterion) is proofs that the certificate's own code has made.

mod calm;
mod diagnosis;
mod enclosing;
mod findings;
mod guess;
mod headway;
mod hopeless;
mod inheritance;
mod ladder;
mod levelling;
mod newton;
mod pace;
mod solving;
mod stage;
mod strategy;
mod supervisor;
mod tailoring;
mod target;
mod witness;

pub use findings::{Checkpoint, Enclosing, Findings};
pub use levelling::{Levelling, scales_of_survey};
pub use stage::{Aim, Live, Next, Purpose, Sighting, Stage, Subject, Worth};
pub use strategy::Strategy;
pub use target::Target;
