//! Getting blocks stored at their homes, and going round a home that is sick.
//!
//! No time limit suits every block and every link, so it is left to a site's lead to say which of its workers are late.
//! A home that it gives up, or that fails, is waited for no longer. Any other at the site will do, since the cluster
//! moves copies to where they are needed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
    time::Duration,
};

use freewheel_model::{BlockId, Layout};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::upload::Reservation;
use crate::{Error, ErrorKind, Result, json::Place};

/// How often the leads are asked whether the homes are the same. Their answers grow with the number of blocks.
const LOOK_AGAIN: Duration = Duration::from_millis(300);
const LOOK_AGAIN_PER_BLOCK: Duration = Duration::from_micros(500);
/// Time for a lead to find other homes, once a worker has said that it cannot store.
pub(super) const REHOUSING: Duration = Duration::from_secs(2);

pub(super) fn between_looks(layout: &Layout) -> Duration {
    LOOK_AGAIN + LOOK_AGAIN_PER_BLOCK * layout.blocks.len() as u32
}

pub(super) struct Homes<'a> {
    reservation: &'a Reservation,
    dataset: u64,
    /// Those that have let us down, by their API.
    failures: watch::Sender<BTreeMap<String, Error>>,
    /// When a site first had no home left that could store a block.
    refused_at: OnceLock<Instant>,
}

impl<'a> Homes<'a> {
    pub fn new(reservation: &'a Reservation, dataset: u64) -> Self {
        Self { reservation, dataset, failures: watch::Sender::default(), refused_at: OnceLock::new() }
    }

    /// Puts stand-ins in the place of the homes that have failed. Where all have, all get another chance.
    pub fn go_round_failures(&self, places: &mut [Place]) -> Result<()> {
        let (layout, mut failures) = (&self.reservation.layout, self.failures.borrow().clone());
        for site in layout.distinct_sites() {
            let here = places.iter_mut().filter(|place| layout.site_of(BlockId(place.block)) == site);
            let homes = Vec::from_iter(here.filter_map(|place| place.home.as_mut()));
            let (failed, sound): (Vec<_>, Vec<_>) = homes.into_iter().partition(|home| failures.contains_key(*home));
            if sound.is_empty() {
                let errors = Vec::from_iter(failed.iter().filter_map(|home| failures.remove(*home)));
                let refusal = errors.into_iter().find(|error| error.kind == ErrorKind::Storage);
                refusal
                    .filter(|_| self.refused_at.get_or_init(Instant::now).elapsed() > REHOUSING)
                    .map_or(Ok(()), Err)?;
            }
            let stand_ins = BTreeSet::from_iter(sound.iter().map(|home| &**home));
            failed.into_iter().zip(stand_ins.iter().cycle()).for_each(|(home, stand_in)| home.clone_from(stand_in));
        }
        self.failures.send_replace(failures);
        Ok(())
    }

    /// Waits for a home's answer, unless that home has failed or fails meanwhile. Such a failure is a passing one.
    pub async fn ask<T>(&self, home: &str, answer: impl Future<Output = Result<T>>) -> Result<T> {
        let mut failures = self.failures.subscribe();
        let failure = async {
            let failures = failures.wait_for(|failures| failures.contains_key(home)).await;
            failures.expect("the sender is ours")[home].clone()
        };
        let answer = tokio::select! {
            biased;
            failure = failure => Err(failure),
            answer = answer => answer,
        };
        match answer {
            Err(error) if error.is_passing() || error.kind == ErrorKind::Storage => {
                self.fail(home, error.clone());
                Err(Error::unavailable(error))
            }
            answer => answer,
        }
    }

    /// Runs a round of requests to the homes of these places, and meanwhile fails those that the leads give up.
    pub async fn watch_over<T>(&self, places: &[Place], round: impl Future<Output = T>) -> T {
        let homes = |places: &[Place]| BTreeSet::from_iter(places.iter().filter_map(|place| place.home.clone()));
        let watch = async {
            loop {
                sleep(between_looks(&self.reservation.layout)).await;
                let Ok(latest) = self.reservation.places(self.dataset).await else { continue };
                for home in homes(places).difference(&homes(&latest)) {
                    self.fail(home, Error::unavailable(format!("{home} has been lost or set aside")));
                }
            }
        };
        tokio::select! {
            outcome = round => outcome,
            never = watch => never,
        }
    }

    fn fail(&self, home: &str, error: Error) {
        self.failures.send_modify(|failures| _ = failures.entry(home.into()).or_insert(error));
    }
}
