//! What may change with time: the boundary packages and barriers, as MODFLOW holds them for one time step.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use freewheel_model::groundwater;

use super::{Ground, Model, Refusals};
use crate::{Error, Result};

/// What a package is, and how a layered model says it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    FixedHead,
    Well,
    GeneralHead(System),
    Drain(System),
    River(System),
    Recharge,
    Evapotranspiration,
    BarrierX,
    BarrierY,
}

/// A package's place in the list of them, and how many of its boundaries at other levels come before this one in a cell.
pub(super) type System = (usize, usize);

impl Kind {
    /// The store's dimension for it, and which it is along that.
    pub fn system(self) -> Option<(&'static str, System)> {
        match self {
            Self::GeneralHead(system) => Some(("general_head_system", system)),
            Self::Drain(system) => Some(("drain_system", system)),
            Self::River(system) => Some(("river_system", system)),
            _ => None,
        }
    }

    /// Where a package's boundary goes if its cell has one of this system already.
    fn next_system(mut self) -> Option<Self> {
        let (Self::GeneralHead((_, repeat)) | Self::Drain((_, repeat)) | Self::River((_, repeat))) = &mut self else {
            return None;
        };
        *repeat += 1;
        Some(self)
    }

    /// The variables of the store, and the arrays of MODFLOW's package that they come from.
    pub fn variables(self) -> &'static [(&'static str, &'static str)] {
        match self {
            Self::FixedHead => &[("fixed_head", "HEAD")],
            Self::Well => &[("well_rate", "Q")],
            Self::GeneralHead(_) => &[("general_head", "BHEAD"), ("general_head_conductance", "COND")],
            Self::Drain(_) => &[("drain_elevation", "ELEV"), ("drain_conductance", "COND")],
            Self::River(_) => &[("river_stage", "STAGE"), ("river_conductance", "COND"), ("river_bottom", "RBOT")],
            Self::Recharge => &[("recharge", "RECHARGE")],
            Self::Evapotranspiration => &[
                ("evapotranspiration_surface", "SURFACE"),
                ("evapotranspiration_rate", "RATE"),
                ("evapotranspiration_depth", "DEPTH"),
            ],
            Self::BarrierX => &[("barrier_x", "HYDCHR")],
            Self::BarrierY => &[("barrier_y", "HYDCHR")],
        }
    }

    /// Whether the store has it for each column of cells, and gives it to the highest active one.
    pub fn is_areal(self) -> bool {
        matches!(self, Self::Recharge | Self::Evapotranspiration)
    }

    /// Whether it could never hold a level.
    pub fn is_passive(self) -> bool {
        matches!(self, Self::Well | Self::Recharge | Self::BarrierX | Self::BarrierY)
    }

    /// What a cell gains from it at this head.
    fn gain(self, [first, second, third]: [f64; 3], head: f64, area: f64) -> f64 {
        match self {
            Self::Well => first,
            Self::Recharge => first * area,
            Self::GeneralHead(_) => second * (first - head),
            Self::Drain(_) => second * (first - head).min(0.0),
            Self::River(_) => second * (first - head.max(third)),
            Self::Evapotranspiration if head >= first => -second * area,
            Self::Evapotranspiration => -second * area * (1.0 - (first - head) / third).max(0.0),
            Self::FixedHead | Self::BarrierX | Self::BarrierY => 0.0,
        }
    }

    /// Whether the store could be solved with these values. The error says what they must be.
    fn check(self, [first, second, third]: [f64; 3]) -> std::result::Result<(), &'static str> {
        use groundwater::Stress::*;
        match self {
            Self::Well | Self::Recharge => Well { rate: first }.check(),
            Self::GeneralHead(_) | Self::Drain(_) => GeneralHead { head: first, conductance: second }.check(),
            Self::River(_) => River { stage: first, conductance: second, bottom: third }.check(),
            Self::Evapotranspiration => Evapotranspiration { surface: first, rate: second, depth: third }.check(),
            Self::FixedHead | Self::BarrierX | Self::BarrierY => Ok(()),
        }
    }

    /// Which of its values says how much of it there is. AUXMULTNAME multiplies that one, and two in one cell add it.
    fn amount(self) -> usize {
        usize::from(self.variables().len() > 1)
    }
}

