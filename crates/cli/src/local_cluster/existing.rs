//! A local cluster that has been made before: finding it, stopping it, and starting it around a restore.

use std::{collections::BTreeSet, path::PathBuf};

use freewheel_node::etcd::Member;
use tokio::sync::Notify;

use super::{Newcomers, Plan, Process, check_is_the_only_one, folder, start_etcd, start_workers, wait_for_workers};
use crate::{
    connection::{Address, home},
    display::Steps,
    exit::{Failure, Result},
};

pub struct LocalCluster {
    pub folder: PathBuf,
    plan: Plan,
}

impl LocalCluster {
    /// By default that of the last `cluster up`.
    pub fn find(folder: Option<PathBuf>) -> Result<Self> {
        let folder = folder.or_else(Self::current).or_else(Self::last).unwrap_or_else(|| home().join("cluster"));
        let folder = folder.canonicalize().unwrap_or(folder);
        let no_cluster = || Failure::bad_input(format!("there is no cluster in {}; give --dir", folder.display()));
        let plan = Plan::load(&folder)?.ok_or_else(no_cluster)?;
        folder::check_was_made_by_us(&folder).map(|()| Self { folder, plan })
    }

    pub(super) fn current() -> Option<PathBuf> {
        Some(Address::remembered()?.credentials.parent()?.to_owned())
    }

    /// That of the last `cluster up`, after `cluster down`.
    fn last() -> Option<PathBuf> {
        Some(Address::forgotten()?.credentials.parent()?.to_owned())
    }

    pub fn machines(&self) -> BTreeSet<String> {
        self.plan.workers.iter().map(|worker| worker.machine.clone()).collect()
    }

    pub fn members(&self) -> &[Member] {
        &self.plan.members
    }

    pub fn address(&self) -> Address {
        Address { api: self.plan.apis(), credentials: self.folder.join("credentials"), gateways: Default::default() }
    }

    /// Whatever was acknowledged is synced, so there is nothing to wait for, and nobody to hand over to.
    /// Returns how many processes were running.
    pub(super) async fn stop(&self) -> Result<usize> {
        let workers = self.plan.workers.iter().map(|worker| &worker.machine);
        let processes =
            workers.chain(self.members().iter().map(|it| &it.name)).map(|it| Process::new(&self.folder, it));
        let running = Vec::from_iter(processes.filter(Process::is_running));
        running.iter().for_each(Process::kill);
        for process in &running {
            process.ended().await?;
        }
        Ok(running.len())
    }

    /// Starts etcd anew, then the restore, and the workers once that has begun. If it fails, the cluster is left down.
    pub async fn restart_around<T>(
        &self,
        restore: impl Future<Output = Result<T>>,
        has_begun: &Notify,
        steps: &Steps,
    ) -> Result<T> {
        let _alone = folder::lock(&self.folder).await?;
        self.stop().await?;
        self.start(restore, has_begun, steps).await
    }

    /// The same, but whatever is running is left alone.
    pub async fn start_around<T>(
        &self,
        work: impl Future<Output = Result<T>>,
        has_begun: &Notify,
        steps: &Steps,
    ) -> Result<T> {
        let _alone = folder::lock(&self.folder).await?;
        self.start(work, has_begun, steps).await
    }

    async fn start<T>(&self, work: impl Future<Output = Result<T>>, has_begun: &Notify, steps: &Steps) -> Result<T> {
        let address = self.address();
        check_is_the_only_one(&self.folder, &self.plan).await?;
        let (credentials, mut newcomers) = (folder::credentials(&address.credentials)?, Newcomers(Vec::new()));
        start_etcd(&self.folder, &self.plan, &credentials, &mut newcomers).await?;
        let workers = async {
            has_begun.notified().await;
            start_workers(&self.folder, &self.plan, &address, &mut newcomers).await
        };
        let (outcome, ()) = tokio::try_join!(work, workers)?;
        wait_for_workers(&address, &self.plan, &newcomers.0, steps).await?;
        newcomers.0.clear();
        address.remember().map(|()| outcome)
    }
}
