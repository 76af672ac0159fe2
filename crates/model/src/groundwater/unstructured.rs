//! An aquifer on any grid, as lists of cells, faces and stresses. Each cell is an unknown, in the order of the list.

use std::{collections::BTreeMap, sync::Arc};

use serde::Serialize;

use super::{Balance, Budget, Cell, Direction, Exchange, Face, Flaw, Flow, Formulation, Stress};
use crate::{
    Error, Result, System,
    error::{ensure, invalid},
    inspection::Forest,
    kind::{
        Terms,
        groundwater::{Groundwater, NEARLY_DRY},
    },
    remedy::{Held, Levels},
};

/// A face, as the first of its two cells sees it.
#[derive(Clone, Copy, Debug)]
pub struct Connection {
    pub cells: [usize; 2],
    pub face: Face,
}

pub struct Unstructured {
    formulation: Formulation,
    /// An inactive one is `None`.
    cells: Vec<Option<Cell>>,
    /// Every connection between active cells, once from either side, in order of its cells.
    connections: Vec<Connection>,
    /// In order of cell.
    stresses: Vec<(usize, Stress)>,
    /// For each cell, the lowest level at which water can leave its [stack](mark_stacks).
    outlets: Vec<f64>,
    levels: Levels,
    /// The cells that are fixed only because nothing holds their level.
    at_rest: Vec<usize>,
    pub(crate) is_fitted: bool,
}

/// Where the water goes at some heads.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Account {
    pub budget: Budget,
    pub dry_cells: Vec<usize>,
    /// The cells that are too dry to give all that is withdrawn from them.
    pub failing_cells: Vec<usize>,
    /// The wells in those cells.
    pub short_wells: Vec<ShortWell>,
    /// The cells of the islands that are level and at rest, and are fixed at their initial heads.
    pub resting_cells: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ShortWell {
    pub unknown: usize,
    pub asked: f64,
    pub got: f64,
}

impl Unstructured {
    /// The faces say what lies above each cell. `initial_heads` matter only where nothing else holds the level of the water.
    pub fn new(
        formulation: Formulation,
        mut cells: Vec<Option<Cell>>,
        initial_heads: &[f64],
        connections: &[Connection],
        mut stresses: Vec<(usize, Stress)>,
    ) -> Result<Self> {
        let count = cells.len();
        ensure!(initial_heads.len() == count, "there must be an initial head for each cell");
        for (index, cell) in cells.iter().enumerate() {
            cell.map_or(Ok(()), |cell| cell.check()).map_err(|flaw| refuse(index, flaw.into()))?;
        }
        for (index, &Connection { cells: [first, second], face }) in connections.iter().enumerate() {
            let [near, far] = face.distances;
            ensure!(first != second && first.max(second) < count, "face {index} must join two of the {count} cells");
            let is_valid = [face.size, near, far].iter().all(|it| (0.0..f64::INFINITY).contains(it))
                && near + far > 0.0
                && face.wall >= 0.0;
            if !is_valid && cells[first].and(cells[second]).is_some() {
                return Err(refuse(
                    first,
                    "has a face with a size, a distance or a barrier that is not positive".into(),
                ));
            }
            // A dry cell would give water up through such a face, and its support would supply that from nowhere.
            if let (Some(upper), Some(lower)) = (cells[first], cells[second])
                && (formulation, face.direction) == (Formulation::Perched, Direction::Below)
                && lower.is_convertible
                && upper.bottom - lower.bottom < NEARLY_DRY * lower.thickness()
            {
                let flaw =
                    "has a face to a cell beneath it whose bottom is no lower than its own; name the upper cell first";
                return Err(refuse(first, flaw.into()));
            }
        }
        if let Some((cell, stress)) = stresses.iter().find(|&&(cell, _)| cells.get(cell).is_none_or(Option::is_none)) {
            return Err(refuse(*cell, format!("has {}, but is not active", stress.exchange())));
        }
        stresses.sort_by_key(|&(cell, _)| cell);
        let is_open = |it: &&Connection| it.face.size > 0.0 && it.cells.iter().all(|&cell| cells[cell].is_some());
        let both_sides =
            |&it: &Connection| [it, Connection { cells: [it.cells[1], it.cells[0]], face: it.face.reversed() }];
        let mut connections = Vec::from_iter(connections.iter().filter(is_open).flat_map(both_sides));
        connections.sort_by_key(|connection| connection.cells);
        let outlets = mark_stacks(&mut cells, &connections, &stresses);
        let mut aquifer = Self {
            formulation,
            cells,
            connections,
            stresses,
            outlets,
            levels: Levels::default(),
            at_rest: Vec::new(),
            is_fitted: false,
        };
        aquifer.hold_what_is_adrift(initial_heads)?;
        Ok(aquifer)
    }

