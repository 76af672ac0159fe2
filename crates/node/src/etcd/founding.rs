//! Founding a cluster, which only an operator does, by `freewheel init`.
//!
//! An empty worker and an empty etcd look the same on a cluster's first day and after both have lost their disks. So such
//! a worker only leaves a note in etcd, and waits. A worker that has been in a cluster leaves none. The command gives etcd
//! its [identity] once it has a note from every machine, so it cannot found a cluster on top of one whose etcd was lost.
//! The same write names the first [voters](Voters), so no state of etcd has a cluster that any worker could start alone.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::Bytes;
use freewheel_protocol::{Registration, Transaction, Voters};
use tokio::time::sleep;

use super::{
    JOIN_GAP, Records,
    identity::{self, Identity},
    roll_call,
    waiting::Waiting,
};
use crate::{Credentials, NodeOptions, Result, credentials::random, format::FORMAT, storage::Folder};

/// Before the address of each worker that has come to an empty etcd with an empty folder.
const NOTES: &str = "empty/";
/// A waiting worker leaves its note again this often, in case etcd has been emptied.
const NOTE_INTERVAL: Duration = Duration::from_secs(5);
/// Each of a thousand workers looks this seldom once it has waited long, or etcd would have no time for the command.
const LONGEST_GAP: Duration = Duration::from_secs(2);
const WAIT_PER_GAP: u32 = 10;
const WHY: &str = "this worker waits, since etcd holds no cluster. To begin a new one, run `freewheel init`, once. If etcd \
                   was lost, run `freewheel restore` instead";

/// How [`Records::found`] has ended.
#[derive(Debug, PartialEq)]
pub enum Founding {
    Done,
    /// etcd had a cluster already, or is being restored. Nothing was changed.
    Needless,
    /// This member of etcd has not answered.
    LacksMember(SocketAddr),
    /// No worker with an empty folder has come from these machines.
    LacksMachines(Vec<String>),
}

fn while_empty() -> Transaction {
    Transaction { guard: Some((identity::KEY.into(), 0)), ..Transaction::default() }
}

/// For a worker with an empty folder. Returns once etcd has an identity, or is being restored.
pub(crate) async fn await_founding(options: &NodeOptions, worker: &Registration, folder: &Folder) -> Result<()> {
    // The first voters are chosen among the notes.
    folder.keep_voter_ids().unwrap_or_else(|error| tracing::warn!("{error}"));
    let NodeOptions { credentials, etcd, prefix, .. } = options;
    let records = Records::new(credentials, etcd, prefix);
    let note = Bytes::from(serde_json::to_vec(worker).expect("it has a JSON form"));
    let leave_note = Transaction { writes: vec![(format!("{NOTES}{}", worker.id), Some(note))], ..while_empty() };
    let (began, mut waiting, mut noted_at) = (Instant::now(), None, None::<Instant>);
    for tries in 0_u64.. {
        let is_note_due = noted_at.is_none_or(|at| at.elapsed() >= NOTE_INTERVAL);
        match records.attempt(&if is_note_due { leave_note.clone() } else { while_empty() }).await {
            Ok(outcome) if !outcome.held => break,
            // The member that answers may be of a second etcd, beside the one that has the cluster.
            Ok(_) if noted_at.is_some() && is_note_due => {
                roll_call::absentees(credentials, etcd).await?;
                waiting.get_or_insert_with(|| Waiting::because(WHY.into()));
                noted_at = Some(Instant::now());
            }
            Ok(_) => drop(noted_at.get_or_insert_with(Instant::now)),
            Err(error) if tries % 50 == 5 => tracing::warn!("waiting for etcd: {error}"),
            Err(_) => {}
        }
        sleep((began.elapsed() / WAIT_PER_GAP).clamp(JOIN_GAP, LONGEST_GAP)).await;
    }
    roll_call::absentees(credentials, etcd).await.map(drop)
}

impl Records {
    /// Founds a cluster once every member of etcd answers, and every one of the `machines` has a worker that waits. A member
    /// that is silent may hold the true cluster, to which the others have been added.
    pub async fn found(
        &self,
        credentials: &Credentials,
        members: &[SocketAddr],
        machines: &BTreeSet<String>,
        wait: Duration,
    ) -> Result<Founding> {
        let (began, look) = (Instant::now(), Transaction { reads: vec![NOTES.into()], ..while_empty() });
        let identity = Bytes::from(Identity { cluster: random(), format: FORMAT, epoch: None }.to_string());
        let look = Transaction { otherwise: vec![identity::KEY.into()], ..look };
        loop {
            let (read, silent) = tokio::join!(self.attempt(&look), roll_call::absentees(credentials, members));
            let obstacle = match (read, silent?.first()) {
                (Ok(read), _) if !read.held => {
                    let is_ours = read.entries.iter().any(|entry| entry.value == identity);
                    return Ok(if is_ours { Founding::Done } else { Founding::Needless });
                }
                (_, Some(&member)) => Founding::LacksMember(member),
                (Err(_), None) => Founding::LacksMember(members[0]),
                (Ok(mut read), None) => {
                    // Of a machine's workers, that which has left its note last is the likeliest to be there still.
                    read.entries.sort_by_key(|entry| std::cmp::Reverse(entry.revision));
                    let notes = read.entries.iter().filter_map(|entry| serde_json::from_slice(&entry.value).ok());
                    let workers = Vec::from_iter(notes.filter(|it: &Registration| machines.contains(&it.machine)));
                    let came = BTreeSet::from_iter(workers.iter().map(|worker| worker.machine.clone()));
                    if came.is_superset(machines) {
                        let writes = [(identity::KEY.into(), Some(identity.clone())), (NOTES.into(), None)];
                        let writes = [Voters::founding(&workers), writes.into()].concat();
                        match self.attempt(&Transaction { writes, ..while_empty() }).await {
                            Ok(write) if write.held => return Ok(Founding::Done),
                            // The next look shows what has become of it.
                            _ => sleep(JOIN_GAP).await,
                        }
                        continue;
                    }
                    Founding::LacksMachines(machines.difference(&came).cloned().collect())
                }
            };
            if began.elapsed() >= wait {
                return Ok(obstacle);
            }
            sleep(JOIN_GAP / 2).await;
        }
    }
}
