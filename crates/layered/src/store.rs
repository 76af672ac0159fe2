//! A Zarr store, of version 2 or 3, under xarray's conventions for dimensions, missing values and packing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::Path,
    sync::Arc,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use freewheel_model::Result;
use serde_json::{Map, Value};
use zarrs::{
    array::{Array, ArrayMetadata, ArraySubset, data_type},
    group::Group,
};

use crate::{
    aquifer::is_known, chunks::RecentChunks, description, folder::Folder, formula, holes::Coverage, invalid, memory,
    unpacking::bound_compressors,
};

/// The limit for one chunk, even if it is a shard of which only a part is read.
const MOST_VALUES: usize = 1 << 30;

/// The limit for the chunks of one variable that are listed at once.
const MOST_CHUNKS: u64 = 1 << 26;

pub(crate) struct Store {
    pub folder: Arc<Folder>,
    variables: BTreeMap<String, Variable>,
    /// Variables that only label the others, such as a map's projection.
    labels: BTreeSet<String>,
}

pub(crate) struct Variable {
    pub name: String,
    pub dimensions: Vec<String>,
    array: Array<Folder>,
    recent: RecentChunks,
}

pub(crate) struct Chunk {
    /// Its path within the variable's folder.
    pub file: String,
    indices: Vec<u64>,
}

/// Some of a variable's values. It is constant along any axis that it does not have.
#[derive(Clone)]
pub(crate) struct Field<const N: usize> {
    values: Vec<f64>,
    strides: [usize; N],
}

impl Store {
    /// `known` are its variables, if it was opened before.
    pub fn open(path: &str, known: Option<BTreeSet<String>>) -> Result<Self> {
        let unreadable = |why: &dyn std::fmt::Display| invalid!("cannot read {path} as Zarr: {why}");
        if Path::new(path).is_file() {
            return Err(unreadable(
                &"it is a file; give NetCDF to `freewheel.layered.solve`, or save it with `to_zarr`",
            ));
        }
        let folder = Arc::new(Folder::open(path, known).map_err(|why| unreadable(&why))?);
        if folder.variables.is_empty() {
            return Err(unreadable(&"it has no variables"));
        }
        bound_compressors();
        let group = Group::open(folder.clone(), "/").map_err(|why| unreadable(&why))?;
        let (mut variables, mut labels) = (BTreeMap::new(), BTreeSet::from_iter(listed_labels(group.attributes())));
        let mut unopened = Vec::new();
        let open = |name: &str| Array::open(folder.clone(), &format!("/{name}")).map_err(|why| why.to_string());
        for (name, opened) in folder.location.for_each(&folder.variables, open) {
            let array = match opened {
                Ok(array) => array,
                Err(why) => {
                    unopened.push((name, why));
                    continue;
                }
            };
            let of_version_2 = || serde_json::from_value(array.attributes().get("_ARRAY_DIMENSIONS")?.clone()).ok();
            let named = array.dimension_names().clone().and_then(|names| names.into_iter().collect());
            let dimensions: Vec<String> = named.or_else(of_version_2).unwrap_or_default();
            if dimensions.len() != array.shape().len() {
                return Err(unreadable(&format!("{name} does not name its dimensions; write it with xarray")));
            }
            labels.extend(listed_labels(array.attributes()).chain(dimensions.iter().cloned()));
            let variable = Variable { name: name.clone(), dimensions, array, recent: RecentChunks::default() };
            formula::check_has_no_chunks(&variable, &folder)?;
            variables.insert(name, variable);
        }
        // To xarray a mask is often a coordinate, but it is no less a part of the model.
        labels.retain(|name| !is_known(name));
        // Wells' names, say, may be of a type that only Python reads.
        match unopened.iter().find(|(name, _)| !labels.contains(name) || name == "time") {
            Some((name, why)) => Err(unreadable(&format!("{name}: {why}"))),
            None => Ok(Self { folder, variables, labels }),
        }
    }

    pub fn get(&self, name: &str) -> Option<&Variable> {
        self.variables.get(name)
    }

    pub fn require(&self, name: &str) -> Result<&Variable> {
        self.get(name).ok_or_else(|| invalid!("the model needs a variable {name}"))
    }

    pub fn variables(&self) -> impl Iterator<Item = &Variable> {
        self.variables.values()
    }

    /// The names of the variables that are not coordinates.
    pub fn data(&self) -> impl Iterator<Item = &str> {
        self.variables.keys().filter(|name| !self.labels.contains(*name)).map(String::as_str)
    }
}

pub(crate) fn wide(range: &Range<u32>) -> Range<u64> {
    range.start.into()..range.end.into()
}

fn listed_labels(attributes: &Map<String, Value>) -> impl Iterator<Item = String> {
    attributes.get("coordinates").and_then(Value::as_str).unwrap_or_default().split_whitespace().map(Into::into)
}

