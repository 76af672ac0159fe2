//! Sharing a stored model out among the sites anew.

use std::collections::BTreeMap;

use serde_json::json;

use crate::{
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Result},
};

/// Give each site a share of a stored model by its speed, as after a site was added, rebuilt or lost
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel rebalance valley
  freewheel submit valley --from-job last     It goes on from the last result, as before

The blocks are made again from the gallery or the store, or else are copied, as a new model under
the same name. The old one stays with its results, until you delete it by its number.")]
pub struct Rebalance {
    /// A model's name
    model: String,
    #[command(flatten)]
    connection: Connection,
}

impl Rebalance {
    pub async fn run(self, output: Output) -> Result {
        let (client, steps) = (self.connection.client()?, Steps::new("measuring"));
        let before = client.model(&self.model).await?;
        let model = client.rebalance(&before.name, &steps.begin("storing")).await?;
        drop(steps);
        let layout = client.layout(model.id).await?;
        let shares = BTreeMap::from_iter(layout.sites.iter().map(|site| (site, layout.blocks_at(site).count())));
        let listed = Vec::from_iter(shares.iter().map(|(site, blocks)| format!("{blocks} at {site}"))).join(", ");
        let former = (before.id != model.id).then_some(before.id);
        output.result(&json!({ "id": model.id, "name": model.name, "former": former, "blocks": shares }), || {
            let Some(former) = former else {
                return display::done(format!("{}'s blocks suit the sites already: {listed}.", model.name));
            };
            display::done(format!("{} has its blocks anew: {listed}.", model.name))
                + &display::hint(format!("Its earlier results stay with model {former}."))
        });
        Ok(Exit::Done)
    }
}
