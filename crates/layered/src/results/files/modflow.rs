//! MODFLOW 6's binary head, budget and grid files, for a structured grid.
//!
//! Its *nodes* count by layer, then from north to south, then from west to east, whichever way the model's axes run.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
};

use freewheel_model::{Tile, groundwater::Exchange};

use super::{Sheet, State, States};
use crate::{
    invalid,
    results::{Content, Piece, Variable, When},
};

const NO_HEAD: f64 = 1e30;
const MODEL: &str = "FREEWHEEL";
/// The list of what flows into a window from the rest of its model.
const EDGE: &str = "WINDOW-EDGE";

type Out = BufWriter<File>;
/// A row, a column and a layer, from the window's corner and in the model's order.
type Cell = [usize; 3];

struct Nodes<'a> {
    sheet: &'a Sheet,
    /// Rows, columns and layers.
    shape: [usize; 3],
    flips: [bool; 2],
}

/// The stress period of a state, which has one time step, its length and its end.
#[derive(Clone, Copy)]
struct Period(usize, f64, f64);

pub(super) fn heads(sheet: &Sheet, mut out: Out, states: States) -> io::Result<()> {
    let nodes @ Nodes { shape: [rows, columns, layers], .. } = Nodes::of(sheet)?;
    for (state, Period(period, length, end)) in states.zip(periods(sheet).expect("they were checked")) {
        let (heads, mut cells) = (sheet.paint(&state, Variable::Head, None), nodes.cells());
        for layer in 1..=layers {
            integers(&mut out, [1, period])?;
            doubles(&mut out, [length, end])?;
            write!(out, "{:16}", "HEAD")?;
            integers(&mut out, [columns, rows, layer])?;
            let heads = cells.by_ref().take(rows * columns).map(|cell| heads[nodes.painted(cell)]);
            doubles(&mut out, heads.map(|head| if head.is_nan() { NO_HEAD } else { head }))?;
        }
    }
    out.flush()
}

pub(super) fn grid(sheet: &Sheet, mut out: Out) -> io::Result<()> {
    let (nodes, Sheet { frame, geometry, .. }) = (Nodes::of(sheet)?, sheet);
    let ([rows, columns, layers], links) = (nodes.shape, nodes.count_links());
    let (count, crs) = (rows * columns * layers, frame.crs().map(|crs| crs.replace(|it: char| !it.is_ascii(), "_")));
    let sizes = [("NCELLS", count), ("NLAY", layers), ("NROW", rows), ("NCOL", columns), ("NJA", links)];
    let place = [("XORIGIN", frame.lower_edge(1)), ("YORIGIN", frame.lower_edge(0)), ("ANGROT", 0.0)];
    let mut lines = Vec::from(sizes.map(|(name, size)| format!("{name} INTEGER NDIM 0 # {size}")));
    lines.extend(place.map(|(name, value)| format!("{name} DOUBLE NDIM 0 # {value:?}")));
    let arrays = [
        ("DELR DOUBLE", columns),
        ("DELC DOUBLE", rows),
        ("TOP DOUBLE", rows * columns),
        ("BOTM DOUBLE", count),
        ("IA INTEGER", count + 1),
        ("JA INTEGER", links),
        ("IDOMAIN INTEGER", count),
        ("ICELLTYPE INTEGER", count),
    ];
    let arrays = arrays.into_iter().chain(crs.as_ref().map(|crs| ("CRS CHARACTER", crs.len())));
    lines.extend(arrays.map(|(name, length)| format!("{name} NDIM 1 {length}")));
    let version = if crs.is_some() { "VERSION 2" } else { "VERSION 1" };
    ["GRID DIS", version, &format!("NTXT {}", lines.len()), "LENTXT 100"]
        .iter()
        .try_for_each(|it| writeln!(out, "{it:49}"))?;
    lines.iter().try_for_each(|line| writeln!(out, "{line:99}"))?;

    integers(&mut out, sizes.map(|it| it.1))?;
    doubles(&mut out, place.map(|it| it.1))?;
    for axis in [1, 0] {
        let widths = frame.widths(axis);
        doubles(&mut out, (0..widths.len()).map(|at| widths[nodes.turned(axis, at)]))?;
    }
    doubles(&mut out, nodes.cells().take(rows * columns).map(|cell| geometry.top[nodes.stored(cell) / layers]))?;
    doubles(&mut out, nodes.cells().map(|cell| geometry.bottom[nodes.stored(cell)]))?;
    let mut start = 1;
    integers(&mut out, [start])?;
    integers(
        &mut out,
        nodes.cells().map(|cell| {
            nodes.for_each_link(cell, |_, _| start += 1);
            start
        }),
    )?;
    let mut row = Vec::new();
    for cell in nodes.cells() {
        nodes.for_each_link(cell, |_, other| row.push(nodes.number(other)));
        integers(&mut out, row.drain(..))?;
    }
    nodes.cells().try_for_each(|cell| out.write_all(&i32::from(geometry.domain[nodes.stored(cell)]).to_le_bytes()))?;
    integers(&mut out, nodes.cells().map(|cell| geometry.convertible[nodes.stored(cell)].into()))?;
    out.write_all(crs.unwrap_or_default().as_bytes())?;
    out.flush()
}

