//! Reading a layered model's heads by its coordinates: in a window, or at wells.

use std::{ops::Range, time::Duration};

use freewheel_layered::{Aquifer, Opening, Reading};
use freewheel_model::{Layout, Span, Zone};

use super::{
    Call, Client, ReadBy, Reader,
    assembly::{origin, reopen_grid},
    pinning::Sources,
};
use crate::{
    Error, Result, blocking,
    json::{Changed, Heads, Job, Selection, Which},
};

/// Keeps a request well within what a worker accepts.
const WELLS_AT_ONCE: usize = 20_000;

impl Client {
    pub async fn heads(&self, job: u64, selection: &Selection) -> Result<Heads> {
        let ask = |selection| self.ask::<Heads>(Call::post(format!("/v1/jobs/{job}/heads"), &selection).slow());
        let mut parts = selection.wells.chunks(WELLS_AT_ONCE).map(Vec::from);
        let mut all = ask(Selection { wells: parts.next().unwrap_or_default(), ..*selection }).await?;
        for wells in parts {
            let Heads { y, x, layer, name, head, .. } = ask(Selection { wells, ..Selection::default() }).await?;
            all.y.extend(y);
            all.x.extend(x);
            all.layer.extend(layer);
            all.name.extend(name);
            all.head.extend(head);
        }
        Ok(all)
    }

    /// It does not wait for a cluster that is slow to say.
    pub async fn with_worst_cell(&self, job: Job) -> Job {
        let Some(report) = job.report else { return job };
        let layout = tokio::time::timeout(Duration::from_secs(1), self.layout(job.model)).await;
        Job { worst_cell: layout.ok().and_then(|layout| layout.ok()?.place_of(report.residual.worst_row)), ..job }
    }

    /// The heads at the model's own observations.
    pub async fn observed_heads(&self, job: u64, read_by: ReadBy) -> Result<Heads> {
        let selection = Selection { observations: true, ..Selection::default() };
        match read_by {
            ReadBy::Workers => self.heads(job, &selection).await,
            ReadBy::Client => self.reader(job, Which::default()).await?.heads(selection, read_by).await,
        }
    }
}

impl Reader {
    /// To be called where the store can be read.
    pub async fn heads(&self, selection: Selection, read_by: ReadBy) -> Result<Heads> {
        let aquifer = reopen_grid(origin(&self.layout)?).await?;
        if let Some(window) = selection.window(&aquifer)? {
            let along = |all: &[f64], axis: usize| all[window[axis].start as usize..window[axis].end as usize].to_vec();
            let (y, x, layer) = (along(&aquifer.y.centres, 0), along(&aquifer.x.centres, 1), along(&aquifer.layers, 2));
            let (spatial_ref, head) = (aquifer.projection(), self.zones(&[zone(window)]).await?);
            return Ok(Heads { y, x, layer, name: Vec::new(), head, spatial_ref });
        }
        let (layout, changed) = (self.layout.clone(), self.job.changes.clone().unwrap_or_default());
        let sources = Sources::of_model(&layout).and_fields(&changed);
        let (heads, taps, readings) = blocking(move || locate(aquifer, &selection, &layout, &changed)).await?;
        self.values.client.hold(&readings, &sources, &self.layout, read_by).await?;
        let cells = Vec::from_iter(taps.iter().flatten().map(|(cell, _)| zone(cell.map(|at| at..at + 1))));
        let mut found = self.zones(&cells).await?.into_iter();
        let mean = |taps: &Taps| {
            let parts = Vec::from_iter(taps.iter().zip(&mut found).map(|((_, weight), head)| Some(weight * head?)));
            parts.into_iter().sum::<Option<f64>>().filter(|_| !taps.is_empty())
        };
        Ok(Heads { head: taps.iter().map(mean).collect(), ..heads })
    }
}

type Taps = Vec<([u32; 3], f64)>;

/// All but the heads themselves, the cells that each is the mean of, and what was read to find those.
fn locate(
    mut aquifer: Aquifer,
    selection: &Selection,
    layout: &Layout,
    changed: &Changed,
) -> Result<(Heads, Vec<Taps>, Vec<Reading>)> {
    let boreholes = selection.boreholes(&aquifer)?;
    if boreholes.iter().any(|it| matches!(it.opening, Opening::Screen { .. })) {
        if changed.is_abridged {
            return Err(Error::invalid(
                "a screen is shared by the job's own k, but its changes were too many to record; give them as a field",
            ));
        }
        aquifer = aquifer.with_strata_changed(layout, &changed.multipliers, &changed.changes)?;
    }
    let (mut heads, taps) = (Heads::default(), aquifer.taps(&boreholes)?);
    for (borehole, taps) in boreholes.into_iter().zip(&taps) {
        let layer = taps.iter().max_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |&([_, _, layer], _)| layer);
        heads.y.extend(aquifer.y.holding(borehole.y).map(|row| aquifer.y.centres[row as usize]));
        heads.x.extend(aquifer.x.holding(borehole.x).map(|column| aquifer.x.centres[column as usize]));
        heads.layer.push(aquifer.layers[layer as usize]);
        heads.name.push(borehole.name);
    }
    Ok((heads, taps, aquifer.readings_of_screens()?))
}

fn zone(window: [Range<u32>; 3]) -> Zone {
    let [row, column, layer] = window.map(|range| Some(Span::Between(range.start.into(), range.end.into())));
    Zone { row, column, layer, unknown: None }
}
