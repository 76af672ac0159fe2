//! Where and when a result lies, as the coordinates and attributes that xarray and CF's conventions expect.

use freewheel_model::{Grid, Legend, Origin, Result, StatedUnits, Tile};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::{Timetable, Variable, WellFlows};
use crate::{
    Aquifer,
    axis::between,
    boundaries::KINDS,
    globe::ellipsoid,
    invalid,
    projection::{Axes, Projection, are_same, in_unit},
    units,
};

/// By rioxarray's name.
const PROJECTION: &str = "spatial_ref";
/// Of a grid in degrees that names no other.
const WGS_84: &str = concat!(
    r#"GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],PRIMEM["Greenwich",0],"#,
    r#"UNIT["degree",0.0174532925199433],AXIS["Latitude",NORTH],AXIS["Longitude",EAST],AUTHORITY["EPSG","4326"]]"#
);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Frame {
    pub layers: Vec<f64>,
    /// Along y and along x.
    pub centres: [Vec<f64>; 2],
    /// Likewise. A grid that did not come from Zarr has none.
    pub(super) widths: Option<[Vec<f64>; 2]>,
    pub(super) projection: Option<Map<String, Value>>,
    pub is_geographic: bool,
    pub(super) units: StatedUnits,
    /// What the store says now. It counts only as far as the legend vouches for it.
    stored_times: Timetable,
    /// The times that the results were solved for, if those are on record.
    pub own_times: Option<Timetable>,
    pub legend: Legend,
}

/// The times that an output holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum When {
    #[default]
    Steady,
    /// One of the model's steps, with no dimension for it.
    Step(u32),
    Along(Vec<f64>),
}

/// A small array that goes with the variables: a coordinate, the projection, or the table of wells.
pub(crate) struct Label {
    pub name: &'static str,
    pub dimensions: Vec<(&'static str, usize)>,
    pub values: Values,
    pub attributes: Map<String, Value>,
}

pub(crate) enum Values {
    Numbers(Vec<f64>),
    Integers(Vec<i64>),
    Texts(Vec<String>),
}

impl When {
    pub fn states(&self) -> usize {
        if let Self::Along(times) = self { times.len() } else { 1 }
    }

    pub(crate) fn dimension(&self) -> Option<(&'static str, usize)> {
        matches!(self, Self::Along(_)).then(|| ("time", self.states()))
    }
}

impl Aquifer {
    /// The attributes of the projection that its results get.
    pub fn projection(&self) -> Option<Map<String, Value>> {
        let mut projection = self.store.projection().cloned().or_else(|| self.projection_by_attributes())?;
        // A transform would misplace a window, or a map that was cut after it was read.
        projection.retain(|key, _| !key.starts_with('_') && key != "GeoTransform");
        let rescaled = units::length_of_axes(&self.store).and_then(|size| in_unit(&projection, size));
        Some(rescaled.map_or(projection, |wkt| attributes(json!({ "crs_wkt": wkt }))))
    }

