//! Making a tile from an aquifer's own numbers: finite volumes, as in MODFLOW 6.
//!
//! Each array is written once, a layer's row at a time. The faces first hold the resistances of half cells, and then the
//! conductances that two of those make.

use freewheel_numerics::Slab;

use super::{
    Boundaries, Boundary, Columns, Evapotranspiration, Evapotranspirations, FixedFace, FixedFaces, HeldCell, HeldCells,
    NO_COLUMN, Role, Stores, Support, Supports, Tile, WaterTable, flows::AXES,
};
use crate::{Cell, Exchange, Face, Flaw, Formulation, Packed, Stress, terms::Extent};

/// A row, an x and a layer of the whole grid.
pub type At = [u32; 3];

pub(super) const NO_FLOOR: f64 = f64::NEG_INFINITY;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Inactive,
    /// It is left out, and the cells above and below it touch instead, as by MODFLOW's IDOMAIN of -1.
    PassedThrough,
    Active,
}

/// An aquifer, as far as a tile's window reaches. But for its presence, only an active cell is asked about.
pub trait Ground {
    fn presence(&self, at: At) -> Presence;

    /// [`Cell::is_tied_to_confined`] is not read.
    fn cell(&self, at: At) -> Result<Cell, Flaw>;

    /// Along y and along x.
    fn widths(&self, place: [u32; 2]) -> [f64; 2];

    /// The [barrier](Face::wall) between a cell and the next along y (axis 0) or along x.
    fn wall(&self, _axis: usize, _at: At) -> f64 {
        0.0
    }

    /// Calls `meet` with each boundary of a cell and its system, and with its storage. Recharge and wells are forcing, and no
    /// part of a tile.
    fn stresses(&self, at: At, is_surface: bool, meet: impl FnMut(Stress, u16));

    /// How many rivers, drains and general heads it has, if that is known, so that their list need not grow.
    fn count_boundaries(&self) -> usize {
        0
    }

    /// For a message, if the model has names for its systems of this exchange.
    fn system_name(&self, _exchange: Exchange, _system: u16) -> Option<String> {
        None
    }

    /// Where a cell is held if it is joined to nothing.
    fn initial_head(&self, _at: At) -> Option<f64> {
        None
    }
}

impl Tile {
    /// The tile of these columns, whose cells have equations if their points are under `rows`. Otherwise, what is wrong with a cell.
    ///
    /// Unless it `is_packed`, it is stored in the very bytes of formats 6 to 11, with halves under upstream weighting too.
    pub fn assemble(
        ground: &impl Ground,
        columns: Columns,
        (layers, rows): (usize, u32),
        formulation: Formulation,
        is_packed: bool,
    ) -> Result<Self, (At, Flaw)> {
        assert!(formulation != Formulation::Perched, "water falls freely only in an unstructured aquifer");
        let cells = layers * columns.len();
        let mut draft = Draft {
            ground,
            formulation,
            count: columns.len(),
            places: columns.places().collect(),
            widths: columns.places().map(|place| ground.widths(place)).collect(),
            beside: columns.beside(),
            has_rows: columns.first_points.iter().map(|&first| first < rows).collect(),
            roles: vec![Role::Inactive; cells],
            sides: [vec![0.0; cells], vec![0.0; cells]],
            below: vec![0.0; cells],
            has_table: vec![false; layers],
            tables: vec![Default::default(); layers],
            has_halves: formulation != Formulation::Newton || !is_packed,
            has_walls: false,
            is_near_fixed_head: vec![false; columns.len()],
            lists: Lists::default(),
        };
        columns.rows().try_for_each(|row| draft.read(columns.of_row(row)))?;
        (0..layers).for_each(|layer| draft.join_sides(layer));
        let mut tables = Vec::from_iter((0..layers).filter_map(|layer| draft.table(layer)));
        draft.widths = Vec::new();
        columns.rows().try_for_each(|row| draft.bound(columns.of_row(row)))?;

        let Draft { roles, has_rows, sides: [south, east], below, lists, count, places, beside, .. } = draft;
        drop((places, beside));
        let role =
            |(&role, &has_row): (&Role, &bool)| if has_row || role == Role::Inactive { role } else { Role::Halo };
        let mut bytes = Vec::with_capacity(cells);
        roles.chunks(count).for_each(|layer| bytes.extend(layer.iter().zip(&has_rows).map(|it| role(it) as u8)));
        let storage = lists.stores.map(|[elastic, datum, pores]| {
            tables.iter_mut().for_each(|table| table.pores = pores[table.layer * count..][..count].to_vec().into());
            Stores { elastic: elastic.into(), datum: datum.into() }
        });
        let tile = Self {
            columns,
            layers,
            roles: bytes.into(),
            east: east.into(),
            south: south.into(),
            below: below.into(),
            tables,
            is_upstream: formulation == Formulation::Newton,
            held: HeldCells::in_layers(lists.held, count),
            leaks: Boundaries::in_layers(lists.leaks, count),
            boundaries: Boundaries::in_layers(lists.boundaries, count),
            evapotranspiration: Evapotranspirations::in_layers(lists.evapotranspiration, count),
            supports: Supports::in_layers(lists.supports, count),
            fixed_faces: FixedFaces::in_layers(lists.fixed_faces, count),
            storage,
            ..Self::default()
        };
        Ok(if is_packed { tile } else { tile.unpacked() })
    }

