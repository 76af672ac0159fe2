//! NetCDF in its classic format with 64-bit offsets, which every reader knows, under the conventions of CF and xarray.
//!
//! No `_FillValue` names NaN, since `netcdf3` cannot find a variable that is not equal to itself.

use std::{
    cell::Cell,
    fmt::Debug,
    fs::File,
    io::{self, BufReader, BufWriter, Seek, SeekFrom, Write},
    path::Path,
    rc::Rc,
};

use freewheel_model::Draft;
use netcdf3::{DataSet, DataType, FileReader, FileWriter, Version};
use serde_json::{Map, Value};

use super::{Sheet, States};
use crate::results::{Label, Values, Variable, WellFlows};

/// With `time`, these attributes of each state become variables along it.
const PROVENANCE: [&str; 3] = ["job", "absolute_residual", "relative_residual"];

/// Writes a variable's values in one state.
type Put<'a> = &'a mut dyn FnMut(&str, usize, Vec<f64>) -> io::Result<()>;

pub(super) fn write(
    sheet: &Sheet,
    variables: &[Variable],
    path: &Path,
    file: BufWriter<File>,
    states: States,
) -> io::Result<()> {
    let (mut states, mut written) = (states.peekable(), file.get_ref().try_clone()?);
    let Some(first) = states.peek() else { return Ok(()) };
    let (wells, attributes) = (WellFlows::of(first.inside(&sheet.window)), first.attributes.clone());
    let provenance = Vec::from_iter(PROVENANCE.into_iter().filter(|_| sheet.when.dimension().is_some()));
    // By state, the wells that have moved into the window since the first.
    let mut newcomers = Vec::new();
    write_with(sheet, variables, &attributes, &wells, file, |put| {
        for (at, state) in states.enumerate() {
            for &name in &provenance {
                put(name, at, vec![state.attributes.get(name).and_then(Value::as_f64).unwrap_or(f64::NAN)])?;
            }
            for &variable in variables {
                let mut planes =
                    sheet.systems(variable).into_iter().map(|it| sheet.paint(&state, variable, it.map(|it| it.0)));
                let mut values = planes.next().unwrap_or_default();
                planes.for_each(|plane| values.extend(plane));
                put(variable.name(), at, values)?;
            }
            let mut own = WellFlows::of(state.inside(&sheet.window));
            if !wells.rates.is_empty() {
                put(Label::BY_WELL, at, own.along(&wells))?;
            }
            own.rates.retain(|well, _| !wells.rates.contains_key(well));
            own.names.retain(|well, _| own.rates.contains_key(well));
            newcomers.push(own);
        }
        Ok(())
    })?;
    let mut all = wells.clone();
    newcomers.iter().for_each(|it| all.merge(it.clone()));
    if all.rates.len() == wells.rates.len() {
        return Ok(());
    }

    // The header lists the wells, and the states come only once. So the file is written again, from a copy.
    let draft = Draft::begin(path).map_err(io::Error::other)?;
    let mut copy = draft.file().try_clone()?;
    written.rewind().and_then(|()| io::copy(&mut written, &mut copy))?;
    written.rewind().and(copy.rewind())?;
    let mut old = FileReader::open_seek_read("", Box::new(BufReader::new(copy))).map_err(failure)?;
    let mut read = |name: &str, at| match name == Variable::Dry.name() {
        true => old.read_record_i8(name, at).map(|flags| flags.into_iter().map(f64::from).collect()).map_err(failure),
        false => old.read_record_f64(name, at).map_err(failure),
    };
    write_with(sheet, variables, &attributes, &all, BufWriter::new(written), |put| {
        for (at, mut own) in newcomers.into_iter().enumerate() {
            for name in provenance.iter().copied().chain(variables.iter().map(|it| it.name())) {
                put(name, at, read(name, at)?)?;
            }
            if !wells.rates.is_empty() {
                own.rates.extend(wells.rates.keys().copied().zip(read(Label::BY_WELL, at)?));
            }
            put(Label::BY_WELL, at, own.along(&all))?;
        }
        Ok(())
    })
}

