//! Making a layered model's blocks from its Zarr store, wherever that can be read.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_layered::{Aquifer, Intake, Stresses, Window};
use freewheel_model::{BlockId, Forcing, Layout, Origin, Slab, groundwater::Reservoirs};

use super::{Client, Reader};
use crate::{Error, Result, blocking, json::Job};

pub(crate) struct Assembly {
    aquifer: Aquifer,
    layout: Arc<Layout>,
    /// If the right-hand side is to start from a job's heads: those, and the stresses of its time step.
    past: Option<(Reader, Stresses)>,
}

impl Assembly {
    pub async fn open(client: &Client, layout: Arc<Layout>) -> Result<Arc<Self>> {
        let past = client.result_to_follow(origin(&layout)?.after, &layout).await?;
        blocking(move || {
            let origin = origin(&layout)?;
            let aquifer = Aquifer::open(&origin.store)?;
            aquifer.check_origin(origin, true)?;
            let step = Forcing::TimeStep(origin.step.unwrap_or(0));
            let past = past.map(|past| Stresses::open(&layout, &step).map(|stresses| (past, stresses))).transpose()?;
            Ok(Arc::new(Self { aquifer, layout, past }))
        })
        .await
    }

    /// For windows under the stresses that a job had.
    pub async fn of_job(job: &Job, layout: &Layout) -> Result<Arc<Self>> {
        let (origin, stresses) = (origin(layout)?.clone(), job.stresses.clone());
        let origin = Origin { step: job.time_step.or(origin.step), ..origin };
        let layout = Arc::new(Layout { origin: Some(origin.clone()), ..layout.clone() });
        blocking(move || {
            let mut aquifer = Aquifer::open(&origin.store)?;
            aquifer.check_origin(&origin, stresses.is_none())?;
            if let Some(store) = stresses {
                aquifer = aquifer.under_stresses(&store, &origin)?;
            }
            Ok(Arc::new(Self { aquifer, layout, past: None }))
        })
        .await
    }

    /// The block's rows and its right-hand side.
    pub async fn block(self: Arc<Self>, block: BlockId) -> Result<[Bytes; 2]> {
        let (rows, rhs) = self.clone().with_window(block, |window| Ok(window.stored()?)).await?;
        let Some((past, _)) = &self.past else { return Ok([rows, rhs.bytes().clone()]) };
        let this = self.clone();
        let outline = blocking(move || Ok(this.aquifer.outline(&this.layout, block)?)).await?;
        let heads = past.on_patch(block, &outline).await?;
        blocking(move || {
            let (_, stresses) = self.past.as_ref().expect("it was just there");
            let forcing = Intake::of(&rows)?.night(&self.layout, block, stresses)?.rhs;
            let rhs = rhs_of_step(&rows, &forcing, &heads)?;
            Ok([rows, rhs.bytes().clone()])
        })
        .await
    }

    pub(super) async fn with_window<T: Send + 'static>(
        self: Arc<Self>,
        block: BlockId,
        work: impl FnOnce(Window) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        blocking(move || work(Window::read(&self.aquifer, &self.layout, block)?)).await
    }
}

/// A time step's right-hand side on a block's stored rows, as far as there are heads for it.
pub(super) fn rhs_of_step(rows: &Bytes, forcing: &[f64], past: &[f64]) -> Result<Slab<f64>> {
    let rhs = Reservoirs::of(rows).and_then(|reservoirs| reservoirs.rhs_after(forcing, past));
    rhs.ok_or_else(|| Error::conflict("the heads before this step do not fit its model; load the model again"))
}

pub(super) async fn open(store: &str) -> Result<Aquifer> {
    let store = store.to_owned();
    blocking(move || Ok(Aquifer::open(&store)?)).await
}

pub(super) fn origin(layout: &Layout) -> Result<&Origin> {
    let origin = layout.origin.as_ref().filter(|_| layout.grid.is_some());
    origin
        .ok_or(Error::invalid("this model was not loaded from Zarr, so it has no coordinates and no kinds of boundary"))
}