    fn unpacked(mut self) -> Self {
        let tables =
            self.tables.iter_mut().flat_map(|it| [&mut it.bottom, &mut it.thickness, &mut it.half_x, &mut it.half_y]);
        tables.chain([&mut self.east, &mut self.south, &mut self.below]).for_each(|it| *it = it.unpacked());
        Self {
            held: self.held.unpacked(),
            leaks: self.leaks.unpacked(),
            boundaries: self.boundaries.unpacked(),
            evapotranspiration: self.evapotranspiration.unpacked(),
            supports: self.supports.unpacked(),
            fixed_faces: self.fixed_faces.unpacked(),
            ..self
        }
    }
}

struct Draft<'a, G> {
    ground: &'a G,
    formulation: Formulation,
    /// Of columns.
    count: usize,
    places: Vec<[u32; 2]>,
    widths: Vec<[f64; 2]>,
    beside: Vec<[u32; 4]>,
    has_rows: Vec<bool>,
    roles: Vec<Role>,
    /// Along y and along x.
    sides: [Vec<f64>; 2],
    below: Vec<f64>,
    has_table: Vec<bool>,
    /// For each layer with a water table: its bottoms, its thicknesses, and its halves along y and along x if they are read.
    tables: Vec<[Vec<f64>; 4]>,
    has_halves: bool,
    has_walls: bool,
    /// For each column, whether it or one beside it has any.
    is_near_fixed_head: Vec<bool>,
    lists: Lists,
}

#[derive(Default)]
struct Lists {
    held: Vec<HeldCell>,
    leaks: Vec<Boundary>,
    boundaries: Vec<Boundary>,
    evapotranspiration: Vec<Evapotranspiration>,
    supports: Vec<Support>,
    fixed_faces: Vec<FixedFace>,
    /// Each cell's elastic storage, its datum and its pores.
    stores: Option<[Vec<f64>; 3]>,
}

/// What is known of a cell while it meets its stresses.
#[derive(Default)]
struct Bounds {
    boundaries: Vec<Boundary>,
    /// How much more it would lose for each unit that its head rose, were everything wet and switched on.
    diagonal: f64,
    has_terms: bool,
    is_tied_beneath: bool,
    /// The lowest level to which any of them [draws down](Stress::draws_down_to).
    lowest: f64,
    flaw: Option<Flaw>,
}

