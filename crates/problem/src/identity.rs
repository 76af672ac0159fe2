//! A job is known by what its equations are made from. The bytes that are made may change with the build.

use std::collections::BTreeMap;

use freewheel_layered::Change;
use freewheel_model::{Edit, Hash, TimeStep};
use freewheel_protocol::ProblemId;
use freewheel_wire::json::{Conductivity, JobRequest, Model, Past};
use serde::Serialize;

use crate::Submission;

/// All that decides a job's equations. A name or a path may mean other data tomorrow, so each counts by its contents.
///
/// Records keep the hash of its JSON. A field that is added must be left out of that while it is not used.
#[derive(Serialize)]
pub struct Problem<'a> {
    /// The hashes of its rows and its right-hand side, which stay the same when it moves to other sites.
    model: [Hash; 2],
    night: Option<u32>,
    gallery: Option<&'a str>,
    uploaded: Option<&'a [Hash]>,
    stresses: Option<Hash>,
    time_step: Option<u32>,
    /// The hashes of the variables that a time step is read from, if not those that were loaded.
    grown: Option<&'a BTreeMap<String, Option<Hash>>>,
    edits: &'a [Edit],
    conductivity: &'a [Conductivity],
    changes: &'a [Change],
    /// The hashes of the stores that those two name, in their order.
    fields: Vec<Hash>,
    step: Option<&'a TimeStep>,
    before: Option<Before>,
}

/// The state that a time step goes on from.
#[derive(Serialize)]
#[serde(rename_all = "kebab-case")]
enum Before {
    Job(u64),
    Store(Hash),
    InitialHeads,
}

impl<'a> Problem<'a> {
    /// `hashed` has what its stores have been found to hold, by path. `None` if one is neither there nor pinned by its series.
    pub fn new(submission: &'a Submission, model: &Model, hashed: &BTreeMap<String, Hash>) -> Option<Self> {
        let Submission { request, grown, past, stores, statistics: _ } = submission;
        // Every field is named, so that no new one can be left out unseen. The coordinator compares guesses and options.
        #[rustfmt::skip]
        let JobRequest {
            night, gallery, rhs, stresses, time_step, edits, conductivity, changes, step, from_job,
            model: _, key: _, replaces: _, follows: _, member: _, kind: _, stresses_hash: (), x0: _,
            rtol: _, atol: _, reduction: _, norm: _, max_error: _, time_limit_s: _, status_share: _, method: _, audit: _,
            priority: _, keep_last: _,
        } = request;
        let hash = |path: &String| hashed.get(path).or(stores.get(path)).copied();
        let fields = conductivity.iter().flat_map(|it| &it.field).chain(changes.iter().filter_map(Change::field));
        Some(Self {
            model: [model.matrix_hash, model.rhs_hash],
            night: *night,
            gallery: gallery.as_deref(),
            uploaded: rhs.as_ref().map(|it| &it.blocks[..]),
            stresses: if let Some(path) = stresses { Some(hash(path)?) } else { None },
            time_step: *time_step,
            grown: grown.as_ref().map(|origin| &origin.variables),
            edits,
            conductivity,
            changes,
            fields: fields.map(hash).collect::<Option<_>>()?,
            step: step.as_ref(),
            before: match past {
                Some(Past::Job(job)) => Some(Before::Job(*job)),
                Some(Past::Store(path)) => Some(Before::Store(hash(path)?)),
                Some(Past::InitialHeads) => Some(Before::InitialHeads),
                None => from_job.filter(|_| step.is_some() || time_step.is_some()).map(Before::Job),
            },
        })
    }

    pub fn id(&self) -> ProblemId {
        ProblemId(Hash::of(&serde_json::to_vec(self).expect("it has a JSON form")))
    }
}