pub(super) fn budget(sheet: &Sheet, mut out: Out, states: States) -> io::Result<()> {
    let nodes @ Nodes { shape: [rows, columns, layers], .. } = Nodes::of(sheet)?;
    let (links, mut row) = (nodes.count_links(), Vec::new());
    for (state, period) in states.zip(periods(sheet).expect("they were checked")) {
        let (faces, inside) = (Variable::FACES.map(|it| sheet.paint(&state, it, None)), state.inside(&sheet.window));
        begin_record(&mut out, period, "FLOW-JA-FACE", [links, 1, 1], 1)?;
        for cell in nodes.cells() {
            nodes.for_each_link(cell, |axis, other| {
                row.push(match other[axis].cmp(&cell[axis]) {
                    std::cmp::Ordering::Less => faces[axis][nodes.painted(other)],
                    std::cmp::Ordering::Equal => 0.0,
                    std::cmp::Ordering::Greater => 0.0 - faces[axis][nodes.painted(cell)],
                })
            });
            doubles(&mut out, row.drain(..))?;
        }
        drop(faces);
        let found = inside.iter().flat_map(Piece::variables).map(|(variable, _)| variable);
        for variable in Content::Flows.variables(sheet.origin.as_ref(), found) {
            let Variable::Gain(exchange) = variable else { continue };
            if exchange == Exchange::Storage {
                for (system, text) in [(0, "STO-SS"), (1, "STO-SY")] {
                    let gains = sheet.paint(&state, variable, Some(system));
                    begin_record(&mut out, period, text, [columns, rows, layers], 1)?;
                    doubles(&mut out, nodes.cells().map(|cell| gains[nodes.painted(cell)]))?;
                }
                continue;
            }
            let (text, systems) = (package_type(exchange), sheet.systems(variable));
            for (system, package) in systems.iter().zip(package_names(text, &systems)) {
                let mut list = Vec::new();
                for (piece, raster) in inside.iter().flat_map(|piece| piece.rasters.iter().map(move |it| (piece, it))) {
                    if raster.variable == variable && system.is_none_or(|it| it.0 == raster.system) {
                        let numbers = raster.cells.iter().map(|&cell| nodes.number_at(piece.locate(cell)));
                        list.extend(numbers.zip(raster.values.iter().copied()));
                    }
                }
                nodes.write_list(&mut out, period, [text, &package], list)?;
            }
        }
        if !sheet.is_whole {
            nodes.write_list(&mut out, period, [EDGE; 2], nodes.across_the_edge(&state))?;
        }
    }
    out.flush()
}