impl<G: Ground> Draft<'_, G> {
    #[inline(always)]
    fn at(&self, layer: usize, column: usize) -> At {
        let [row, x] = self.places[column];
        [row, x, layer as u32]
    }

    #[inline(always)]
    fn cell(&self, at: At) -> Result<Cell, (At, Flaw)> {
        self.ground.cell(at).map_err(|flaw| (at, flaw))
    }

    /// Of one that has been read before.
    #[inline(always)]
    fn known(&self, at: At) -> Cell {
        self.ground.cell(at).expect("a cell is the same each time")
    }

    /// Checks the cells of one row, notes their half sides, and joins their tops and bottoms.
    fn read(&mut self, columns: std::ops::Range<usize>) -> Result<(), (At, Flaw)> {
        // For each column, the free cell that the next one touches from below, and the resistance of its lower half.
        let mut above = vec![None::<(usize, f64)>; columns.len()];
        for layer in 0..self.has_table.len() {
            for (column, above) in columns.clone().zip(&mut above) {
                let (at, index) = (self.at(layer, column), layer * self.count + column);
                match self.ground.presence(at) {
                    Presence::Active => {}
                    Presence::PassedThrough => continue,
                    Presence::Inactive => {
                        *above = None;
                        continue;
                    }
                }
                let cell = self.cell(at)?;
                cell.check().map_err(|flaw| (at, flaw.into()))?;
                if cell.is_convertible && !self.has_table[layer] {
                    self.begin_table(layer, column);
                }
                if self.has_table[layer] {
                    self.add_to_table(layer, column, &cell);
                }
                if cell.fixed_head.is_some() {
                    (self.roles[index], *above) = (Role::Fixed, None);
                    for near in self.beside[column].into_iter().chain([column as u32]).filter(|&it| it != NO_COLUMN) {
                        self.is_near_fixed_head[near as usize] = true;
                    }
                    continue;
                }
                self.roles[index] = if cell.is_convertible { Role::Convertible } else { Role::Linear };
                let (widths, thickness) = (self.widths[column], cell.thickness());
                for ((halves, width), k) in self.sides.iter_mut().zip(widths).zip(cell.k) {
                    halves[index] = width / 2.0 / (k * thickness);
                }
                let upright = thickness / 2.0 / cell.k[2];
                if let Some((upper, half)) = above.replace((index, upright)).filter(|_| self.has_rows[column]) {
                    self.below[upper] = cell.area / (half + upright);
                }
            }
        }
        Ok(())
    }

    /// Turns the half sides of one layer into conductances. The cells to the east and south come later, and still have theirs.
    fn join_sides(&mut self, layer: usize) {
        let cells = layer * self.count..(layer + 1) * self.count;
        for axis in 0..2 {
            let mut all = std::mem::take(&mut self.sides[axis]);
            let (sides, roles) = (&mut all[cells.clone()], &self.roles[cells.clone()]);
            for column in (0..roles.len()).filter(|&column| roles[column].is_free()) {
                let (at, other) = (self.at(layer, column), self.beside[column][3 - axis] as usize);
                let is_open =
                    roles.get(other).is_some_and(|it| it.is_free()) && (self.has_rows[column] || self.has_rows[other]);
                sides[column] = if !is_open {
                    0.0
                } else if self.ground.wall(axis, at) == 0.0 {
                    let (own, others) = (self.widths[column][1 - axis], self.widths[other][1 - axis]);
                    own / (sides[column] + if own == others { sides[other] } else { sides[other] * (own / others) })
                } else {
                    let beyond = self.at(layer, other);
                    self.has_walls = true;
                    self.side(axis, at, beyond).conductance(&self.known(at), &self.known(beyond))
                };
            }
            self.sides[axis] = all;
        }
    }

    /// The face between two cells side by side, as the first sees it. A barrier belongs to the earlier.
    fn side(&self, axis: usize, own: At, other: At) -> Face {
        let widths = |[row, x, _]: At| self.ground.widths([row, x]);
        Face::between_rectangles(axis, widths(own), widths(other), self.ground.wall(axis, own.min(other)))
    }

    /// At the layer's first convertible cell, which lies in this column.
    #[cold]
    fn begin_table(&mut self, layer: usize, first: usize) {
        let halves = vec![1.0; if self.has_halves { self.count } else { 0 }];
        self.tables[layer] = [vec![f64::NEG_INFINITY; self.count], vec![1.0; self.count], halves.clone(), halves];
        self.has_table[layer] = true;
        for column in 0..first {
            if self.roles[layer * self.count + column] != Role::Inactive {
                self.add_to_table(layer, column, &self.known(self.at(layer, column)));
            }
        }
    }

    #[inline(always)]
    fn add_to_table(&mut self, layer: usize, column: usize, cell: &Cell) {
        let ([bottom, thickness, halves @ ..], widths) = (&mut self.tables[layer], self.widths[column]);
        Extent { bottom: bottom[column], thickness: thickness[column] } = cell.extent();
        for (axis, halves) in halves.iter_mut().enumerate().filter(|it| !it.1.is_empty()) {
            halves[column] = widths[axis] / 2.0 / cell.k[axis] / widths[1 - axis];
        }
    }

    /// Once the layer's sides are joined.
    fn table(&mut self, layer: usize) -> Option<WaterTable> {
        self.has_table[layer].then_some(())?;
        let mut walls = [Vec::new(), Vec::new()];
        for (axis, walls) in walls.iter_mut().enumerate().filter(|_| self.has_walls) {
            for column in (0..self.count).filter(|&column| self.sides[axis][layer * self.count + column] != 0.0) {
                let at @ [row, x, _] = self.at(layer, column);
                let wall = self.ground.wall(axis, at);
                if wall != 0.0 {
                    walls.resize(self.count, 0.0);
                    walls[column] = wall / self.side(axis, at, [row + 1 - axis as u32, x + axis as u32, at[2]]).size;
                }
            }
        }
        let pack =
            |numbers: Vec<f64>| if numbers.is_empty() { Packed::filled(1.0, self.count) } else { numbers.into() };
        let [bottom, thickness, half_y, half_x] = std::mem::take(&mut self.tables[layer]).map(pack);
        let (half_y, [wall_south, wall_east]) =
            (if half_y == half_x { half_x.clone() } else { half_y }, walls.map(Slab::from));
        Some(WaterTable { layer, bottom, thickness, half_x, half_y, wall_east, wall_south, pores: Slab::default() })
    }

    /// Lists the boundaries of one row's cells, and settles their roles.
    fn bound(&mut self, columns: std::ops::Range<usize>) -> Result<(), (At, Flaw)> {
        // For each column, the conductance beneath its last active cell, if it has had one.
        let (mut above, mut bounds) = (vec![None::<f64>; columns.len()], Bounds::default());
        for layer in 0..self.has_table.len() {
            let first = layer * self.count;
            for (column, above) in columns.clone().zip(&mut above) {
                let (index, role) = (first + column, self.roles[first + column]);
                if role == Role::Inactive || !self.has_rows[column] {
                    continue;
                }
                let (at, upward) = (self.at(layer, column), above.replace(self.below[index]));
                if role == Role::Fixed {
                    let cell = self.known(at);
                    let head = cell.fixed_head.expect("it is fixed");
                    self.lists.held.push(HeldCell { cell: index as u32, weight: cell.weight_of_fixed_head(), head });
                    continue;
                }
                bounds.boundaries.clear();
                (bounds.diagonal, bounds.lowest) = (upward.unwrap_or(0.0) + self.below[index], f64::INFINITY);
                (bounds.has_terms, bounds.is_tied_beneath) = (role == Role::Convertible, self.below[index] != 0.0);
                let [north, west, east, south] = self.beside[column].map(|other| first + other as usize);
                let earlier = |axis: usize, other: usize| self.sides[axis][..index].get(other).copied().unwrap_or(0.0);
                let sides = [earlier(0, north), earlier(1, west), self.sides[1][index], self.sides[0][index]];
                bounds.diagonal += (sides[0] + sides[1]) + (sides[2] + sides[3]);
                if self.has_table[layer] && !bounds.has_terms {
                    let mut open = [north, west, east, south].into_iter().zip(sides).filter(|it| it.1 != 0.0);
                    bounds.has_terms = open.any(|(other, _)| self.roles[other] == Role::Convertible);
                }
                if self.is_near_fixed_head[column] {
                    self.meet_fixed_heads(layer, column, &mut bounds);
                }
                self.ground
                    .stresses(at, upward.is_none(), |stress, system| self.meet(at, index, stress, system, &mut bounds));
                self.end(at, index, &mut bounds).map_err(|flaw| (at, flaw))?;
            }
        }
        Ok(())
    }

    /// The layers of the active cells that a chain of tops, or of bottoms, leads to from a cell.
    fn chain(&self, [row, x, layer]: At, step: i32) -> impl Iterator<Item = At> {
        let next =
            move |&layer: &u32| layer.checked_add_signed(step).filter(|&it| (it as usize) < self.has_table.len());
        let cells = std::iter::successors(next(&layer), next).map(move |layer| [row, x, layer]);
        let present = cells.filter(|&at| self.ground.presence(at) != Presence::PassedThrough);
        present.take_while(|&at| self.ground.presence(at) == Presence::Active)
    }

    fn meet_fixed_heads(&mut self, layer: usize, column: usize, bounds: &mut Bounds) {
        let (at, cell) = (self.at(layer, column), (layer * self.count + column) as u32);
        let [north, west, east, south] =
            self.beside[column].map(|it| (it != NO_COLUMN).then_some((layer, it as usize)));
        let active =
            |layer: usize| (self.roles[layer * self.count + column] != Role::Inactive).then_some((layer, column));
        let (above, below) = ((0..layer).rev().find_map(active), (layer + 1..self.has_table.len()).find_map(active));
        for (number, (other, axis)) in [north, west, above, below, east, south].into_iter().zip(AXES).enumerate() {
            let is_fixed = |&(layer, column): &(usize, usize)| self.roles[layer * self.count + column] == Role::Fixed;
            let Some(beyond) = other.filter(is_fixed).map(|(layer, column)| self.at(layer, column)) else { continue };
            let (own, other) = (self.known(at), self.known(beyond));
            let step = beyond[2] as i32 - at[2] as i32;
            let face = if axis == 2 { Face::between_layers(step, &own, &other) } else { self.side(axis, at, beyond) };
            let (conductance, head) = (face.conductance(&own, &other), other.fixed_head.expect("it is fixed"));
            if conductance == 0.0 || axis == 2 && self.chain(at, step.signum()).next() != Some(beyond) {
                bounds.add(Boundary::closed(cell, number));
                continue;
            }
            bounds.is_tied_beneath |= step > 0;
            if axis < 2 && (own.is_convertible || other.is_convertible) {
                let (Extent { bottom, thickness }, [near, far, wall]) =
                    (other.extent(), face.resistances(&own, &other));
                self.lists.fixed_faces.push(FixedFace { cell, head, bottom, thickness, conductance, near, far, wall });
                (bounds.diagonal, bounds.has_terms) = (bounds.diagonal + conductance, true);
            } else {
                let exchange = Exchange::FixedHeads as u8;
                bounds.add(Boundary { cell, conductance, stage: head, floor: NO_FLOOR, exchange, system: 0 });
            }
        }
    }

    #[inline(always)]
    fn meet(&mut self, at: At, index: usize, stress: Stress, system: u16, bounds: &mut Bounds) {
        let (cell, exchange) = (index as u32, stress.exchange());
        if let Err(advice) = stress.check() {
            let system = self.ground.system_name(exchange, system).map_or(String::new(), |it| format!(" of {it:?}"));
            bounds.flaw.get_or_insert_with(|| format!("has wrong values for its {exchange}{system}: {advice}"));
            return;
        }
        bounds.lowest = lower(bounds.lowest, stress);
        match stress {
            Stress::River { .. } | Stress::Drain { .. } | Stress::GeneralHead { .. } => {
                bounds.add(Boundary::of(cell, stress, system).expect("it is a boundary"));
            }
            Stress::Evapotranspiration { rate: 0.0, .. } => {}
            Stress::Evapotranspiration { .. } => {
                let own = self.known(at);
                let Some(record) = Evapotranspiration::of(cell, stress, own.thickness(), own.area) else { return };
                if !record.rate.is_finite() {
                    bounds.flaw.get_or_insert_with(|| exchange.overflow());
                }
                self.lists.evapotranspiration.push(record);
                (bounds.diagonal, bounds.has_terms) = (bounds.diagonal + record.rate / record.depth, true);
            }
            Stress::Storage(storage) => {
                let (reservoir, cells) = (storage.reservoir(&self.known(at)), self.roles.len());
                let [elastic, datum, pores] =
                    self.lists.stores.get_or_insert_with(|| [(); 3].map(|()| vec![0.0; cells]));
                (elastic[index], datum[index]) = (reservoir.elastic, storage.past_head);
                if let Some((_, volume)) = reservoir.water_table {
                    (pores[index], datum[index]) = (volume, reservoir.holds(storage.past_head));
                }
                bounds.diagonal += elastic[index] + pores[index];
            }
            Stress::Recharge { .. } | Stress::Well { .. } => unreachable!("forcing is no part of a tile"),
        }
    }

    #[inline(always)]
    fn end(&mut self, at: At, index: usize, bounds: &mut Bounds) -> Result<(), Flaw> {
        if let Some(flaw) = &bounds.flaw {
            return Err(flaw.clone());
        } else if !bounds.diagonal.is_finite() {
            return Err("has a conductance or a storage that overflows".into());
        }
        if bounds.diagonal == 0.0 {
            // It would make the system singular.
            let head = self.ground.initial_head(at).unwrap_or(0.0);
            self.lists.held.push(HeldCell { cell: index as u32, weight: 1.0, head });
            self.roles[index] = Role::Isolated;
        } else if !bounds.has_terms {
            bounds.boundaries.iter().for_each(|&leak| self.lists.leaks.push(leak));
            self.lists.stores.iter_mut().for_each(|[_, datum, _]| datum[index] = 0.0);
        } else {
            if self.roles[index] == Role::Linear {
                self.roles[index] = Role::Confined;
            } else if !bounds.is_tied_beneath {
                let support = self.support(at, index, bounds);
                self.lists.supports.extend(support);
            }
            if self.lists.boundaries.is_empty() {
                self.lists.boundaries.reserve(self.ground.count_boundaries() * 9 / 8);
            }
            bounds.boundaries.iter().for_each(|&boundary| self.lists.boundaries.push(boundary));
        }
        Ok(())
    }

    /// What holds the head of a convertible cell with nothing beneath it when it is dry, if nothing else does. A support that
    /// stood above an outlet of the cells that its top leads to would feed that outlet from nowhere.
    fn support(&self, at: At, index: usize, bounds: &Bounds) -> Option<Support> {
        if bounds.boundaries.iter().any(|it| it.holds()) {
            return None;
        }
        let (conductance, mut level) = self.known(at).support(self.formulation);
        level = bounds.lowest.min(level);
        for at @ [row, x, layer] in self.chain(at, -1) {
            let cell = Some(self.known(at)).filter(|cell| cell.is_convertible)?;
            level = level.min(cell.fixed_head.unwrap_or(level));
            let is_surface = !(0..layer).any(|layer| self.ground.presence([row, x, layer]) == Presence::Active);
            self.ground.stresses(at, is_surface, |stress, _| level = lower(level, stress));
        }
        Some(Support { cell: index as u32, conductance, level })
    }
}

