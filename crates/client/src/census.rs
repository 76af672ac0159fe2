//! Cutting a layered model by a census of its active cells, which the workers of one site take from their copy of it.

use freewheel_model::{Census, Count, Cutting, Layout, Origin};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Call, Client, Layered, ReadBy, assembly::reopen_grid, copies::quick, failover::MOST_ASKED};
use crate::{Error, Result, blocking, hedge, json::CountCells};

/// Each window takes a worker a few hundredths of a second, so more at once would only use up the client's sockets.
const MOST_WINDOWS_AT_ONCE: usize = 128;

impl Client {
    pub(super) async fn cut_layered(&self, model: Layered, cutting: Cutting) -> Result<Layout> {
        let Layered { origin, summary, read_by } = model;
        let census = match read_by {
            _ if !summary.has_mask => None,
            ReadBy::Client => {
                let (aquifer, threads) = (reopen_grid(&origin).await?, cutting.threads);
                Some(blocking(move || Ok(aquifer.census(threads)?)).await?)
            }
            // The first site is sure to get blocks, and so to have its copy compared with the others'.
            ReadBy::Workers => Some(self.census(Census::new(summary.grid)?, &origin, &cutting.sites[0].name).await?),
        };
        blocking(move || Ok(summary.layout(origin, census.as_ref(), &cutting)?)).await
    }

    async fn census(&self, mut census: Census, origin: &Origin, site: &str) -> Result<Census> {
        let mut patience = self.patience();
        loop {
            match self.fill_in(&mut census, origin, site).await {
                Err(error) => patience.endure(error).await?,
                Ok(()) => return Ok(census),
            }
        }
    }

    async fn fill_in(&self, census: &mut Census, origin: &Origin, site: &str) -> Result<()> {
        let cluster = self.cluster().await?;
        let workers = quick(cluster.workers.iter().filter(|worker| worker.site == site));
        if workers.is_empty() {
            return Err(Error::unavailable(format!("no worker at {site} can read the store")));
        }
        let workers = &workers;
        let count = |(turn, window)| async move {
            let asked = CountCells { origin: origin.clone(), window };
            let call = Call::post("/v1/censuses", &asked).slow();
            let in_turn = workers.iter().cycle().skip(turn % workers.len()).take(MOST_ASKED.min(workers.len()));
            let bytes = hedge::first_success(in_turn.map(|it| self.bytes_from(&it.api, &call)).collect()).await?;
            Ok::<_, Error>((asked.window, postcard::from_bytes::<Vec<Count>>(&bytes).map_err(Error::unavailable)?))
        };
        let counts = Vec::from_iter(census.windows().into_iter().enumerate().map(count));
        let threads = workers.iter().map(|worker| worker.threads as usize + 1).sum();
        let mut counts = stream::iter(counts).buffer_unordered(MOST_WINDOWS_AT_ONCE.min(threads));
        while let Some((window, counts)) = counts.try_next().await? {
            census.enter(&window, &counts)?;
        }
        Ok(())
    }
}
