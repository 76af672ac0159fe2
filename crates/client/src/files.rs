//! Writing a layered result as NetCDF, GeoTIFF or MODFLOW's files. Each is one file, so it is the client that writes it.

use std::path::PathBuf;

use freewheel_layered::{
    Summary,
    results::{Content, Files, Format, Frame, Geometry, State, Timetable, When},
};
use freewheel_model::{Grid, Legend, Origin, Tile};

use super::{Call, Client, Layered, ReadBy, Reader};
use crate::{
    Error, Result, blocking,
    json::{Changed, GetFrame, GetGeometry},
};

/// Of the geometry, in one answer.
const CELLS_AT_ONCE: u64 = 1 << 20;

/// The files that are wanted.
#[derive(Clone, Debug, Default)]
pub struct FileOrder {
    pub files: Vec<(PathBuf, Format)>,
    /// That of NetCDF and GeoTIFF.
    pub content: Content,
    /// The ends of a window in the model's coordinates, along y and along x.
    pub ends: [Option<[f64; 2]>; 2],
}

/// A model's grid, and who can read the store that has its coordinates.
#[derive(Clone, Copy)]
pub struct Chart<'a> {
    client: &'a Client,
    origin: Option<&'a Origin>,
    grid: Grid,
    legend: &'a Legend,
    times: Times<'a>,
    read_by: ReadBy,
}

/// What tells the times of the results.
#[derive(Clone, Copy)]
enum Times<'a> {
    ToBeSolved(&'a Summary),
    Recorded(Option<&'a Timetable>),
}

/// Files that are being written, one state after another.
pub struct FileWriter {
    files: Option<Files>,
    /// The window, and for a budget file the row and the column before it, whose faces lead into it.
    windows: Vec<Tile>,
    has_grid: bool,
}

impl Layered {
    pub fn chart<'a>(&'a self, client: &'a Client) -> Chart<'a> {
        let (origin, summary) = (Some(&self.origin), &self.summary);
        Chart {
            client,
            origin,
            grid: summary.grid,
            legend: &summary.legend,
            times: Times::ToBeSolved(summary),
            read_by: self.read_by,
        }
    }
}

impl Reader {
    pub async fn chart(&self) -> Result<Chart<'_>> {
        let (client, layout, grid) = (&self.values.client, &self.layout, self.grid_for(&Content::default()).await?);
        let times = Times::Recorded(self.job.timetable.as_deref());
        Ok(Chart {
            client,
            origin: layout.origin.as_ref(),
            grid,
            legend: &layout.legend,
            times,
            read_by: ReadBy::Workers,
        })
    }

    /// Its place among its model's times.
    pub(super) fn when(&self) -> When {
        self.job
            .time_step
            .or(self.layout.origin.as_ref().and_then(|origin| origin.step))
            .map_or(When::Steady, When::Step)
    }

    /// For files that are to have this state alone.
    pub async fn begin_files(&self, order: &FileOrder) -> Result<FileWriter> {
        self.chart().await?.begin_files(order, self.when()).await
    }

    pub async fn write_files(&self, order: &FileOrder) -> Result<()> {
        let mut writer = self.begin_files(order).await?;
        writer.add(self).await?;
        writer.finish().await
    }
}