/// A node and its values.
type Stress = (usize, [f64; 3]);

pub(super) struct Package {
    pub name: String,
    kind: Kind,
}

/// The boundary packages, each known by a variable that only its kind has. Fixed heads are read from the model instead.
pub(super) fn packages(model: Model, refusals: &mut Refusals) -> Vec<Package> {
    let names =
        model.variables.owners_of("/NODELIST").filter_map(|path| path.strip_prefix(model.name)?.strip_prefix('/'));
    let mut packages = Vec::new();
    for name in names {
        let system = (packages.len(), 0);
        let (has, integer) = (|it| model.has(&format!("{name}/{it}")), |it| model.integer(&format!("{name}/{it}")));
        // The older versions keep all values in the columns of one array, and then only their number tells.
        let columns = if has("CONDINPUT") && has("AUXVAR_IDM") { 0 } else { integer("NCOLBND") };
        let kind = match () {
            _ if has("IBUDGETOUT") => None,
            _ if has("IFLOWRED") => Some(Kind::Well),
            _ if has("IAUXDDRNCOL") => Some(Kind::Drain(system)),
            _ if has("RECHARGE") || has("INIRCH") => Some(Kind::Recharge),
            _ if has("NSEG") => Some(Kind::Evapotranspiration),
            _ if has("RBOT") || columns == 3 => Some(Kind::River(system)),
            _ if has("BHEAD") || columns == 2 => Some(Kind::GeneralHead(system)),
            _ if has("RATECHDIN") || columns == 1 => Some(Kind::FixedHead),
            _ => None,
        };
        let options = [
            (kind.is_none(), "the package"),
            (kind.is_some() && integer("IFLOWRED") != 0, "AUTO_FLOW_REDUCE in"),
            (kind.is_some() && integer("IAUXDDRNCOL") != 0, "AUXDEPTHNAME in"),
            (kind.is_some() && integer("NSEG") > 1, "segments in"),
            (kind.is_some() && has("PETM0"), "SURF_RATE_SPECIFIED in"),
        ];
        options.iter().filter(|(is_given, _)| *is_given).for_each(|(_, what)| refusals.add(format!("{what} {name}")));
        packages.extend(kind.filter(|&kind| kind != Kind::FixedHead).map(|kind| Package { name: name.into(), kind }));
    }
    packages
}

/// For each kind, the values at each node that has it.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Stresses(pub BTreeMap<Kind, BTreeMap<usize, [f64; 3]>>);

impl Stresses {
    /// Those of dry cells are lost, unless it `keeps_dry_cells`.
    pub fn read(
        model: Model,
        ground: &Ground,
        packages: &[Package],
        keeps_dry_cells: bool,
        refusals: &mut Refusals,
    ) -> Result<Self> {
        let mut stresses = Self::default();
        let (status, heads) = (model.array::<i32>("IBOUND")?, model.array::<f64>("X")?);
        for node in (0..status.len()).filter(|&node| status[node] < 0) {
            stresses.add(Kind::FixedHead, node, [heads[node], 0.0, 0.0]);
        }
        for package @ Package { name, kind } in packages {
            // A cell with a fixed head takes no notice of any other stress.
            let acts = |&(node, _): &Stress| status[node] > 0 || status[node] == 0 && keeps_dry_cells;
            for (node, values) in package.entries(model, ground)?.into_iter().flatten().filter(acts) {
                if values[kind.amount()] == 0.0 {
                    continue;
                } else if let Err(advice) = kind.check(values) {
                    refusals.add(format!("some values of {name} ({advice})"));
                } else if *kind == Kind::Recharge && ground.is_buried(node) {
                    stresses.add(Kind::Well, node, [values[0] * ground.area[node], 0.0, 0.0]);
                    refusals.has_recharge_as_wells = true;
                } else if kind.is_areal() && ground.is_buried(node) {
                    refusals.add(format!("{name} beneath the highest active cell of a column"));
                } else if !std::iter::successors(Some(*kind), |it| it.next_system())
                    .any(|kind| stresses.add(kind, node, values))
                {
                    refusals.add(format!("{name} in a cell that has another such boundary, at another level"));
                }
            }
        }
        for ([first, second], value) in barriers(model, ground, refusals)? {
            let is_along_x = ground.place(first)[1] == ground.place(second)[1];
            stresses.add(if is_along_x { Kind::BarrierX } else { Kind::BarrierY }, first, [value, 0.0, 0.0]);
        }
        Ok(stresses)
    }