impl<'a> Nodes<'a> {
    fn of(sheet: &'a Sheet) -> io::Result<Self> {
        let grid = sheet.frame.grid();
        if grid.cells() > i32::MAX as u64 / 7 {
            return Err(io::Error::other("MODFLOW's files cannot number so many cells; choose a window"));
        }
        Ok(Self {
            sheet,
            shape: [grid.rows, grid.columns, grid.layers].map(|it| it as usize),
            flips: sheet.frame.flips(),
        })
    }

    /// From MODFLOW's order to the model's, or back.
    #[inline]
    fn turned(&self, axis: usize, at: usize) -> usize {
        if self.flips[axis] { self.shape[axis] - 1 - at } else { at }
    }

    /// In order of node.
    fn cells(&self) -> impl Iterator<Item = Cell> {
        let [rows, columns, layers] = self.shape;
        let lines = (0..layers).flat_map(move |layer| (0..rows).map(move |row| (self.turned(0, row), layer)));
        lines.flat_map(move |(row, layer)| (0..columns).map(move |column| [row, self.turned(1, column), layer]))
    }

    #[inline]
    fn number(&self, [row, column, layer]: Cell) -> usize {
        1 + self.painted([self.turned(0, row), self.turned(1, column), layer])
    }

    /// The same from a place in the whole grid.
    fn number_at(&self, [row, column, layer]: [u32; 3]) -> usize {
        let Tile { rows, columns } = &self.sheet.window;
        self.number([row - rows.start, column - columns.start, layer].map(|at| at as usize))
    }

    #[inline]
    fn painted(&self, [row, column, layer]: Cell) -> usize {
        (layer * self.shape[0] + row) * self.shape[1] + column
    }

    /// Where the geometry has it.
    #[inline]
    fn stored(&self, [row, column, layer]: Cell) -> usize {
        (row * self.shape[1] + column) * self.shape[2] + layer
    }

    /// Visits an active cell, and then each that it touches in order of node, with the axis of their face.
    #[inline]
    fn for_each_link(&self, cell: Cell, mut visit: impl FnMut(usize, Cell)) {
        let domain = |cell: Cell| self.sheet.geometry.domain[self.stored(cell)];
        if domain(cell) <= 0 {
            return;
        }
        visit(0, cell);
        let [south, east] = self.flips.map(|is_flipped| if is_flipped { -1 } else { 1 });
        for (axis, step) in [(2, -1), (0, -south), (1, -east), (1, east), (0, south), (2, 1)] {
            let mut other = cell;
            loop {
                other[axis] = other[axis].wrapping_add_signed(step);
                match (other[axis] < self.shape[axis]).then(|| domain(other)) {
                    Some(-1) if axis == 2 => continue,
                    Some(1) => visit(axis, other),
                    _ => {}
                }
                break;
            }
        }
    }

    fn count_links(&self) -> usize {
        let mut count = 0;
        self.cells().for_each(|cell| self.for_each_link(cell, |_, _| count += 1));
        count
    }

    /// What each face on the window's edge gives the node inside it.
    fn across_the_edge(&self, state: &State) -> Vec<(usize, f64)> {
        let (window, mut list) = (&self.sheet.window, Vec::new());
        for (piece, raster) in state.pieces.iter().flat_map(|piece| piece.rasters.iter().map(move |it| (piece, it))) {
            let Some(axis) = Variable::FACES[..2].iter().position(|&it| it == raster.variable) else { continue };
            for (layer, flows) in (0..).zip(raster.values.chunks(piece.window.area() as usize)) {
                for ((row, column), &flow) in piece.window.places().zip(flows).filter(|(_, flow)| **flow != 0.0) {
                    let (from, mut to) = ([row, column, layer], [row, column, layer]);
                    to[axis] += 1;
                    match [from, to].map(|[row, column, _]| window.contains(row, column)) {
                        [true, false] => list.push((self.number_at(from), -flow)),
                        [false, true] => list.push((self.number_at(to), flow)),
                        _ => {}
                    }
                }
            }
        }
        list
    }

