//! Showing how far an upgrade has come, and finishing it without the machines that are left.

use super::backup::Place;
use crate::{
    display::{self, Output, many},
    exit::{Exit, Failure, Result},
};

/// Show which machines an upgrade waits for, or go on without them
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel upgrade --cluster /etc/freewheel/cluster.toml
  freewheel upgrade --cluster /etc/freewheel/cluster.toml --finalize

Workers of a new build wait until every machine has been started with it, and until then you can go
back. Run this with the new build. It takes the workers' credentials.")]
pub struct Upgrade {
    #[command(flatten)]
    place: Place,
    /// Raise the stored format now. Workers of earlier builds then stop, and there is no way back
    // Off by default: it gains a running cluster when some machine cannot be started, and gives up going back. Use it
    // once all the others wait. See journal/waiting-upgrades.md.
    #[arg(long)]
    finalize: bool,
    /// Finalize although the machines that are missing may know of changes that etcd lacks
    // Off by default: it gains a running cluster when most of those that are needed are gone for good, but an etcd that
    // was put back is then believed. See journal/one-majority.md.
    #[arg(long, requires = "finalize")]
    accept_loss: bool,
}

impl Upgrade {
    pub async fn run(self, output: Output) -> Result {
        let records = self.place.find()?.records;
        let mut upgrade = records.upgrade().await?;
        if self.finalize && !upgrade.is_done() {
            if upgrade.waiting.is_empty() {
                return Err(Failure::bad_input(
                    "no worker waits with this build, so nothing was changed; start some first",
                ));
            }
            upgrade = records.finalize(&upgrade, self.accept_loss).await?;
            if !upgrade.is_done() {
                return Err(Failure::failed("etcd did not confirm the new format; run this again"));
            }
        }
        output.result(&upgrade, || match upgrade.is_done() {
            true => display::done(format!("The cluster has this build's format, {}.", upgrade.build_format)),
            false => format!(
                "The cluster has format {}, and this build {}. You can still go back.\n  waiting  {}\n  older    {}\n",
                upgrade.stored_format,
                upgrade.build_format,
                many(upgrade.waiting.len() as u64, "machine"),
                upgrade.name_older()
            ),
        });
        Ok(Exit::Done)
    }
}
