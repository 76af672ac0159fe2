//! Turning a MODFLOW 6 model into a store of our own.

use std::path::PathBuf;

use super::Simulation;
use crate::{
    commands::options::check_extension,
    display::{self, Output, many},
    exit::{Exit, Result},
};

/// Turn a MODFLOW 6 model into a layered model in Zarr, for a whole cluster to solve
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel import valley/ valley.zarr
  freewheel simulate valley.zarr --here    With a certificate of the nonlinear equations
  freewheel import voronoi/ mesh/          A steady DISV or DISU model, for `freewheel solve`

MODFLOW's own library reads the model, in a temporary copy of the folder.
Unsupported packages and options are refused by name.")]
pub struct Import {
    #[command(flatten)]
    simulation: Simulation,
    /// The Zarr folder to make
    store: PathBuf,
    /// Keep cells that dry in the model, although MODFLOW takes them out unless it has NEWTON
    // It spares MODFLOW's solves, refuses no model for drying, and gives a store that suits any stresses. It is off because the
    // heads may then differ from MODFLOW's by metres. Turn it on to edit the store (journal/following-modflow.md).
    #[arg(long)]
    own_equations: bool,
}

impl Import {
    pub async fn run(self, output: Output) -> Result {
        check_extension(&self.store, "zarr")?;
        let store = self.store.clone();
        let imported = self
            .simulation
            .host(true, move |library, folder| freewheel_modflow::import(library, folder, &store, self.own_equations))
            .await?;
        imported.cautions.iter().for_each(display::warn);
        output.result(&imported, || {
            let when =
                if imported.time_steps == 0 { "steady".into() } else { many(imported.time_steps as u64, "time step") };
            let spin_up =
                |until| display::hint(format!("Its time 0 is MODFLOW's {until}, where the steady periods end."));
            let done = display::done(format!(
                "{} is {}: {}, {when}.",
                self.store.display(),
                if imported.is_layered {
                    "written and sealed"
                } else {
                    "written as aquifer.npz, for `solve` or `load`"
                },
                many(imported.active as u64, "active cell")
            ));
            done + &imported.spin_up_until.map(spin_up).unwrap_or_default()
        });
        Ok(Exit::Done)
    }
}