    fn write_list(
        &self,
        out: &mut Out,
        period: Period,
        [text, package]: [&str; 2],
        mut list: Vec<(usize, f64)>,
    ) -> io::Result<()> {
        let [rows, columns, layers] = self.shape;
        begin_record(out, period, text, [columns, rows, layers], 6)?;
        write!(out, "{MODEL:16}{MODEL:16}{MODEL:16}{package:16}")?;
        integers(out, [1, list.len()])?;
        list.sort_by_key(|&(node, _)| node);
        (1..)
            .zip(list)
            .try_for_each(|(entry, (node, gain))| integers(out, [node, entry]).and_then(|()| doubles(out, [gain])))
    }
}

/// These files cannot leave a time out.
fn periods(sheet: &Sheet) -> Option<Vec<Period>> {
    let (timetable, times) = (sheet.frame.timetable(), sheet.frame.times_of(&sheet.when));
    let period =
        |&end: &f64| timetable.ending_at(end).map(|it| Period(it.first_step as usize + 1, end - it.start, end));
    match sheet.when {
        When::Steady => Some(vec![Period(1, 1.0, 1.0)]),
        _ if times.is_empty() => None,
        _ => times.iter().map(period).collect(),
    }
}

pub(super) fn check_times(sheet: &Sheet) -> freewheel_model::Result<()> {
    periods(sheet).map(drop).ok_or_else(|| {
        invalid!(
            "MODFLOW's files need this step's time, and the model's store is not known to have the times that it was \
             solved for; put those back or solve it again, or write another format, which leaves the time out"
        )
    })
}

fn package_type(exchange: Exchange) -> &'static str {
    match exchange {
        Exchange::FixedHeads => "CHD",
        Exchange::Recharge => "RCHA",
        Exchange::Wells => "WEL",
        Exchange::Rivers => "RIV",
        Exchange::Drains => "DRN",
        Exchange::GeneralHeads => "GHB",
        Exchange::Storage => "STO",
        Exchange::Evapotranspiration => "EVTA",
        Exchange::Edits => "EDITS",
    }
}

/// A package's name has at most 16 capitals. Systems that those would not tell apart are numbered.
fn package_names(text: &str, systems: &[Option<(u16, &str)>]) -> Vec<String> {
    let letter = |it: char| if it.is_ascii_graphic() { it.to_ascii_uppercase() } else { '_' };
    let names = Vec::from_iter(
        systems.iter().map(|it| String::from_iter(it.map_or(text, |it| it.1).chars().take(16).map(letter))),
    );
    let is_unique = |name: &String| !name.is_empty() && names.iter().filter(|other| *other == name).count() == 1;
    // Numbers that differ by a multiple of the count belong to one system, so no two take the same.
    let numbered = |at| (at..).step_by(names.len()).map(|at: usize| format!("{text}-{at}")).find(|it| !is_unique(it));
    (1..).zip(&names).filter_map(|(at, name)| if is_unique(name) { Some(name.clone()) } else { numbered(at) }).collect()
}

/// Its values are an array if the `method` is 1, and a list if it is 6.
fn begin_record(
    out: &mut Out,
    Period(period, length, end): Period,
    text: &str,
    shape: [usize; 3],
    method: usize,
) -> io::Result<()> {
    integers(out, [1, period])?;
    write!(out, "{text:>16}")?;
    integers(out, [shape[0], shape[1], shape[2].wrapping_neg(), method])?;
    doubles(out, [length, length, end])
}

fn integers(out: &mut Out, values: impl IntoIterator<Item = usize>) -> io::Result<()> {
    values.into_iter().try_for_each(|value| out.write_all(&(value as i32).to_le_bytes()))
}

fn doubles(out: &mut Out, values: impl IntoIterator<Item = f64>) -> io::Result<()> {
    values.into_iter().try_for_each(|value| out.write_all(&value.to_le_bytes()))
}