    /// Attributes outlive a conversion by hand, so they count only if they agree, and suit the axes.
    fn projection_by_attributes(&self) -> Option<Map<String, Value>> {
        let name = self.is_geographic().then_some(("grid_mapping_name", "latitude_longitude".to_owned()));
        let with = |wkt| {
            Map::from_iter(name.clone().into_iter().chain([("crs_wkt", wkt)]).map(|(key, it)| (key.into(), it.into())))
        };
        let suited =
            Projection::all(&self.store).filter(|it| (it.system.axes == Axes::Degrees) == self.is_geographic());
        let mut stated = suited.filter_map(|it| it.system.wkt).map(with);
        stated.next().filter(|first| stated.all(|other| are_same(first, &other))).or_else(|| {
            let on_no_datum = |[axis, flattening]: [f64; 2]| {
                let inverse = if flattening > 0.0 { flattening.recip() } else { 0.0 };
                let datum = format!(r#"DATUM["unknown",SPHEROID["unknown",{axis},{inverse}]]"#);
                format!(r#"GEOGCS["unknown",{datum},PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433]]"#)
            };
            self.is_geographic().then(|| with(ellipsoid(&self.store).ok().flatten().map_or(WGS_84.into(), on_no_datum)))
        })
    }
}

impl Frame {
    /// A grid that did not come from Zarr has its cells counted from 0.
    pub fn read(origin: Option<&Origin>, grid: Grid, legend: Legend) -> Result<Self> {
        let Some(origin) = origin else {
            let counted = |length: u32| (0..length).map(f64::from).collect();
            return Ok(Self {
                layers: counted(grid.layers),
                centres: [grid.rows, grid.columns].map(counted),
                ..Self::default()
            });
        };
        let aquifer = Aquifer::reopen_grid(origin)?;
        let (is_geographic, stored_times) = (aquifer.is_geographic(), aquifer.timetable());
        let projection = aquifer.projection();
        let units = aquifer.store.units();
        let Aquifer { y, x, layers, .. } = aquifer;
        let (centres, widths) = ([y.centres, x.centres], Some([y.widths, x.widths]));
        Ok(Self { layers, centres, widths, projection, is_geographic, units, stored_times, own_times: None, legend })
    }

    pub fn grid(&self) -> Grid {
        let [rows, columns] = self.centres.each_ref().map(|centres| centres.len() as u32);
        Grid { rows, columns, layers: self.layers.len() as u32 }
    }

    /// The cells whose centres lie between these ends, along y and along x.
    pub fn window(&self, ends: [Option<[f64; 2]>; 2]) -> Result<Tile> {
        let [rows, columns] =
            [0, 1].map(|axis| between(&self.centres[axis], ends[axis].unwrap_or([f64::MIN, f64::MAX])));
        Some(Tile { rows, columns })
            .filter(|it| it.area() > 0)
            .ok_or_else(|| invalid!("no cell has its centre in that window"))
    }

    pub(super) fn within(self, window: &Tile) -> Self {
        let cut = |[y, x]: [Vec<f64>; 2]| {
            [(y, &window.rows), (x, &window.columns)].map(|(all, it)| all[it.start as usize..it.end as usize].to_vec())
        };
        Self { centres: cut(self.centres), widths: self.widths.map(cut), ..self }
    }

    /// The time of each state. A steady one has none, nor has a step whose time is not known.
    pub(super) fn times_of(&self, when: &When) -> Vec<f64> {
        match when {
            When::Steady => Vec::new(),
            When::Step(step) => self.timetable().of_step(*step).unwrap_or_default().ends,
            When::Along(times) => times.clone(),
        }
    }

    /// Of the steps whose times are known.
    pub(super) fn timetable(&self) -> Timetable {
        self.own_times.clone().or_else(|| self.stored_times.vouched_for(self.legend.times?)).unwrap_or_default()
    }

    /// Its projection as well-known text, or as `EPSG:28992`.
    pub(super) fn crs(&self) -> Option<&str> {
        let projection = self.projection.as_ref()?;
        ["crs_wkt", "spatial_ref", "epsg_code", "EPSG_code"].into_iter().find_map(|key| projection.get(key)?.as_str())
    }

    /// Whether y must be turned round to run from north to south, and x to run from west to east.
    pub(super) fn flips(&self) -> [bool; 2] {
        let [y, x] = &self.centres;
        [y.first() < y.last(), x.first() > x.last()]
    }

    pub(super) fn widths(&self, axis: usize) -> Vec<f64> {
        self.widths.as_ref().map_or_else(|| vec![1.0; self.centres[axis].len()], |widths| widths[axis].clone())
    }

    /// The least y or x of any cell's edge.
    pub(super) fn lower_edge(&self, axis: usize) -> f64 {
        let edges = self.centres[axis].iter().zip(self.widths(axis)).map(|(centre, width)| centre - width / 2.0);
        edges.fold(f64::INFINITY, f64::min)
    }

    /// The dimension of a variable's systems and their names, if it has one.
    pub(crate) fn systems(&self, variable: Variable) -> Option<(&'static str, &[String])> {
        let kind = KINDS.iter().find(|kind| Some(kind.exchange) == variable.systems())?;
        Some((kind.dimension, self.legend.systems(kind.exchange))).filter(|(_, names)| !names.is_empty())
    }

    pub(crate) fn dimensions(&self, variable: Variable, when: &When) -> Vec<(&'static str, usize)> {
        let systems = self.systems(variable).map(|(dimension, names)| (dimension, names.len()));
        let layers = variable.has_layers().then_some(("layer", self.layers.len()));
        let plan = [("y", self.centres[0].len()), ("x", self.centres[1].len())];
        [when.dimension(), systems, layers].into_iter().flatten().chain(plan).collect()
    }

    pub(crate) fn attributes(&self, variable: Variable) -> Map<String, Value> {
        let mut all = attributes(json!({ "long_name": variable.long_name() }));
        all.extend(self.projection.as_ref().map(|_| ("grid_mapping".into(), PROJECTION.into())));
        let unit = self.units.length.as_ref().map(|it| it.size).filter(|_| variable == Variable::Head);
        all.extend(unit.map(|size| (units::OF_RESULTS.into(), size.into())));
        all
    }

    /// All that label these variables, and these wells.
    pub(crate) fn labels(&self, variables: &[Variable], when: &When, wells: &WellFlows) -> Vec<Label> {
        let is_whole = self.layers.iter().all(|&layer| f64::from(layer as i32) == layer);
        let layers = match is_whole {
            true => Values::Integers(self.layers.iter().map(|&layer| layer as i64).collect()),
            false => Values::Numbers(self.layers.clone()),
        };
        let mut labels = vec![Label::new("layer", Some("layer"), layers, Map::new())];
        for (axis, [name, width]) in [["y", "dy"], ["x", "dx"]].into_iter().enumerate() {
            labels.push(Label::new(name, Some(name), Values::Numbers(self.centres[axis].clone()), self.of_axis(axis)));
            let widths = self.widths.as_ref().map(|widths| Values::Numbers(widths[axis].clone()));
            labels.extend(widths.map(|widths| Label::new(width, Some(name), widths, Map::new())));
        }
        if let Some(times) = Some(self.times_of(when)).filter(|times| !times.is_empty()) {
            let dimension = when.dimension().map(|(name, _)| name);
            labels.push(Label::new(
                "time",
                dimension,
                Values::Numbers(times),
                attributes(json!(self.timetable().dates)),
            ));
        }
        if let Some(mut projection) = self.projection.clone() {
            projection.extend(self.transform_of_a_line().map(|it| ("GeoTransform".into(), it.into())));
            labels.push(Label::new(PROJECTION, None, Values::Integers(vec![0]), projection));
        }
        for (name, names) in variables.iter().filter_map(|&variable| self.systems(variable)) {
            if labels.iter().all(|label| label.name != name) {
                labels.push(Label::new(name, Some(name), Values::Texts(names.into()), Map::new()));
            }
        }
        if !wells.rates.is_empty() {
            let names = Vec::from_iter(
                wells.rates.keys().map(|well| wells.names.get(well).cloned().unwrap_or_else(|| well.to_string())),
            );
            labels.push(Label::new("well", Some("well"), Values::Texts(names), Map::new()));
        }
        labels
    }

    /// GDAL reads a line's transform only beside well-known text, though that may be empty. Other readers fail on an empty
    /// one, but only GDAL finds it under a name in capitals.
    pub(super) fn for_netcdf(&self) -> Self {
        let mut frame = self.clone();
        if self.widths.is_some() && self.transform_of_a_line().is_some() {
            let projection = frame.projection.get_or_insert_default();
            if !projection.contains_key("crs_wkt") && !projection.contains_key("spatial_ref") {
                projection.insert("SPATIAL_REF".into(), "".into());
            }
        }
        frame
    }

    /// GDAL cannot place a single row or column by its centres. It then takes the cells in the order in which they are stored.
    fn transform_of_a_line(&self) -> Option<String> {
        let along = |axis: usize| {
            let (centres, widths) = (&self.centres[axis], self.widths(axis));
            let falls = centres.get(1).map_or(axis == 0, |&second| second < centres[0]);
            let step = if falls { -widths[0] } else { widths[0] };
            self.is_even(axis).then(|| (centres[0] - step / 2.0, step))
        };
        self.centres.iter().find(|it| it.len() == 1)?;
        let ((y, dy), (x, dx)) = (along(0)?, along(1)?);
        Some(format!("{x} {dx} 0 {y} 0 {dy}"))
    }

    pub(super) fn is_even(&self, axis: usize) -> bool {
        let widths = self.widths(axis);
        widths.iter().all(|width| (width - widths[0]).abs() <= 1e-6 * width)
    }

    /// GDAL finds a map's axes by these.
    fn of_axis(&self, axis: usize) -> Map<String, Value> {
        let letter = ["Y", "X"][axis];
        let [name, units] = [["latitude", "degrees_north"], ["longitude", "degrees_east"]][axis];
        let projected = format!("projection_{}_coordinate", letter.to_lowercase());
        attributes(match self.widths {
            _ if self.is_geographic => json!({ "axis": letter, "standard_name": name, "units": units }),
            Some(_) => json!({ "axis": letter, "standard_name": projected }),
            None => Value::Null,
        })
    }
}

impl Label {
    pub const BY_WELL: &str = "flow_by_well";

    /// Whether a store of results may have one by this name.
    pub fn is_named(name: &str) -> bool {
        ["layer", "y", "dy", "x", "dx", "time", "well", PROJECTION, Self::BY_WELL].contains(&name)
            || crate::boundaries::KINDS.iter().any(|kind| kind.dimension == name)
    }

    fn new(
        name: &'static str,
        dimension: Option<&'static str>,
        values: Values,
        mut attributes: Map<String, Value>,
    ) -> Self {
        if dimension != Some(name) {
            // This makes xarray take it for a coordinate, and not for data.
            attributes.insert("coordinates".into(), name.into());
        }
        let dimensions = dimension.map(|dimension| (dimension, values.len())).into_iter().collect();
        Self { name, dimensions, values: values.into_given(), attributes }
    }

    /// Each well's place in the model's table, if some before it are left out.
    pub fn places_of(wells: &WellFlows) -> Option<Self> {
        let places = Vec::from_iter(wells.rates.keys().map(|&well| well as i64));
        let has_gaps = places.last().is_some_and(|&last| last >= places.len() as i64);
        has_gaps.then(|| Self::new("well_number", Some("well"), Values::Integers(places), Map::new()))
    }

    /// What each of some wells gives in each state in turn.
    pub fn by_well(when: &When, wells: &WellFlows, rates: Vec<f64>) -> Self {
        Self {
            name: Self::BY_WELL,
            dimensions: when.dimension().into_iter().chain([("well", wells.rates.len())]).collect(),
            values: Values::Numbers(rates),
            attributes: attributes(json!({ "long_name": "inflow from each well" })),
        }
    }
}

impl Values {
    fn len(&self) -> usize {
        match self {
            Self::Numbers(values) => values.len(),
            Self::Integers(values) => values.len(),
            Self::Texts(values) => values.len(),
        }
    }

    /// Systems and wells may have had numbers for names.
    fn into_given(self) -> Self {
        let Self::Texts(names) = &self else { return self };
        let number = |name: &String| name.parse::<i32>().ok().filter(|it| it.to_string() == *name).map(i64::from);
        names.iter().map(number).collect::<Option<_>>().map_or(self, Self::Integers)
    }
}

fn attributes(object: Value) -> Map<String, Value> {
    if let Value::Object(map) = object { map } else { Map::new() }
}
