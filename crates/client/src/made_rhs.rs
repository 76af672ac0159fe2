//! Having the workers make a job's right-hand side, and keeping it whole until the job is acknowledged.

use std::sync::Arc;

use freewheel_layered::results::Timetable;
use freewheel_model::Layout;
use freewheel_protocol::{ModelId, Product};

use super::{Client, Maker, PastOrder, making::Preparation, pinning::Sources};
use crate::{
    Result,
    json::{Forced, Job, Pinned, Recipe},
};

/// What is to be made, for the job with this key on this model.
#[derive(Clone, Copy)]
pub struct RhsOrder<'a> {
    pub maker: &'a dyn Maker,
    pub model: u64,
    pub key: &'a str,
    pub layout: &'a Arc<Layout>,
    pub recipe: &'a Recipe,
    pub past: Option<PastOrder<'a>>,
}

/// What the workers have made, and have found while they did.
pub struct MadeRhs {
    pub rhs: Pinned,
    /// The copy of the past, if one was ordered.
    pub past: Option<Pinned>,
    /// The mark of the matrix that the right-hand side brings with it, if it brings one.
    pub matrix: Option<u64>,
    /// In how many blocks that is not the model's.
    pub varied_blocks: u32,
    /// When its time step begins and ends.
    pub timetable: Option<Timetable>,
}

impl Client {
    /// All that was read must agree with `sources`, which may take as long to come as the making. `submit` is one try,
    /// and what has been lost is made again before the next.
    pub async fn submit_made<F: Future<Output = Result<Job>>>(
        &self,
        RhsOrder { maker, model, key, layout, recipe, past }: RhsOrder<'_>,
        sources: impl Future<Output = Result<Sources>>,
        submit: impl Fn(MadeRhs) -> F,
    ) -> Result<Job> {
        let product = Product::Rhs { key: key.into(), model: ModelId(model) };
        let (mut preparation, mut patience) = (Preparation::new(self, layout, product, recipe), None);
        preparation.maker = maker;
        let [mut rhs] = preparation.fulfil().await?;
        let sources = sources.await?;
        // A boundary that has come or gone may have moored an island or set one adrift, which no block can tell by itself.
        let marked = match (recipe, preparation.own_islands()) {
            (Recipe::Forced(forced, edits), Some((marks, blocks))) => {
                Some((Recipe::Forced(Forced { marks, ..forced.clone() }, edits.clone()), blocks))
            }
            _ => None,
        };
        if let Some((recipe, blocks)) = &marked {
            [rhs] = preparation.remake(recipe, blocks).await?;
        }
        loop {
            preparation.hold_to(&sources).await?;
            let past = match past {
                Some(order) => Some(self.copy_past(order, model, key, layout).await?),
                None => None,
            };
            let (matrix, varied_blocks) = (preparation.matrix(), preparation.varied_blocks());
            match submit(MadeRhs { rhs, past, matrix, varied_blocks, timetable: preparation.timetable() }).await {
                // A worker may have died with the only copy of a block.
                Err(error) => patience.get_or_insert_with(|| self.patience()).endure(error).await?,
                acknowledged => return acknowledged,
            }
            [rhs] = preparation.fulfil().await?;
        }
    }
}