fn write_with(
    Sheet { frame, when, .. }: &Sheet,
    variables: &[Variable],
    attributes: &Map<String, Value>,
    wells: &WellFlows,
    file: BufWriter<File>,
    records: impl FnOnce(Put) -> io::Result<()>,
) -> io::Result<()> {
    let mut header = Header(DataSet::new());
    let frame = &frame.for_netcdf();
    let mut labels = frame.labels(variables, when, wells);
    // GDAL takes an `axis` X for a longitude, and wraps it round at 180. The standard names say which axis is which.
    for label in labels.iter_mut().filter(|it| !frame.is_geographic && ["y", "x"].contains(&it.name)) {
        label.attributes.remove("axis");
    }
    labels.extend(Label::places_of(wells));
    labels.iter().try_for_each(|label| header.add_label(label))?;
    match when.dimension() {
        Some(time) => PROVENANCE.into_iter().try_for_each(|name| {
            header.add(name, &[time], DataType::F64, &Map::from_iter([("coordinates".into(), name.into())]))
        })?,
        None => header.describe(None, attributes)?,
    }
    for &variable in variables {
        let (dimensions, mut attributes) = (frame.dimensions(variable, when), frame.attributes(variable));
        if dimensions.iter().filter(|it| it.0 != "time").map(|it| it.1).product::<usize>() > i32::MAX as usize / 8 {
            return Err(io::Error::other(
                "a variable would have over 2 GiB at one time; choose a window, or write Zarr",
            ));
        }
        attributes.extend((variable == Variable::Dry).then(|| ("dtype".into(), "bool".into())));
        let kind = if variable == Variable::Dry { DataType::I8 } else { DataType::F64 };
        header.add(variable.name(), &dimensions, kind, &attributes)?;
    }
    if !wells.rates.is_empty() {
        header.add_label(&Label::by_well(when, wells, Vec::new()))?;
    }

    let flushed = Rc::new(Cell::new(None));
    let mut writer = FileWriter::open_seek_write("", Box::new(Flushing(file, flushed.clone()))).map_err(failure)?;
    writer.set_def(&header.0, Version::Offset64Bit, 0).map_err(failure)?;
    for Label { name, values, .. } in &labels {
        match values {
            Values::Numbers(values) => writer.write_var_f64(name, values),
            Values::Integers(values) => writer.write_var_i32(name, &Vec::from_iter(values.iter().map(|&it| it as i32))),
            Values::Texts(texts) => {
                let width = width(texts);
                let padded = texts.iter().flat_map(|text| text.bytes().chain(std::iter::repeat(0)).take(width));
                writer.write_var_u8(name, &Vec::from_iter(padded))
            }
        }
        .map_err(failure)?;
    }
    records(&mut |name, at, values| {
        match name == Variable::Dry.name() {
            true => writer.write_record_i8(name, at, &Vec::from_iter(values.iter().map(|&it| it as i8))),
            false => writer.write_record_f64(name, at, &values),
        }
        .map_err(failure)
    })?;
    // Every record is written, so closing it would add nothing.
    drop(writer);
    flushed.take().map_or(Ok(()), Err)
}

struct Header(DataSet);

impl Header {
    fn add_label(&mut self, Label { name, dimensions, values, attributes }: &Label) -> io::Result<()> {
        match values {
            Values::Numbers(_) => self.add(name, dimensions, DataType::F64, attributes),
            Values::Integers(_) => self.add(name, dimensions, DataType::I32, attributes),
            Values::Texts(texts) => {
                let (letters, encoding) =
                    (format!("{name}_letter"), Map::from_iter([("_Encoding".into(), "utf-8".into())]));
                self.add(name, &[dimensions[0], (&letters, width(texts))], DataType::U8, &encoding)
            }
        }
    }

    fn add(
        &mut self,
        name: &str,
        dimensions: &[(&str, usize)],
        kind: DataType,
        attributes: &Map<String, Value>,
    ) -> io::Result<()> {
        for &(dimension, length) in dimensions {
            match dimension {
                _ if self.0.has_dim(dimension) => Ok(()),
                "time" => self.0.set_unlimited_dim(dimension, length),
                _ => self.0.add_fixed_dim(dimension, length),
            }
            .map_err(failure)?;
        }
        self.0.add_var(name, &Vec::from_iter(dimensions.iter().map(|it| it.0)), kind).map_err(failure)?;
        self.describe(Some(name), attributes)
    }

    /// Gives attributes to a variable, or to the whole. One whose name NetCDF forbids is left out.
    fn describe(&mut self, variable: Option<&str>, attributes: &Map<String, Value>) -> io::Result<()> {
        for (name, value) in attributes.iter().filter(|(name, _)| netcdf3::is_valid_name(name)) {
            let list = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
            let text = || value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            match (variable, list.iter().map(Value::as_f64).collect()) {
                (Some(variable), Some(numbers)) => self.0.add_var_attr_f64(variable, name, numbers),
                (Some(variable), None) => self.0.add_var_attr_string(variable, name, text()),
                (None, Some(numbers)) => self.0.add_global_attr_f64(name, numbers),
                (None, None) => self.0.add_global_attr_string(name, text()),
            }
            .map_err(failure)?;
        }
        Ok(())
    }
}

fn width(texts: &[String]) -> usize {
    texts.iter().map(String::len).fold(1, usize::max)
}

fn failure(why: impl Debug) -> io::Error {
    io::Error::other(format!("cannot write NetCDF: {why:?}"))
}

/// The library takes the file and never flushes it. A buffer that was merely dropped would hide a full disk.
struct Flushing(BufWriter<File>, Rc<Cell<Option<io::Error>>>);

impl Drop for Flushing {
    fn drop(&mut self) {
        self.1.set(self.0.flush().err());
    }
}

impl Write for Flushing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    /// It is called for each value, and a copy of a known length is one instruction.
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let Ok(double) = <&[u8; 8]>::try_from(bytes) { self.0.write_all(double) } else { self.0.write_all(bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Seek for Flushing {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}