impl Variable {
    pub fn length(&self, dimension: &str) -> Option<u64> {
        Some(self.array.shape()[self.dimensions.iter().position(|name| name == dimension)?])
    }

    pub fn attribute(&self, name: &str) -> Option<&Value> {
        self.array.attributes().get(name)
    }

    pub fn check_axes(&self, axes: &[&str]) -> Result<()> {
        let Some(other) = self.dimensions.iter().find(|name| !axes.contains(&name.as_str())) else { return Ok(()) };
        Err(invalid!("{} may vary along {}, but not along {other}", self.name, axes.join(", ")))
    }

    /// Reads only the chunks that these ranges meet.
    pub fn read<const N: usize>(&self, axes: [(&str, Range<u64>); N]) -> Result<Field<N>> {
        self.check_axes(&axes.each_ref().map(|(name, _)| *name))?;
        let (mut ranges, mut strides, mut stride) = (Vec::new(), [0; N], 1_usize);
        for (dimension, &length) in self.dimensions.iter().zip(self.array.shape()).rev() {
            let axis = axes.iter().position(|(name, _)| name == dimension).expect("the axes were checked");
            let range = axes[axis].1.clone();
            if range.end > length {
                return Err(invalid!("{} is shorter along {dimension} than the model", self.name));
            }
            (strides[axis], stride) = (stride, stride.saturating_mul((range.end - range.start) as usize));
            ranges.insert(0, range);
        }
        memory::check_one(format_args!("reading {}", self.name), (stride as u64).saturating_mul(8))?;
        if self.chunk_values() > MOST_VALUES {
            return Err(invalid!("{} has too many values to read at once; use smaller chunks", self.name));
        }
        let values = self.numbers(&ArraySubset::new_with_ranges(&ranges))?;
        Ok(Field { values, strides })
    }

    /// All of a variable that varies along one dimension at most.
    pub fn list(&self, dimension: &str, length: u64) -> Result<Vec<f64>> {
        let field = self.read([(dimension, 0..length)])?;
        Ok((0..length as usize).map(|at| field.at([at])).collect())
    }