impl Chart<'_> {
    pub async fn frame(self) -> Result<Frame> {
        let (origin, grid, legend) = (self.origin.cloned(), self.grid, self.legend.clone());
        match origin {
            Some(origin) if self.read_by == ReadBy::Workers => {
                let mut frame: Frame = self.client.ask(Call::post("/v1/frames", &GetFrame { origin, grid })).await?;
                frame.legend = legend;
                Ok(frame)
            }
            _ => blocking(move || Ok(Frame::read(origin.as_ref(), grid, legend)?)).await,
        }
    }

    /// Whatever is wrong with a path or a window is found now, before any state is solved.
    pub async fn begin_files(self, order: &FileOrder, when: When) -> Result<FileWriter> {
        let (mut frame, FileOrder { files, content, ends }) = (self.frame().await?, order.clone());
        frame.own_times = match self.times {
            Times::ToBeSolved(summary) => Some(summary.timetable()),
            Times::Recorded(times) => times.cloned(),
        };
        let (window, has) = (frame.window(ends)?, |is: fn(Format) -> bool| files.iter().any(|it| is(it.1)));
        Files::check_room(&window, self.grid.layers, content.is_heads() && !has(Format::needs_geometry))?;
        let geometry = if has(Format::needs_geometry) { self.geometry(&window).await? } else { Geometry::default() };
        let Tile { rows, columns } = window.clone();
        let before = [
            Tile { rows: rows.start.saturating_sub(1)..rows.start, columns: columns.clone() },
            Tile { rows, columns: columns.start.saturating_sub(1)..columns.start },
        ];
        let before = before.into_iter().filter(|it| it.area() > 0 && has(|it| it == Format::Budget));
        let (windows, origin) = ([window.clone()].into_iter().chain(before).collect(), self.origin.cloned());
        let has_grid = has(|it| it == Format::Grid);
        let begin = move || Ok(Files::begin(&files, &content, (frame, window, when), origin.as_ref(), geometry)?);
        Ok(FileWriter { files: Some(blocking(begin).await?), windows, has_grid })
    }

    async fn geometry(self, window: &Tile) -> Result<Geometry> {
        let origin = self
            .origin
            .ok_or(Error::invalid("this model was not loaded from Zarr, so it has no geometry and no flows"))?;
        let step = (CELLS_AT_ONCE / (window.columns.len() as u64 * u64::from(self.grid.layers))).max(1) as u32;
        let mut geometry = Geometry::default();
        for first in window.rows.clone().step_by(step as usize) {
            let rows = first..window.rows.end.min(first + step);
            let (is_last, window) = (rows.end == window.rows.end, Tile { rows, ..window.clone() });
            let get = GetGeometry { origin: origin.clone(), window, is_last };
            geometry.append(match self.read_by {
                ReadBy::Client => blocking(move || get.read()).await?,
                ReadBy::Workers => {
                    let (call, mut patience) = (Call::post("/v1/geometries", &get).slow(), self.client.patience());
                    loop {
                        let endpoint = self.client.endpoint();
                        match self.client.bytes_from(endpoint.api, &call).await {
                            Ok(bytes) => break blocking(move || Ok(Geometry::decode(&bytes)?)).await?,
                            Err(error) => patience.endure(error).await.map(|()| endpoint.give_up())?,
                        }
                    }
                }
            });
        }
        Ok(geometry)
    }
}

impl FileWriter {
    pub async fn add(&mut self, reader: &Reader) -> Result<()> {
        let mut files = self.files.take().ok_or_else(Self::failed)?;
        let reshapes =
            |it: &Changed| it.is_abridged || it.changes.iter().any(|it| ["top", "bottom"].contains(&&*it.variable));
        if self.has_grid && reader.job.changes.as_deref().is_some_and(reshapes) {
            return Err(Error::invalid(
                "a grid file has the top and bottom of the model's store, which this job may have changed",
            ));
        }
        reader.grid_for(files.content()).await?;
        let pieces = reader.pieces(files.content(), &self.windows).await?.into_iter().flatten().collect();
        let state = State { pieces, attributes: reader.provenance(files.content()) };
        self.files = Some(blocking(move || Ok(files.add(state).map(|()| files)?)).await?);
        Ok(())
    }

    pub async fn finish(self) -> Result<()> {
        self.finish_after(async { Ok(()) }).await
    }

    /// No file is replaced unless the `other` work succeeds, and that is not begun unless every file could be written.
    pub async fn finish_after(self, other: impl Future<Output = Result<()>>) -> Result<()> {
        let files = self.files.ok_or_else(Self::failed)?;
        let drafts = blocking(move || Ok(files.fill()?)).await?;
        other.await?;
        blocking(move || Ok(drafts.into_iter().try_for_each(freewheel_model::Draft::finish)?)).await
    }

    fn failed() -> Error {
        Error::conflict("an earlier time could not be written")
    }
}
