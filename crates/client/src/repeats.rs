//! Finding the steps of a simulation that need no forcing of their own.

use std::{ops::Range, sync::Arc};

use freewheel_layered::{Change, Seals, repeats, results::Timetable};
use freewheel_model::Layout;

use super::{Client, ReadBy, pinning::Sources};
use crate::{Error, Result, blocking};

impl Client {
    /// For each of some steps, its times if its forcing would be that of the step before. The store is read on this machine, and if it
    /// `is_surveyed` its seals' word is taken. Where it cannot be read no step repeats, so that each meets its own flaw.
    pub async fn repeats(
        &self,
        layout: &Arc<Layout>,
        changes: &[Change],
        steps: Range<u32>,
        is_surveyed: bool,
    ) -> Result<Vec<Option<Timetable>>> {
        let (count, seals) = (steps.len(), if is_surveyed { Seals::Trusted } else { Seals::Checked });
        let (own, changes) = (layout.clone(), changes.to_vec());
        let found = async {
            let (repeats, reading) = blocking(move || Ok(repeats(&own, &changes, steps, seals)?)).await?;
            if repeats.iter().any(Option::is_some) {
                self.hold(&[reading], &Sources::of_model(layout), layout, ReadBy::Workers).await?;
            }
            Ok::<_, Error>(repeats)
        };
        found.await.or_else(|error| if error.is_passing() { Err(error) } else { Ok(vec![None; count]) })
    }
}