    /// The chunks that these ranges meet, all along any other axis.
    pub fn chunks(&self, axes: &[(&str, Range<u64>)]) -> Result<impl Iterator<Item = Chunk> + use<'_>> {
        let within = |(dimension, &length): (&String, &u64)| match axes.iter().find(|(name, _)| name == dimension) {
            Some((_, range)) => range.start.min(length)..range.end.min(length),
            None => 0..length,
        };
        let ranges = Vec::from_iter(self.dimensions.iter().zip(self.array.shape()).map(within));
        let chunks = self.array.chunks_in_array_subset(&ArraySubset::new_with_ranges(&ranges)).ok().flatten();
        let are_few =
            |chunks: &ArraySubset| chunks.shape().iter().fold(1, |n, &side| side.saturating_mul(n)) <= MOST_CHUNKS;
        let chunks =
            chunks.filter(are_few).ok_or_else(|| invalid!("{} has too many chunks; use larger ones", self.name))?;
        Ok(chunks.indices().into_iter().map(|indices| {
            let file = self.array.chunk_key(&indices).as_str()[self.name.len() + 1..].to_owned();
            Chunk { file, indices: indices.to_vec() }
        }))
    }

    /// Those of them that are absent, with no seal to say whether their writer left them out or they were lost.
    pub fn gaps(&self, axes: &[(&str, Range<u64>)]) -> Result<impl Iterator<Item = Chunk> + use<'_>> {
        let folder = self.array.storage();
        let (location, is_sealed) = (&folder.location, !folder.seals.is_empty());
        let mut present = BTreeSet::new();
        if !is_sealed && axes.is_empty() {
            present = location.files_under(&self.name)?;
        } else if !is_sealed {
            for Chunk { file, .. } in self.chunks(axes)? {
                present.extend(location.size(&format!("{}/{file}", self.name))?.map(|_| file));
            }
        }
        let chunks = (!is_sealed).then(|| self.chunks(axes)).transpose()?;
        Ok(chunks.into_iter().flatten().filter(move |chunk| !present.contains(&chunk.file)))
    }

    /// The places that a chunk holds along an axis: all of them, if the variable is constant along it.
    pub fn extent(&self, chunk: &Chunk, axis: &str) -> Range<u64> {
        let axis = self.dimensions.iter().position(|name| name == axis);
        axis.zip(self.array.chunk_subset(&chunk.indices).ok())
            .map_or(0..u64::MAX, |(axis, all)| all.to_ranges()[axis].clone())
    }

    /// Which of its chunks a copy has, given its files and those that it is known to lack.
    pub fn coverage(&self, held: BTreeSet<String>, lacking: BTreeSet<String>) -> Coverage {
        let sides = self.array.chunk_shape(&vec![0; self.dimensions.len()]).unwrap_or_default();
        let axes = ["y", "x"].map(|axis| {
            let at = self.dimensions.iter().position(|name| name == axis)?;
            Some((at, sides.get(at)?.get()))
        });
        let (kind, fill) = (self.array.data_type(), self.array.fill_value().as_ne_bytes());
        let is_filled_with_nan = *kind == data_type::float64()
            && fill.try_into().map(f64::from_ne_bytes).is_ok_and(f64::is_nan)
            || *kind == data_type::float32() && fill.try_into().map(f32::from_ne_bytes).is_ok_and(f32::is_nan);
        // An active cell is refused if one of these is NaN.
        let is_never_empty = is_filled_with_nan && ["top", "bottom", "k", "k_vertical"].contains(&self.name.as_str());
        Coverage { counts: self.array.chunk_grid_shape().to_vec(), axes, is_never_empty, held, lacking }
    }

    fn chunk_values(&self) -> usize {
        let shape = self.array.chunk_shape(&vec![0; self.dimensions.len()]).unwrap_or_default();
        shape.iter().fold(1, |values, side| values.saturating_mul(side.get() as usize))
    }

    fn numbers(&self, window: &ArraySubset) -> Result<Vec<f64>> {
        macro_rules! read_as {
            ($($kind:ident: $number:ty),+) => {$(
                if *self.array.data_type() == data_type::$kind() {
                    return self.unpacked(window, |bytes| <$number>::from_ne_bytes(bytes) as f64);
                }
            )+};
        }
        if let Some(formula) = self.attribute(formula::ATTRIBUTE).and_then(Value::as_str) {
            return formula::values(self, formula, window);
        }
        if self.attribute("_Unsigned").is_some() {
            return Err(invalid!("not supported: the attribute _Unsigned of {}; store it in its own type", self.name));
        }
        read_as!(float64: f64, float32: f32, int8: i8, int16: i16, int32: i32, int64: i64);
        read_as!(bool: u8, uint8: u8, uint16: u16, uint32: u32, uint64: u64);
        Err(invalid!("{} must hold plain numbers", self.name))
    }

    /// With xarray's packing undone, and its markers for missing values made NaN.
    fn unpacked<const SIZE: usize>(
        &self,
        window: &ArraySubset,
        number: impl Fn([u8; SIZE]) -> f64,
    ) -> Result<Vec<f64>> {
        let mut values = vec![0.0; window.num_elements_usize()];
        let take = &mut |at: usize, run: &[u8]| {
            values[at..].iter_mut().zip(run.as_chunks().0).for_each(|(value, &bytes)| *value = number(bytes));
        };
        self.recent.read(&self.array, window, take).map_err(|why| invalid!("cannot read {}: {why}", self.name))?;
        // A marker for single precision may have been written in double.
        for marker in self.missing().into_iter().filter(|marker| !marker.is_nan()) {
            let markers = [marker, f64::from(marker as f32)];
            values.iter_mut().filter(|value| markers.contains(value)).for_each(|value| *value = f64::NAN);
        }
        let [scale, offset] =
            ["scale_factor", "add_offset"].map(|name| self.listed(name).find_map(description::number));
        if scale.or(offset).is_some() {
            values.iter_mut().for_each(|value| *value = *value * scale.unwrap_or(1.0) + offset.unwrap_or(0.0));
        }
        Ok(values)
    }

    /// The values that stand for NaN.
    fn missing(&self) -> Vec<f64> {
        let fill = match self.array.metadata() {
            ArrayMetadata::V2(metadata) => serde_json::to_value(&metadata.fill_value).ok(),
            ArrayMetadata::V3(_) => None,
        };
        let encoded = |text: &str| Some(f64::from_le_bytes(BASE64_STANDARD.decode(text).ok()?.try_into().ok()?));
        let number = |marker: &Value| description::number(marker).or_else(|| encoded(marker.as_str()?));
        fill.iter().chain(self.listed("_FillValue")).chain(self.listed("missing_value")).filter_map(number).collect()
    }

    /// The values of an attribute, which may be a list of them or a single one.
    fn listed(&self, name: &str) -> impl Iterator<Item = &Value> + use<'_> {
        let values = self.attribute(name).map(|it| it.as_array().map_or(std::slice::from_ref(it), Vec::as_slice));
        values.into_iter().flatten()
    }
}

impl<const N: usize> Field<N> {
    pub fn constant(value: f64) -> Self {
        Self { values: vec![value], strides: [0; N] }
    }

    #[inline]
    pub fn at(&self, index: [usize; N]) -> f64 {
        self.values[index.iter().zip(&self.strides).map(|(index, stride)| index * stride).sum::<usize>()]
    }
}
