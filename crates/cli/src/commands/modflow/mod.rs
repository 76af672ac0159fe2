//! Running the user's own MODFLOW 6, with us as its linear solver, or only to read a model.

mod import;
mod on_cluster;

use std::path::{Path, PathBuf};

use freewheel_modflow::{Diversion, Library};
pub use import::Import;

use crate::{
    connection::Connection,
    display::{self, Output},
    exit::{Context, Exit, Result},
};

/// Fortran keeps large arrays on the stack. Only the pages that it touches take memory.
const STACK_BYTES: usize = 1 << 30;

/// Run a MODFLOW 6 simulation in MODFLOW's own library, with certified linear solves
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel modflow valley/                 Leaves the files that `mf6` would
  freewheel modflow valley/ --on-cluster    MODFLOW runs here, and a cluster does its solves

Each linear solve is certified to the INNER_RCLOSE of the IMS file.
The outer iteration and its closure are MODFLOW's own.
Exit status: 0 certified, 2 bad input, 3 a time step did not converge or is not certified.")]
pub struct Modflow {
    #[command(flatten)]
    simulation: Simulation,
    /// Have a cluster do the linear solves
    // It gains a cluster's processors for the linear solves. It is off by default because the matrix is sent again
    // whenever it changes. Turn it on only for a large system that is hard to solve (docs/modflow.md). No gain was
    // measured, and no page of the journal covers it: journal/under-modflow.md is of solves on this machine.
    #[arg(long)]
    on_cluster: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct Simulation {
    /// The folder that has mfsim.nam
    folder: PathBuf,
    /// MODFLOW's libmf6.so [default: where FloPy's get-modflow puts it, or on the path]
    #[arg(long, env = "FREEWHEEL_LIBMF6", value_name = "FILE")]
    library: Option<PathBuf>,
}

impl Modflow {
    pub async fn run(self, output: Output) -> Result {
        let report = if self.on_cluster {
            let (elsewhere, service) = on_cluster::connect(self.connection.client()?).await?;
            let run = self
                .simulation
                .host(output.json, |library, folder| freewheel_modflow::run(library, folder, Some(elsewhere)));
            tokio::join!(run, service).0?
        } else {
            self.simulation.host(output.json, |library, folder| freewheel_modflow::run(library, folder, None)).await?
        };
        output.result(&report, || display::modflow(&report));
        Ok(if report.certified { Exit::Done } else { Exit::NotCertified })
    }
}

impl Simulation {
    /// Gives MODFLOW a thread to work on. If it is `diverted`, what it prints goes to standard error.
    async fn host<T: Send + 'static>(
        self,
        diverted: bool,
        work: impl FnOnce(&Library, &Path) -> freewheel_modflow::Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut folder = self.folder;
        if folder.ends_with("mfsim.nam") {
            folder.set_file_name(".");
        }
        let _diversion = diverted.then(Diversion::begin).transpose().trying_to("redirect standard output")?;
        let library = Library::open(self.library.as_deref());
        let (sender, outcome) = tokio::sync::oneshot::channel();
        let thread = std::thread::Builder::new().name("modflow".into()).stack_size(STACK_BYTES);
        thread
            .spawn(move || drop(sender.send(library.and_then(|library| work(&library, &folder)))))
            .trying_to("start MODFLOW")?;
        let at_work = AtWork;
        let outcome = outcome.await.expect("a panic ends the process");
        std::mem::forget(at_work);
        Ok(outcome?)
    }
}

/// Dropped only if the command is interrupted while MODFLOW's thread is at work.
struct AtWork;

impl Drop for AtWork {
    fn drop(&mut self) {
        freewheel_modflow::interrupt(Exit::Interrupted as i32);
    }
}