    pub fn system(&self) -> Result<System> {
        let (mut starts, mut columns, mut values, mut rhs) = (vec![0], Vec::new(), Vec::<f64>::new(), Vec::new());
        let (mut term_starts, mut numbers) = (vec![0], Vec::new());
        let (mut like_fixed_heads, mut like_resting, mut like_inactive) = (Vec::new(), Vec::new(), Vec::new());
        self.for_each_cell(|_, balance, row| {
            let start = values.len();
            columns.extend(row.iter().map(|&(column, _)| column));
            values.extend(row.iter().map(|&(_, value)| value));
            like_fixed_heads
                .extend((balance.is_free() && Balance::is_row_of_fixed_head(&values[start..])).then_some(start));
            let looks_at_rest = matches!(values[start..], [entry] if Balance::is_row_of_fixed_head(&[entry.next_up()]));
            like_resting.extend(looks_at_rest.then_some(start));
            starts.push(columns.len());
            let (terms_before, b) = (numbers.len(), balance.write(&mut numbers));
            let looks_inactive = b == 0.0 && values[start..] == [1.0] && numbers.len() == terms_before;
            like_inactive.extend((balance.is_free() && looks_inactive).then_some(start));
            rhs.push(b);
            term_starts.push(numbers.len() as u64);
        })?;
        // Only by its row can a time step tell a fixed head, and only a linear system takes one.
        for entry in like_fixed_heads.into_iter().filter(|_| numbers.is_empty()) {
            values[entry] = values[entry].next_up();
        }
        for entry in self.at_rest.iter().map(|&cell| starts[cell]).chain(like_resting).filter(|_| numbers.is_empty()) {
            values[entry] = values[entry].next_down();
        }
        for entry in like_inactive.into_iter().filter(|_| !numbers.is_empty()) {
            values[entry] = values[entry].next_up();
        }
        let mut levels = self.levels.clone();
        levels.initial_heads.retain(|_| !numbers.is_empty());
        let system = System {
            is_aquifer: true,
            is_fitted: self.is_fitted,
            levels: Some(Arc::new(levels)),
            ..System::from_csr(&starts, &columns, &values, rhs)?
        };
        if numbers.is_empty() {
            return Ok(system);
        }
        system.with_terms(Terms::new(&Groundwater, term_starts, numbers))
    }

    pub fn account(&self, heads: &[f64]) -> Result<Account> {
        ensure!(heads.len() == self.cells.len(), "there are {} heads for {} cells", heads.len(), self.cells.len());
        let mut account = Account { resting_cells: self.at_rest.clone(), ..Account::default() };
        self.for_each_cell(|index, balance, _| {
            let (Some(cell), head) = (self.cells[index], heads[index]) else { return };
            balance.gains(head).for_each(|(exchange, gain)| account.budget.include(exchange, gain));
            account.dry_cells.extend(cell.is_dry_at(head).then_some(index));
            account.failing_cells.extend(balance.shortfalls(head).next().map(|_| index));
            let wells = balance.shortfalls(head).filter(|&(exchange, ..)| exchange == Exchange::Wells);
            account.short_wells.extend(wells.map(|(_, asked, got)| ShortWell { unknown: index, asked, got }));
        })?;
        Ok(account)
    }

