//! A Zarr store, of version 2 or 3, under xarray's conventions for dimensions and coordinates.

mod compact;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

pub(crate) use compact::Compact;
use freewheel_model::Result;
use serde_json::{Map, Value};
use zarrs::{
    array::{Array, ArrayMetadata, ArraySubset, FillValueMetadata},
    group::Group,
};

use crate::{
    alignment::Order,
    changes::Adjustment,
    chunks::RecentChunks,
    decoding::{Decoding, Fill},
    element::Element,
    filters,
    folder::Folder,
    formula, invalid, memory, names, numpy_times, projection,
    seal::Seal,
    unpacking::register_codecs,
    variables::{LABELS, axes_of, is_known},
};

/// The limit for one chunk, even if it is a shard of which only a part is read.
const MOST_VALUES: usize = 1 << 30;

/// The limit for the chunks of one variable that are listed at once.
const MOST_CHUNKS: u64 = 1 << 26;

/// The limit for the labels that are looked for, though they are no variables.
const MOST_UNOPENED: usize = 16;

/// Other names for the dimensions, in a store that has no `y` and no `x`.
pub(crate) const ALIASES: [(&str, &str); 6] =
    [("lat", "y"), ("latitude", "y"), ("lon", "x"), ("longitude", "x"), ("Y", "y"), ("X", "x")];

/// Stands for the name of a dimension that has one place, and is passed over.
const SQUEEZED: &str = "\0";

pub(crate) struct Store {
    pub folder: Arc<Folder>,
    variables: BTreeMap<String, Variable>,
    /// Variables that only label the others, such as a map's projection.
    labels: BTreeSet<String>,
    pub attributes: Map<String, Value>,
    /// Those of the labels that cannot be opened, such as the single letter to which GDAL attaches a projection.
    of_unopened_labels: Vec<Map<String, Value>>,
    /// A night's store, and the names that are looked up there instead.
    pub overlay: Option<(Box<Store>, BTreeSet<String>)>,
    /// Whether it is read as up to format 10, in which a projection's unit of height did not count.
    pub ignores_heights: bool,
}

pub(crate) struct Variable {
    pub name: String,
    pub dimensions: Vec<String>,
    pub array: Arc<Array<Folder>>,
    /// Whether it was saved under the name of its one dimension.
    is_coordinate: bool,
    /// Of each dimension.
    orders: Vec<Order>,
    recent: Arc<RecentChunks>,
    /// A job's changes to it.
    adjustments: Vec<Arc<Adjustment>>,
    /// Whether a zero has been read that [may not be missing](Decoding::loses_zeros).
    has_lost_zeros: AtomicBool,
}

/// Some of a variable's values. It is constant along any axis that it does not have.
#[derive(Clone)]
pub(crate) struct Field<const N: usize, T = f64> {
    values: Vec<T>,
    strides: [usize; N],
}

impl Store {
    /// `known` are its variables, if it was opened before. If not, it must prove that it has lost none.
    pub fn open(path: &str, known: Option<BTreeSet<String>>) -> Result<Self> {
        let is_new = known.is_none();
        let store = Self::described(path, known)?;
        if is_new {
            store.folder.check_has_its_variables().map_err(|why| invalid!("cannot read {path}: {why}"))?;
        }
        Ok(store)
    }

    /// With whatever variables it has, for a user who is vouching for those.
    pub fn open_unproven(path: &str) -> Result<Self> {
        Self::described(path, None)
    }

