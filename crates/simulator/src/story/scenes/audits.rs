//! The vectors that an audited job keeps can be held against what it reported.

use std::time::Duration;

use freewheel_iteration::Method;
use freewheel_protocol::JobOptions;

use super::{order, play, problem, submit};
use crate::Order;

/// `verify --snapshot` looks the report up in the history.
#[test]
fn every_audited_vector_keeps_its_report() {
    play(0..1, &[2], async |simulation, client, _| {
        let order = order("audited", &problem(simulation, "cube:side=20,seed=1", 1));
        let (method, status_share) = (Some(Method::GaussSeidel), Some(1.0));
        let options = JobOptions { method, status_share, audit: true, ..order.options };
        let nodes = Vec::from_iter(simulation.world().nodes());
        nodes.iter().for_each(|&node| simulation.world().set_slowdown(node, 400.0));
        // So many reports take ten minutes, which the auditor allows no job in a calm.
        simulation.world().note_fault(Duration::from_secs(800));
        let mut job = submit(client, &Order { options, ..order }).await?;
        while job.audited.len() < 140 {
            assert!(!job.state.has_ended(), "it ended after {} reports: {:?}", job.audited.len(), job.message);
            simulation.sleep(Duration::from_secs(5)).await;
            job = client.watch(&job).await?.unwrap_or(job);
        }
        for vector in &job.audited {
            let is_reported = job.history.iter().any(|milestone| milestone.snapshot.0 == vector.id.0);
            assert!(is_reported, "snapshot {} has no report to be compared with", vector.id.0);
        }
        client.cancel(job.id).await
    });
}