    /// Finds the *islands*: the groups of cells whose level nothing holds, or only drains and evapotranspiration.
    fn hold_what_is_adrift(&mut self, initial_heads: &[f64]) -> Result<()> {
        let count = self.cells.len();
        // One more member stands for all that holds a level.
        let (mut groups, mut supplies) = (Forest::new(count + 1), Vec::with_capacity(count));
        self.for_each_cell(|cell, balance, row| {
            row.iter().for_each(|&(other, _)| groups.join(cell, other));
            supplies.push([balance.sure_gain(), if balance.is_free() { balance.most_given() } else { f64::INFINITY }]);
        })?;
        let mut sums = vec![[0.0; 2]; count];
        for (cell, [gain, most]) in supplies.into_iter().enumerate() {
            let sum = &mut sums[groups.root(cell)];
            *sum = [sum[0] + gain, sum[1] + most];
        }
        for (cell, [gain, most]) in sums.into_iter().enumerate().filter(|(_, [_, most])| *most > 0.0) {
            if !super::islands::is_overdrawn(gain, most) {
                groups.join(cell, count);
            }
        }
        let (held, mut islands) = (groups.root(count), BTreeMap::<usize, Island>::new());
        self.levels = Levels { initial_heads: initial_heads.to_vec(), labels: vec![0; count], islands: Vec::new() };
        if (0..count).any(|cell| groups.root(cell) != held) {
            self.for_each_cell(|cell, balance, _| {
                if groups.root(cell) != held {
                    islands.entry(groups.root(cell)).or_default().include(cell, balance);
                }
            })?;
        }
        islands.into_values().try_for_each(|island| self.hold(island))
    }

    fn hold(&mut self, Island { cells, sill, flows, may_dry }: Island) -> Result<()> {
        let ground = |cell: usize| self.cells[cell].expect("an island's cells are active");
        let initial = &mut self.levels.initial_heads;
        for &cell in &cells {
            initial[cell] = if initial[cell].is_finite() { initial[cell] } else { ground(cell).top };
        }
        let levels = cells.iter().map(|&cell| (cell, initial[cell].max(ground(cell).extent().bottom)));
        let (pin, level) = levels.min_by(|one, other| one.1.total_cmp(&other.1)).expect("an island has a cell");
        if sill.is_none() && flows.inflow + flows.outflow == 0.0 && cells.iter().all(|&it| initial[it] == initial[pin])
        {
            // Its answer is known. With its heads fixed the equations are not singular, so their error can be bounded.
            cells.iter().for_each(|&it| self.cells[it].iter_mut().for_each(|it| it.fixed_head = Some(initial[pin])));
            self.at_rest.extend(cells);
            return Ok(());
        } else if !(sill.is_some() || flows.balances() || may_dry && flows.outflow > flows.inflow) {
            let advice = "and its flows do not balance: give it a fixed or general head, a drain, or storage";
            return Err(refuse(pin, format!("is joined to nothing that holds its level, {advice}")));
        }
        let (level, pin) = (level.min(sill.unwrap_or(level)), flows.balances().then_some(pin));
        self.levels.islands.push(Held::new(level, sill.is_some(), pin, &cells));
        cells.into_iter().for_each(|cell| self.levels.labels[cell] = self.levels.islands.len() as u32);
        Ok(())
    }