    pub fn at(&self, kind: Kind, node: usize) -> Option<[f64; 3]> {
        self.0.get(&kind)?.get(&node).copied()
    }

    /// Whether a node's head is fixed, or what it gains would change if it rose from this head.
    pub fn hold(&self, node: usize, head: f64) -> bool {
        let holds = |kind, [level, _, third]: [f64; 3]| match kind {
            Kind::FixedHead | Kind::GeneralHead(_) => true,
            Kind::Drain(_) => head > level,
            Kind::River(_) => head > third,
            Kind::Evapotranspiration => (level - third..level).contains(&head),
            Kind::Well | Kind::Recharge | Kind::BarrierX | Kind::BarrierY => false,
        };
        self.0.iter().any(|(&kind, nodes)| nodes.get(&node).is_some_and(|&values| holds(kind, values)))
    }

    /// The nodes from which a well or a negative recharge takes water.
    pub fn withdrawals(&self) -> impl Iterator<Item = usize> {
        let sources = [Kind::Well, Kind::Recharge].into_iter().filter_map(|kind| self.0.get(&kind)).flatten();
        sources.filter(|(_, values)| values[0] < 0.0).map(|(&node, _)| node)
    }

    /// Returns false if the node has one already, and the two are not one of the same kind.
    fn add(&mut self, kind: Kind, node: usize, new: [f64; 3]) -> bool {
        let old = match self.0.entry(kind).or_default().entry(node) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(new);
                return true;
            }
        };
        match kind {
            Kind::BarrierX | Kind::BarrierY => old[0] = (old[0].recip() + new[0].recip()).recip(),
            Kind::GeneralHead(_) => {
                *old = [(old[0] * old[1] + new[0] * new[1]) / (old[1] + new[1]), old[1] + new[1], 0.0]
            }
            _ if (0..3).all(|at| at == kind.amount() || old[at] == new[at]) => old[kind.amount()] += new[kind.amount()],
            _ => return false,
        }
        true
    }
}

/// Its two nodes, in order, and its conductivity over its thickness.
type Barrier = ([usize; 2], f64);

pub(super) fn barriers(model: Model, ground: &Ground, refusals: &mut Refusals) -> Result<Vec<Barrier>> {
    let count = model.integer("HFB/NHFB") as usize;
    if model.integer("INHFB") == 0 || count == 0 {
        return Ok(Vec::new());
    }
    let (ones, others) = (model.array::<i32>("HFB/NODEN")?, model.array::<i32>("HFB/NODEM")?);
    let types = model.array::<i32>("NPF/ICELLTYPE")?;
    let barrier = |((one, other), value): ((i32, i32), f64)| {
        let nodes @ [first, second] = [one.min(other), one.max(other)].map(|node| node as usize - 1);
        if ground.place(first)[0] != ground.place(second)[0] {
            refusals.add("a barrier between layers in HFB");
        } else if value < 0.0 {
            refusals.add("a negative HYDCHR in HFB");
        } else if !ground.is_newton && nodes.iter().any(|&node| !matches!(types[node], 0 | 1)) {
            // HFB knows no other types. Later versions have by now turned a negative one into 1.
            refusals.add("a barrier in HFB beside an ICELLTYPE other than 0 or 1, which MODFLOW misreads (make it 1)");
        }
        (nodes, value)
    };
    Ok(ones.into_iter().zip(others).zip(model.array("HFB/HYDCHR")?).take(count).map(barrier).collect())
}

/// MODFLOW folds a barrier into its face's conductance, under NEWTON or between confined cells, and takes it out at HFB's next
/// PERIOD block. Of several on one face, it leaves all but the last there for ever.
#[derive(Default)]
pub(super) struct DoubledBarriers(Option<(Vec<Barrier>, Vec<f64>)>);