/// A level, or that to which a stress draws down if that is lower.
#[inline(always)]
fn lower(level: f64, stress: Stress) -> f64 {
    Some(stress.draws_down_to()).filter(|it| it.is_finite()).map_or(level, |it| it.min(level))
}

impl Boundary {
    /// That of a river, a drain or a general head.
    #[inline(always)]
    pub(super) fn of(cell: u32, stress: Stress, system: u16) -> Option<Self> {
        let [conductance, stage, floor] = match stress {
            Stress::River { stage, conductance, bottom } => [conductance, stage, bottom],
            Stress::Drain { elevation, conductance } => [conductance, elevation, elevation],
            Stress::GeneralHead { head, conductance } => [conductance, head, NO_FLOOR],
            _ => return None,
        };
        Some(Self { cell, conductance, stage, floor, exchange: stress.exchange() as u8, system })
    }

    /// Whether it holds its cell's head however low that falls.
    #[inline(always)]
    pub(super) fn holds(self) -> bool {
        self.floor == NO_FLOOR && self.conductance != 0.0
    }
}

impl Evapotranspiration {
    /// `None` for any other stress.
    #[inline(always)]
    pub(super) fn of(cell: u32, stress: Stress, thickness: f64, area: f64) -> Option<Self> {
        let Stress::Evapotranspiration { rate, surface, depth } = stress.continuous(thickness) else { return None };
        Some(Self { cell, rate: rate * area, surface, depth })
    }
}

impl Bounds {
    #[inline(always)]
    fn add(&mut self, boundary: Boundary) {
        self.diagonal += boundary.conductance;
        self.has_terms |= boundary.floor != NO_FLOOR;
        self.boundaries.push(boundary);
    }
}