    fn described(path: &str, known: Option<BTreeSet<String>>) -> Result<Self> {
        let unreadable = |why: &dyn std::fmt::Display| invalid!("cannot read {path} as Zarr: {why}");
        if Path::new(path).is_file() && !path.ends_with(".zip") {
            return Err(unreadable(
                &"it is a file; give NetCDF to `freewheel.layered.solve`, or save it with `to_zarr`",
            ));
        }
        let folder = Arc::new(Folder::open(path, known).map_err(|why| unreadable(&why))?);
        if folder.variables.is_empty() {
            return Err(unreadable(&"it has no variables"));
        }
        register_codecs();
        let group = Group::open(folder.clone(), "/").map_err(|why| unreadable(&why))?;
        Seal::check_attributes(&folder.seals, group.attributes()).map_err(|why| unreadable(&why))?;
        let (mut variables, mut labels) = (BTreeMap::new(), BTreeSet::from_iter(listed_labels(group.attributes())));
        let mut unopened = Vec::new();
        let open = |name: &str| {
            let array = match Array::open(folder.clone(), &format!("/{name}")) {
                Ok(array) if numpy_times::are_in(&array) => numpy_times::open(&folder, name).unwrap_or(array),
                Ok(array) => array,
                Err(why) => {
                    names::open(&folder, name).or_else(|| numpy_times::open(&folder, name)).ok_or(why.to_string())?
                }
            };
            filters::check_order(&serde_json::to_value(array.metadata()).unwrap_or_default()).map(|()| array)
        };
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
            let mut dimensions: Vec<String> = named.or_else(of_version_2).unwrap_or_default();
            // A map's projection is known by its own attributes, since arithmetic loses those that point to it.
            if is_projection(&array) {
                labels.insert(name.clone());
            }
            if dimensions.len() != array.shape().len() {
                return Err(unreadable(&format!("{name} does not name its dimensions; write it with xarray")));
            }
            labels.extend(listed_labels(array.attributes()).chain(dimensions.iter().cloned()));
            let is_coordinate = dimensions == [name.as_str()];
            for (alias, axis) in ALIASES.into_iter().filter(|(_, axis)| !folder.variables.contains(*axis)) {
                dimensions.iter_mut().filter(|it| *it == alias).for_each(|it| *it = axis.into());
            }
            let (recent, has_lost_zeros, adjustments) = Default::default();
            let orders = vec![Order::default(); dimensions.len()];
            let variable = Variable {
                name: name.clone(),
                dimensions,
                orders,
                array: array.into(),
                is_coordinate,
                recent,
                has_lost_zeros,
                adjustments,
            };
            formula::check_has_no_chunks(&variable, &folder)?;
            variables.insert(name, variable);
        }
        // To xarray a mask is often a coordinate, but it is no less a part of the model.
        labels.retain(|name| !is_known(name));
        // They are no part of a model's origin, and so are looked for whether or not they are `known`.
        let is_unopened = |name: &&String| variables.values().all(|it| it.name != **name && it.length(name).is_none());
        let attributes_of = |name: &String| {
            let of_version_3 = folder.description(name, "zarr.json").map(|mut it| it["attributes"].take());
            of_version_3.or_else(|| folder.description(name, ".zattrs"))?.as_object().cloned()
        };
        let of_unopened_labels =
            labels.iter().filter(is_unopened).take(MOST_UNOPENED).filter_map(attributes_of).collect();
        labels.extend(LABELS.map(String::from));
        // A label may be of a type that only Python reads.
        match unopened.iter().find(|(name, _)| !labels.contains(name) || name == "time") {
            Some((name, why)) => Err(unreadable(&format!("{name}: {why}"))),
            None => Ok(Self {
                folder,
                variables,
                labels,
                attributes: group.attributes().clone(),
                of_unopened_labels,
                overlay: None,
                ignores_heights: false,
            }),
        }
    }

    pub fn get(&self, name: &str) -> Option<&Variable> {
        if let Some((night, _)) = self.overlay.as_ref().filter(|(_, names)| names.contains(name)) {
            return night.get(name);
        }
        let aliases =
            ALIASES.iter().filter(|(_, axis)| *axis == name).filter_map(|(alias, _)| self.variables.get(*alias));
        // Along a dimension `Y` that has its own coordinate, `lat` is only a label.
        let is_first = |it: &Variable| it.is_coordinate && it.name.eq_ignore_ascii_case(name);
        let aliases = aliases.filter(|it| it.check_axes(&[name]).is_ok());
        self.variables.get(name).or_else(|| aliases.min_by_key(|it| !is_first(it)))
    }

    pub fn require(&self, name: &str) -> Result<&Variable> {
        self.get(name).ok_or_else(|| invalid!("the model needs a variable {name}"))
    }

    /// Of a dimension, unless no variable lies along it.
    pub fn length(&self, dimension: &str) -> Option<u64> {
        let names = self.variables.keys().chain(self.overlay.iter().flat_map(|(_, names)| names));
        names.filter_map(|name| self.get(name)?.length(dimension)).max()
    }

    /// Refuses variables that disagree on the length of a dimension, as xarray does. Nothing says which places they share.
    pub fn check_lengths(&self, matters: impl Fn(&str) -> bool) -> Result<()> {
        let mut first = BTreeMap::new();
        for variable @ Variable { name, .. } in self.variables() {
            for (dimension, length) in variable.lengths().filter(|(it, _)| matters(it)) {
                let coordinate = self.get(dimension).and_then(|it| Some((&it.name, it.length(dimension)?)));
                let (other, wanted) = *first.entry(dimension).or_insert(coordinate.unwrap_or((name, length)));
                if length != wanted {
                    let how = if length < wanted { "shorter" } else { "longer" };
                    return Err(invalid!(
                        "{name} is {how} along {dimension} than the variable {other}: it has {length} places, and that has {wanted}"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Passes over each dimension with one place along which a night's variable may not vary, such as `time` or a raster's `band`.
    pub fn squeeze(&mut self) {
        for Variable { name, dimensions, array, .. } in self.variables.values_mut() {
            let is_spare = |it: &str| it == "time" || !axes_of(name).is_empty() && !axes_of(name).contains(&it);
            let spare = dimensions.iter_mut().zip(array.shape()).filter(|(it, length)| **length == 1 && is_spare(it));
            spare.for_each(|(it, _)| *it = SQUEEZED.into());
        }
    }

    /// Has all that is as long as an axis's coordinate read in this order.
    pub fn reorder(&mut self, axis: &str, order: Order) {
        let length = self.get(axis).and_then(|coordinate| coordinate.length(axis));
        for Variable { dimensions, array, orders, .. } in self.variables.values_mut() {
            let along = (0..orders.len()).filter(|&at| dimensions[at] == axis && Some(array.shape()[at]) == length);
            along.for_each(|at| orders[at] = order.clone());
        }
    }

    /// Has each variable along `period` that may vary in time, and each label along it, read along `time` with these periods.
    pub fn read_by_step(&mut self, periods: &Arc<[u64]>) {
        let may_vary = |it: &&mut Variable| !is_known(&it.name) || axes_of(&it.name).contains(&"time");
        for variable in self.variables.values_mut().filter(|it| it.length("time").is_none()).filter(may_vary) {
            if let Some(at) = variable.dimensions.iter().position(|it| it == "period") {
                (variable.dimensions[at], variable.orders[at]) = ("time".into(), Order::of_places(periods.clone()));
            }
        }
    }

    pub fn under(self, night: Self, names: BTreeSet<String>) -> Self {
        Self { overlay: Some((night.into(), names)), ..self }
    }

    pub fn adjustments_of(&mut self, name: &str) -> Result<&mut Vec<Arc<Adjustment>>> {
        if let Some((night, _)) = self.overlay.as_mut().filter(|(_, names)| names.contains(name)) {
            return night.adjustments_of(name);
        }
        Ok(&mut self.variables.get_mut(name).ok_or_else(|| invalid!("the model has no {name} to change"))?.adjustments)
    }

    /// Gives one of its variables a second name, under which it can be changed by itself.
    pub fn copy(&mut self, from: &str, to: &str) -> Result<()> {
        let Variable { name, dimensions, array, orders, recent, adjustments, .. } = self.require(from)?;
        let (name, dimensions, array, recent) = (name.clone(), dimensions.clone(), array.clone(), recent.clone());
        let copy = Variable {
            name,
            dimensions,
            array,
            recent,
            is_coordinate: false,
            orders: orders.clone(),
            adjustments: adjustments.clone(),
            has_lost_zeros: false.into(),
        };
        self.variables.insert(to.into(), copy);
        Ok(())
    }

    /// The fields that its variables are changed by, each with the name that is read there.
    pub fn fields(&self) -> impl Iterator<Item = &(Store, String)> {
        let all = self.variables().chain(self.overlay.iter().flat_map(|(night, _)| night.variables()));
        all.flat_map(|variable| &variable.adjustments).filter_map(|adjustment| adjustment.field.as_ref())
    }

    pub fn variables(&self) -> impl Iterator<Item = &Variable> {
        self.variables.values()
    }

    /// Its own, and those of each variable.
    pub fn all_attributes(&self) -> impl Iterator<Item = &Map<String, Value>> {
        self.variables()
            .map(|variable| variable.array.attributes())
            .chain(&self.of_unopened_labels)
            .chain([&self.attributes])
    }

    /// The attributes of its map projection. Of several, only those that variables point to count, if any do, and they must agree.
    pub fn projection(&self) -> Option<&Map<String, Value>> {
        let mut all =
            Vec::from_iter(self.variables().filter(|it| self.labels.contains(&it.name) && is_projection(&it.array)));
        let is_pointed_to = |map: &&Variable| self.variables().any(|it| it.text("grid_mapping") == map.name);
        if all.iter().any(is_pointed_to) {
            all.retain(is_pointed_to);
        }
        let first = all.first()?.array.attributes();
        all.iter().all(|other| projection::are_same(first, other.array.attributes())).then_some(first)
    }

    /// To be added to the refusal of a cell, which may lack a value only for this reason.
    pub fn note_of_lost_zeros(&self) -> String {
        let names =
            Vec::from_iter(self.variables().filter(|it| it.has_lost_zeros.load(Relaxed)).map(|it| it.name.as_str()));
        if names.is_empty() {
            return String::new();
        }
        format!(
            ". Zeros in {} were read as missing, since 0 is the fill value in this Zarr store of version 2; if they are \
             numbers, write it with the fill value NaN or None",
            names.join(", ")
        )
    }

    /// The names of the variables that are not coordinates.
    pub fn data(&self) -> impl Iterator<Item = &str> {
        self.variables.keys().filter(|name| !self.labels.contains(*name)).map(String::as_str)
    }
}

pub(crate) fn wide(range: &Range<u32>) -> Range<u64> {
    range.start.into()..range.end.into()
}

fn is_projection(array: &Array<Folder>) -> bool {
    let has = |key| array.attributes().contains_key(key);
    ["grid_mapping_name", "crs_wkt", "spatial_ref"].into_iter().any(has) && array.shape().iter().all(|&it| it <= 1)
}

/// The variables that CF's attributes point to. Some put a word before each, as in `area: cell_area` or `crs: x y`.
fn listed_labels(attributes: &Map<String, Value>) -> impl Iterator<Item = String> {
    let keys =
        ["coordinates", "grid_mapping", "bounds", "climatology", "cell_measures", "formula_terms", "quantization"];
    let lists = keys.into_iter().filter_map(|key| attributes.get(key)?.as_str());
    lists.flat_map(str::split_whitespace).map(|name| name.trim_end_matches(':').into())
}

impl Variable {
    pub fn length(&self, dimension: &str) -> Option<u64> {
        self.lengths().find_map(|(name, length)| (name == dimension).then_some(length))
    }

    fn lengths(&self) -> impl DoubleEndedIterator<Item = (&String, u64)> + ExactSizeIterator {
        let sides = self.dimensions.iter().zip(self.array.shape()).zip(&self.orders);
        sides.map(|((name, &stored), order)| (name, order.length(stored)))
    }

    /// The most places that a chunk has along a dimension.
    pub fn chunk_length(&self, dimension: &str) -> u64 {
        let Some(at) = self.dimensions.iter().position(|name| name == dimension) else { return 1 };
        // A chunk has at least one, so there are as many chunks as places only if none has more.
        let (stored, chunks) = (self.array.shape()[at], self.array.chunk_grid_shape()[at]);
        let first = self.array.chunk_shape(&vec![0; self.dimensions.len()]).map_or(1, |shape| shape[at].get());
        first.max(stored.div_ceil(chunks.max(1)))
    }

    pub fn adjustments(&self) -> &[Arc<Adjustment>] {
        &self.adjustments
    }

    pub fn is_scalar(&self) -> bool {
        self.check_axes(&[]).is_ok()
    }

    pub fn is_reordered(&self) -> bool {
        self.orders.iter().any(Order::is_other)
    }

    pub fn order(&self, axis: &str) -> Order {
        self.dimensions.iter().position(|name| name == axis).map(|at| self.orders[at].clone()).unwrap_or_default()
    }

    pub fn holds_numbers(&self) -> bool {
        Element::of_zarr(self.array.data_type()).is_some()
    }

    pub fn holds_integers(&self) -> bool {
        self.decoding().is_ok_and(|decoding| !decoding.element.is_float())
    }

    pub fn attribute(&self, name: &str) -> Option<&Value> {
        self.array.attributes().get(name)
    }

    /// Empty if it has no such attribute. Some writers put a text in a list.
    pub fn text(&self, attribute: &str) -> &str {
        self.attribute(attribute).and_then(|it| it.get(0).unwrap_or(it).as_str()).unwrap_or_default()
    }

    pub fn check_axes(&self, axes: &[&str]) -> Result<()> {
        let Some(other) = self.dimensions.iter().find(|name| *name != SQUEEZED && !axes.contains(&name.as_str()))
        else {
            return Ok(());
        };
        Err(invalid!("{} may vary along {}, but not along {other}", self.name, axes.join(", ")))
    }

    /// Reads only the chunks that these ranges meet.
    pub fn read<const N: usize>(&self, axes: [(&str, Range<u64>); N]) -> Result<Field<N>> {
        Adjustment::make_all(&self.adjustments, &self.name, self.read_unchanged(&axes)?, &axes)
    }

    /// The same, without a job's changes.
    pub fn read_unchanged<const N: usize>(&self, axes: &[(&str, Range<u64>); N]) -> Result<Field<N>> {
        let (window, strides) = self.locate(axes)?;
        let mut field = Field { values: self.numbers(&window)?, strides };
        for (axis, (name, range)) in axes.iter().enumerate() {
            let order = self.order(name);
            if order.is_other() && range.end - range.start > 1 && !field.values.is_empty() {
                let Range { start, end } = order.hull(range.clone());
                let places = Vec::from_iter(range.clone().map(|at| (order.place(at) - start) as usize));
                field = field.pick(axis, (end - start) as usize, &places);
            }
        }
        Ok(field)
    }

    /// The part of its array that holds these ranges, and the stride there along each.
    fn locate<const N: usize>(&self, axes: &[(&str, Range<u64>); N]) -> Result<(ArraySubset, [usize; N])> {
        self.check_axes(&axes.each_ref().map(|(name, _)| *name))?;
        let (mut ranges, mut strides, mut stride) = (Vec::new(), [0; N], 1_usize);
        for ((dimension, length), order) in self.lengths().zip(&self.orders).rev() {
            let axis = axes.iter().position(|(name, _)| name == dimension);
            let range = axis.map_or(0..1, |axis| axes[axis].1.clone());
            if range.end > length {
                return Err(invalid!("{} is shorter along {dimension} than the model", self.name));
            }
            let range = order.hull(range);
            axis.into_iter().for_each(|axis| strides[axis] = stride);
            stride = stride.saturating_mul((range.end - range.start) as usize);
            ranges.insert(0, range);
        }
        memory::check_one(format_args!("reading {}", self.name), (stride as u64).saturating_mul(8))?;
        if self.chunk_values() > MOST_VALUES {
            return Err(invalid!("{} has too many values to read at once; use smaller chunks", self.name));
        }
        Ok((ArraySubset::new_with_ranges(&ranges), strides))
    }

    /// All of a variable that varies along one dimension at most.
    pub fn list(&self, dimension: &str, length: u64) -> Result<Vec<f64>> {
        let field = self.read([(dimension, 0..length)])?;
        Ok((0..length as usize).map(|at| field.at([at])).collect())
    }

    /// The files of the chunks that these ranges meet, all along any other axis, by their paths within its folder.
    pub fn chunks(&self, axes: &[(&str, Range<u64>)]) -> Result<impl Iterator<Item = String> + use<'_>> {
        let within = |(dimension, length): (&String, u64)| match axes.iter().find(|(name, _)| name == dimension) {
            Some((_, range)) => self.order(dimension).hull(range.start.min(length)..range.end.min(length)),
            None => self.order(dimension).hull(0..length),
        };
        let ranges = Vec::from_iter(self.lengths().map(within));
        let chunks = self.array.chunks_in_array_subset(&ArraySubset::new_with_ranges(&ranges)).ok().flatten();
        let are_few =
            |chunks: &ArraySubset| chunks.shape().iter().fold(1, |n, &side| side.saturating_mul(n)) <= MOST_CHUNKS;
        let chunks =
            chunks.filter(are_few).ok_or_else(|| invalid!("{} has too many chunks; use larger ones", self.name))?;
        let file = |indices: &[u64]| self.array.chunk_key(indices).as_str()[self.name.len() + 1..].to_owned();
        Ok(chunks.indices().into_iter().map(move |indices| file(&indices)))
    }

    /// Those of its chunks that are not among these files. A variable that is given by a formula has none.
    pub fn absent_from<'a>(&'a self, held: &'a BTreeSet<String>) -> Result<impl Iterator<Item = String> + 'a> {
        let has_chunks = self.attribute(formula::ATTRIBUTE).is_none() && !self.array.shape().contains(&0);
        let chunks = has_chunks.then(|| self.chunks(&[])).transpose()?;
        Ok(chunks.into_iter().flatten().filter(|file| !held.contains(file)))
    }

    /// What an absent chunk of a sealed store is read as, if it holds numbers.
    pub fn fill(&self) -> Option<f64> {
        let decoding = self.decoding().ok()?;
        let mut values = [decoding.element.number(self.array.fill_value().as_ne_bytes())];
        decoding.apply(&mut values).ok().map(|()| values[0])
    }

    pub fn chunk_values(&self) -> usize {
        let shape = self.array.chunk_shape(&vec![0; self.dimensions.len()]).unwrap_or_default();
        shape.iter().fold(1, |values, side| values.saturating_mul(side.get() as usize))
    }

    fn numbers(&self, window: &ArraySubset) -> Result<Vec<f64>> {
        if let Some(formula) = self.attribute(formula::ATTRIBUTE).and_then(Value::as_str) {
            return formula::values(self, formula, window);
        }
        let mut values = vec![0.0; window.num_elements_usize()];
        self.decode(window, |at, run| values[at..][..run.len()].copy_from_slice(run)).map(|()| values)
    }

    /// Hands over what a window's numbers stand for, in runs that stay in the cache, each with its place in the window.
    fn decode(&self, window: &ArraySubset, mut put: impl FnMut(usize, &[f64])) -> Result<()> {
        const RUN: usize = 1024;
        let (decoding, mut room, mut flaw) = (self.decoding()?, [0.0; RUN], None);
        let size = decoding.element.size();
        let take = &mut |first: usize, bytes: &[u8]| {
            for (at, bytes) in (first..).step_by(RUN).zip(bytes.chunks(RUN * size)) {
                let run = &mut room[..bytes.len() / size];
                decoding.element.read(bytes, run);
                if decoding.loses_zeros && run.contains(&0.0) {
                    self.has_lost_zeros.store(true, Relaxed);
                }
                if flaw.is_none() {
                    flaw = decoding.apply(run).err();
                }
                put(at, run);
            }
        };
        self.recent.read(&self.array, window, take).map_err(|why| invalid!("cannot read {}: {why}", self.name))?;
        flaw.map_or(Ok(()), Err)
    }

    fn decoding(&self) -> Result<Decoding> {
        let element = Element::of_zarr(self.array.data_type());
        let element = element.ok_or_else(|| invalid!("{} must hold plain numbers", self.name))?;
        let fill = element.number(self.array.fill_value().as_ne_bytes());
        // Zarr's version 2 has the fill value 0 by default, and neither a coordinate nor a date can be missing.
        let is_complete = ALIASES.iter().any(|(alias, _)| *alias == self.name) || crate::units::is_dated(self);
        let fill = match self.array.metadata() {
            ArrayMetadata::V2(_) if is_complete && fill == 0.0 => Fill::OfVersion2(None),
            ArrayMetadata::V2(it) => {
                let is_number = !matches!(it.fill_value, FillValueMetadata::Null | FillValueMetadata::Bool(_));
                Fill::OfVersion2(is_number.then_some(fill))
            }
            ArrayMetadata::V3(_) => Fill::OfVersion3(fill),
        };
        Decoding::of(&self.name, element, fill, self.array.attributes())
    }
}

impl<const N: usize> Field<N> {
    pub fn new(values: Vec<f64>, strides: [usize; N]) -> Self {
        Self { values, strides }
    }

    pub fn constant(value: f64) -> Self {
        Self { values: vec![value], strides: [0; N] }
    }

    /// Only these places along an axis, which has so many.
    fn pick(self, axis: usize, length: usize, places: &[usize]) -> Self {
        let run = self.strides[axis];
        let mut values = Vec::with_capacity(self.values.len() / length * places.len());
        for slab in self.values.chunks(run * length) {
            places.iter().for_each(|place| values.extend_from_slice(&slab[place * run..][..run]));
        }
        Self { values, strides: self.strides.map(|it| if it > run { it / length * places.len() } else { it }) }
    }

    /// Joins each value in a part of a shape with another field's there. It first comes to vary along each axis where it then must.
    pub fn combine(
        &mut self,
        other: &Self,
        part: [Range<usize>; N],
        shape: [usize; N],
        join: impl Fn(f64, f64) -> f64,
    ) {
        let must_vary = |axis: usize| part[axis].len() < shape[axis] || other.strides[axis] > 0 && shape[axis] > 1;
        if (0..N).any(|axis| self.strides[axis] == 0 && must_vary(axis)) {
            let (mut axes, mut strides, mut length) = (Vec::from_iter(0..N), [0; N], 1);
            axes.retain(|&axis| self.strides[axis] > 0 || must_vary(axis));
            axes.sort_by_key(|&axis| [&*self, other].map(|it| it.strides[axis].wrapping_sub(1)));
            axes.into_iter().for_each(|axis| (strides[axis], length) = (length, length * shape[axis]));
            let narrow = std::mem::replace(self, Self { values: vec![0.0; length], strides });
            self.join(&narrow, shape.map(|length| 0..length), |_, value| value);
        }
        self.join(other, part, join);
    }

    fn join(&mut self, other: &Self, part: [Range<usize>; N], join: impl Fn(f64, f64) -> f64) {
        let mut axes = Vec::from_iter((0..N).filter(|&axis| self.strides[axis] > 0 && part[axis].len() > 1));
        axes.sort_by_key(|&axis| std::cmp::Reverse(self.strides[axis]));
        let steps = |axis: usize| [self.strides[axis], other.strides[axis]];
        let (length, [step, other_step]) = axes.pop().map_or((1, [1, 0]), |axis| (part[axis].len(), steps(axis)));
        let moved = |start: [usize; 2], axis, by: usize| [0, 1].map(|it| start[it] + by * steps(axis)[it]);
        let mut starts = vec![(0..N).fold([0; 2], |start, axis| moved(start, axis, part[axis].start))];
        for axis in axes {
            let along = |start| (0..part[axis].len()).map(move |by| moved(start, axis, by));
            starts = starts.into_iter().flat_map(along).collect();
        }
        for [own, theirs] in starts {
            let (own, theirs) = (&mut self.values[own..], &other.values[theirs..]);
            if [step, other_step] == [1, 0] {
                own[..length].iter_mut().for_each(|value| *value = join(*value, theirs[0]));
            } else {
                (0..length).for_each(|at| own[at * step] = join(own[at * step], theirs[at * other_step]));
            }
        }
    }

    /// Whether a place along an axis, which has so many, has the very bits of the place before.
    pub fn repeats_along(&self, axis: usize, length: usize, place: usize) -> bool {
        let run = self.strides[axis];
        let repeats = |slab: &[f64]| {
            let pairs = slab[(place - 1) * run..].iter().zip(&slab[place * run..][..run]);
            pairs.fold(true, |all, (one, other)| all & (one.to_bits() == other.to_bits()))
        };
        run == 0 || self.values.chunks(run * length).all(repeats)
    }

    pub fn is_same(&self, other: &Self, shape: [usize; N]) -> bool {
        let mut is_same = true;
        for (one, other) in [(self, other), (other, self)] {
            one.for_each_given(shape, |index, value| is_same &= other.at(index) == value);
        }
        is_same
    }
}

impl<const N: usize, T: Copy + Into<f64>> Field<N, T> {
    /// Visits each index within a shape whose value is not NaN.
    pub fn for_each_given(&self, shape: [usize; N], mut visit: impl FnMut([usize; N], f64)) {
        // Values that are consecutive are looked at together, and mostly passed over.
        let along = (0..N).find(|&axis| self.strides[axis] == 1 && shape[axis] > 1);
        let mut others = Vec::from_iter((0..N).filter(|&axis| Some(axis) != along));
        others.sort_by_key(|&axis| self.strides[axis]);
        let (length, mut index) = (along.map_or(1, |axis| shape[axis]), [0; N]);
        for _ in 0..shape.iter().product::<usize>() / length {
            let first = index.iter().zip(&self.strides).map(|(index, stride)| index * stride).sum::<usize>();
            let run = &self.values[first..first + length];
            for (first, some) in (0..).step_by(32).zip(run.chunks(32)) {
                let mut given = (0..).zip(some).fold(0, |bits, (at, &it)| bits | u32::from(!it.into().is_nan()) << at);
                while given != 0 {
                    let at = first + given.trailing_zeros() as usize;
                    visit(
                        std::array::from_fn(|axis| if Some(axis) == along { at } else { index[axis] }),
                        run[at].into(),
                    );
                    given &= given - 1;
                }
            }
            for &axis in &others {
                index[axis] += 1;
                if index[axis] < shape[axis] {
                    break;
                }
                index[axis] = 0;
            }
        }
    }

    #[inline(always)]
    pub fn at(&self, index: [usize; N]) -> f64 {
        self.values[index.iter().zip(&self.strides).map(|(index, stride)| index * stride).sum::<usize>()].into()
    }
}
