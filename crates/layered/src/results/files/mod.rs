//! Single files that other programs read. One process writes them, from the pieces of one state after another.

mod geotiff;
mod modflow;
mod netcdf;

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    thread::JoinHandle,
};

use freewheel_model::{Draft, Error, Origin, Result, Tile};
use serde_json::{Map, Value};

use super::{Content, Frame, Geometry, Piece, Variable, When};
use crate::{invalid, memory};

const BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    NetCdf,
    GeoTiff,
    /// This and the next two are MODFLOW 6's.
    Heads,
    Budget,
    Grid,
}

/// One steady state or time step, in the window that is written.
pub struct State {
    pub pieces: Vec<Piece>,
    /// Where it came from.
    pub attributes: Map<String, Value>,
}

/// Some files that are being written, each by a thread. None appears until all are [full](Self::fill).
pub struct Files {
    content: Content,
    writers: Vec<(SyncSender<Arc<State>>, Thread)>,
    states_left: usize,
}

/// All that a file needs but its states.
struct Sheet {
    /// Of the window.
    frame: Frame,
    window: Tile,
    is_whole: bool,
    when: When,
    content: Content,
    origin: Option<Origin>,
    geometry: Geometry,
}

type Thread = JoinHandle<Result<Draft>>;
type States<'a> = &'a mut dyn Iterator<Item = Arc<State>>;

impl Format {
    pub const EXTENSIONS: &str = ".nc, .tif, .hds, .cbc or .grb";

    pub fn of(path: &Path) -> Option<Self> {
        Some(match path.extension()?.to_str()?.to_ascii_lowercase().as_str() {
            "nc" => Self::NetCdf,
            "tif" | "tiff" => Self::GeoTiff,
            "hds" | "hed" => Self::Heads,
            "cbc" | "cbb" | "bud" => Self::Budget,
            "grb" => Self::Grid,
            _ => return None,
        })
    }

    pub fn needs_geometry(self) -> bool {
        matches!(self, Self::Budget | Self::Grid)
    }
}

impl Files {
    /// Refuses a window that this process could not hold.
    pub fn check_room(window: &Tile, layers: u32, is_heads: bool) -> Result<()> {
        let bytes = window.area().saturating_mul(u64::from(layers) * if is_heads { 32 } else { 160 });
        memory::check_all("one file of these cells", bytes)
            .map_err(|why| invalid!("{why}; or choose a window, or write Zarr"))
    }

    /// `content` is that of any NetCDF and GeoTIFF. The `geometry` is the window's, if a format needs it.
    pub fn begin(
        files: &[(PathBuf, Format)],
        content: &Content,
        (frame, window, when): (Frame, Tile, When),
        origin: Option<&Origin>,
        geometry: Geometry,
    ) -> Result<Self> {
        let is_whole = window == frame.grid().whole();
        let (states_left, frame, origin) = (when.states(), frame.within(&window), origin.cloned());
        let sheet = Arc::new(Sheet { frame, window, is_whole, when, content: content.clone(), origin, geometry });
        let mut all = Self { content: content.clone(), writers: Vec::new(), states_left };
        for (path, format) in files.iter().cloned() {
            if matches!(format, Format::Heads | Format::Budget) {
                modflow::check_times(&sheet)?;
            }
            match (format, &mut all.content) {
                (Format::GeoTiff, _) => geotiff::check(&sheet.frame)?,
                (Format::Budget, content) => *content = Content::Flows,
                (Format::Heads, Content::Only(wanted)) if !wanted.contains(&Variable::Head) => {
                    wanted.push(Variable::Head)
                }
                _ => {}
            }
            Draft::check_unprotected(&path)?;
            let (draft, sheet, (sender, states)) = (Draft::begin(&path)?, sheet.clone(), sync_channel(0));
            let write = move || {
                let written =
                    draft.file().try_clone().and_then(|file| sheet.write(format, &path, file, &mut states.iter()));
                written.and_then(|()| draft.file().sync_all()).map_err(Error::io(&path)).map(|()| draft)
            };
            all.writers.push((sender, std::thread::spawn(write)));
        }
        Ok(all)
    }

    /// What the pieces of each state must have.
    pub fn content(&self) -> &Content {
        &self.content
    }

    /// Waits until every file has done with the state before.
    pub fn add(&mut self, state: State) -> Result<()> {
        let state = Arc::new(state);
        self.states_left = self.states_left.checked_sub(1).ok_or_else(|| invalid!("the files have all their times"))?;
        match self.writers.iter().position(|(sender, _)| sender.send(state.clone()).is_err()) {
            Some(failed) => join(self.writers.swap_remove(failed).1).map(drop),
            None => Ok(()),
        }
    }

    /// The files then lack only their names.
    pub fn fill(self) -> Result<Vec<Draft>> {
        if self.states_left > 0 {
            return Err(invalid!("no file was written, since {} of its times are missing", self.states_left));
        }
        let threads = Vec::from_iter(self.writers.into_iter().map(|(_, thread)| thread));
        threads.into_iter().map(join).collect()
    }
}

fn join(thread: Thread) -> Result<Draft> {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Sheet {
    fn write(&self, format: Format, path: &Path, file: File, states: States) -> io::Result<()> {
        let file = io::BufWriter::with_capacity(BUFFER_BYTES, file);
        let Some(first) = states.next() else { return Ok(()) };
        let found = first.pieces.iter().flat_map(Piece::variables).map(|(variable, _)| variable);
        let variables = self.content.variables(self.origin.as_ref(), found);
        let states = &mut [first].into_iter().chain(states);
        match format {
            Format::NetCdf => netcdf::write(self, &variables, path, file, states),
            Format::GeoTiff => geotiff::write(self, &variables, file, states),
            Format::Heads => modflow::heads(self, file, states),
            Format::Budget => modflow::budget(self, file, states),
            Format::Grid => modflow::grid(self, file).map(|()| states.for_each(drop)),
        }
    }

    fn paint(&self, state: &State, variable: Variable, system: Option<u16>) -> Vec<f64> {
        Piece::paint(
            state.inside(&self.window),
            variable,
            system.map(|it| it..it + 1),
            &self.window,
            self.frame.grid().layers,
        )
    }

    /// Each system of a variable that the model names, or else `None` for their sum.
    fn systems(&self, variable: Variable) -> Vec<Option<(u16, &str)>> {
        match self.frame.systems(variable) {
            Some((_, names)) => (0..).zip(names).map(|(at, name)| Some((at, name.as_str()))).collect(),
            None => vec![None],
        }
    }
}

impl State {
    /// Its pieces but for those just outside the window, which come last, and have the flows into it.
    fn inside(&self, window: &Tile) -> &[Piece] {
        &self.pieces[..self.pieces.partition_point(|piece| piece.window.intersection(window).area() > 0)]
    }
}