    /// Gives each cell's index, its balance, and its row's entries in order of column.
    fn for_each_cell(&self, mut visit: impl FnMut(usize, &Balance, &[(usize, f64)])) -> Result<()> {
        let (mut balance, mut row) = (Balance::new(self.formulation), Vec::new());
        let mut pairs = self.connections.chunk_by(|one, other| one.cells == other.cells).peekable();
        let mut stresses = self.stresses.iter().peekable();
        for (index, &cell) in self.cells.iter().enumerate() {
            match cell {
                Some(cell) => balance.begin(cell),
                None => balance.begin_inactive(),
            }
            balance.keep_support_under(self.outlets[index]);
            row.clear();
            while let Some(shared) = pairs.next_if(|shared| shared[0].cells[0] == index) {
                let (other, faces) = (shared[0].cells[1], shared.iter().map(|connection| connection.face));
                let neighbour = self.cells[other].expect("connections are between active cells");
                let sum = balance.cross_all(faces, &neighbour, row.len() + usize::from(index < other));
                row.extend((sum != 0.0).then_some((other, sum)));
            }
            while let Some(&(_, stress)) = stresses.next_if(|&&(cell, _)| cell == index) {
                balance.meet(stress).map_err(|flaw| refuse(index, flaw))?;
            }
            let diagonal = balance.end().map_err(|flaw| refuse(index, flaw))?;
            // The row `1 · x = 0` is left to inactive cells, so that they can be told from fixed heads.
            let is_fixed_at_zero = cell.is_some_and(|cell| cell.fixed_head == Some(0.0));
            let diagonal = if is_fixed_at_zero && diagonal == 1.0 { 2.0 } else { diagonal };
            row.insert(row.partition_point(|&(other, _)| other < index), (index, diagonal));
            visit(index, &balance, &row);
        }
        Ok(())
    }
}

#[derive(Default)]
struct Island {
    cells: Vec<usize>,
    /// The lowest head above which a drain or evapotranspiration takes water from it.
    sill: Option<f64>,
    /// What its recharge and wells give and take, and whether any of the latter would fail as its cell dried.
    flows: Flow,
    may_dry: bool,
}

impl Island {
    fn include(&mut self, cell: usize, balance: &Balance) {
        let Flow { inflow, outflow } = balance.full_sources();
        self.cells.push(cell);
        // An island has rivers only if it overdraws them. They would drain it on a wetter night.
        let of_rivers = (balance.most_given() > 0.0).then_some(f64::MAX);
        self.sill = self.sill.into_iter().chain(balance.sill()).chain(of_rivers).reduce(f64::min);
        self.flows = Flow { inflow: self.flows.inflow + inflow, outflow: self.flows.outflow + outflow };
        self.may_dry |= balance.withdrawals().next().is_some();
    }
}

/// A *stack* is a group of cells that touch at tops and bottoms, through which even dry ones pass water. On a layered grid it is a
/// column, but here a cell may lie on several. Tells each cell whether its stack has a confined one, and returns its stack's lowest outlet.
fn mark_stacks(cells: &mut [Option<Cell>], connections: &[Connection], stresses: &[(usize, Stress)]) -> Vec<f64> {
    let count = cells.len();
    let (mut stacks, mut lowest, mut has_confined) =
        (Forest::new(count), vec![f64::INFINITY; count], vec![false; count]);
    for &Connection { cells: [upper, lower], .. } in
        connections.iter().filter(|it| it.face.direction == Direction::Below)
    {
        stacks.join(upper, lower);
    }
    for (index, cell) in cells.iter().enumerate() {
        let (Some(cell), stack) = (cell, stacks.root(index)) else { continue };
        lowest[stack] = lowest[stack].min(cell.bottom).min(cell.fixed_head.unwrap_or(f64::INFINITY));
        has_confined[stack] |= !cell.is_convertible;
    }
    for &(cell, stress) in stresses {
        let stack = stacks.root(cell);
        lowest[stack] = lowest[stack].min(stress.draws_down_to());
    }
    for (index, cell) in cells.iter_mut().enumerate() {
        cell.iter_mut().for_each(|cell| cell.is_tied_to_confined = has_confined[stacks.root(index)]);
    }
    (0..count).map(|cell| lowest[stacks.root(cell)]).collect()
}

fn refuse(cell: usize, flaw: Flaw) -> Error {
    invalid!("cell {cell} (counting from 0) {flaw}")
}