impl DoubledBarriers {
    /// For each time step. A new block shows in the barriers or, if it repeats them, in the conductances.
    pub fn check(&mut self, model: Model, ground: &Ground, refusals: &mut Refusals) -> Result<()> {
        let now = barriers(model, ground, &mut Refusals::default())?;
        if let Some((before, conductances)) = &self.0 {
            if *before != now || *conductances != model.array::<f64>("NPF/CONDSAT")? {
                refusals.add(
                    "two barriers on one face before a later PERIOD block of HFB, which MODFLOW misreads (give one, \
                     whose 1 / HYDCHR is the sum of theirs)",
                );
            }
        } else if !now.is_empty() {
            let (types, mut faces) = (model.array::<i32>("NPF/ICELLTYPE")?, BTreeSet::new());
            let mut folded = now.iter().filter(|(nodes, _)| ground.is_newton || nodes.iter().all(|&it| types[it] == 0));
            if folded.any(|&(nodes, _)| !faces.insert(nodes)) {
                self.0 = Some((now, model.array("NPF/CONDSAT")?));
            }
        }
        Ok(())
    }
}

impl Package {
    /// Holds our reading against the flows that MODFLOW has just assembled. Its versions keep their values in different
    /// places and units, and one that we have not met must not be misread in silence.
    pub fn check_reading(&self, model: Model, ground: &Ground) -> Result<()> {
        let (status, heads) = (model.array::<i32>("IBOUND")?, model.array::<f64>("X")?);
        let entries = self.entries(model, ground)?;
        if entries.is_empty() {
            return Ok(());
        }
        let [slopes, constants] = ["HCOF", "RHS"].map(|name| model.array::<f64>(&format!("{}/{name}", self.name)));
        let agrees = |(entry, (slope, constant)): (&Option<Stress>, (f64, f64))| {
            entry.filter(|&(node, _)| status[node] > 0).is_none_or(|(node, values)| {
                let (ours, head) = (self.kind.gain(values, heads[node], ground.area[node]), heads[node]);
                (slope * head - constant - ours).abs() <= 1e-9 * ((slope * head).abs() + constant.abs())
            })
        };
        let is_right = entries.iter().zip(slopes?.into_iter().zip(constants?)).all(agrees);
        let complaint = || {
            format!("not supported: {}, whose flows in this libmf6 are not those of the values that we read", self.name)
        };
        if is_right { Ok(()) } else { Err(Error::BadInput(complaint())) }
    }

    /// An entry of an array that falls on an inactive cell is `None`.
    fn entries(&self, model: Model, ground: &Ground) -> Result<Vec<Option<Stress>>> {
        let path = |variable: &str| format!("{}/{variable}", self.name);
        let integer = |variable| model.integer(&path(variable)) as usize;
        let (count, names, amount) = (integer("NBOUND"), self.kind.variables(), self.kind.amount());
        if count == 0 {
            return Ok(Vec::new());
        }
        let nodes = Vec::from_iter(
            model.array::<i32>(&path("NODELIST"))?.into_iter().map(|node| usize::try_from(node - 1).ok()),
        );
        let mut values = vec![[0.0; 3]; count];
        if model.has(&path(names[0].1)) {
            for (at, (_, name)) in names.iter().enumerate() {
                values.iter_mut().zip(model.array(&path(name))?).for_each(|(values, value)| values[at] = value);
            }
            if let Some(column) = integer("IAUXMULTCOL").checked_sub(1) {
                let auxiliary =
                    model.variables.array::<f64>(&format!("__INPUT__/{}/{}", model.name, path("AUXVAR")))?;
                values
                    .iter_mut()
                    .zip(auxiliary.chunks(integer("NAUX")))
                    .for_each(|(values, row)| values[amount] *= row[column]);
            }
        } else {
            // The older versions have applied any multiplier already, and have turned a depth of water into a volume.
            let table = model.array::<f64>(&path("BOUND"))?;
            for ((values, row), node) in values.iter_mut().zip(table.chunks(integer("NCOLBND"))).zip(&nodes) {
                values[..names.len()].copy_from_slice(&row[..names.len()]);
                values[amount] /= node.filter(|_| self.kind.is_areal()).map_or(1.0, |node| ground.area[node]);
            }
        }
        Ok(nodes.into_iter().zip(values).map(|(node, values)| Some((node?, values))).collect())
    }
}
