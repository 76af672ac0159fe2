//! A tile's flows at some heads, one by one: what each boundary gives its cell, and what crosses each face.

use super::{FixedFace, NO_COLUMN, Role, Tile, Withdrawals};
use crate::{
    Exchange,
    laws::{self, Extent, Loss, Side},
};

/// What one boundary gives a cell for each unit of time. It is negative if the cell loses water.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Gain {
    pub cell: usize,
    pub exchange: Exchange,
    /// Which of the model's rivers, drains or general heads it belongs to.
    pub system: u16,
    pub rate: f64,
    /// Of the rate, by the cell's head.
    pub derivative: f64,
}

/// The axis of each of a cell's faces: north, west, above, below, east and south. Fixed heads are listed in that order.
pub(super) const AXES: [usize; 6] = [0, 1, 2, 2, 1, 0];

impl Tile {
    /// Visits every flow into a cell that depends on its head, but for storage, supports and faces between free cells. That from
    /// a fixed head is given to the free cell beside it. A cell is passed over if `head` has none for it.
    pub fn for_each_gain(
        &self,
        withdrawals: &Withdrawals,
        head: impl Fn(usize) -> Option<f64>,
        visit: impl FnMut(Gain),
    ) {
        self.for_each_gain_of(|_| true, withdrawals, head, visit);
    }

    /// The same for some kinds of boundary. The others' numbers are not unpacked.
    pub fn for_each_gain_of(
        &self,
        is_wanted: impl Fn(Exchange) -> bool,
        withdrawals: &Withdrawals,
        head: impl Fn(usize) -> Option<f64>,
        mut visit: impl FnMut(Gain),
    ) {
        let wanted: [_; 256] = std::array::from_fn(|it| Exchange::of(it as u8).filter(|&it| is_wanted(it)));
        let mut lose = |cell: u32, exchange: u8, system: u16, loss: &dyn Fn(f64) -> Loss| {
            if let (Some(head), Some(exchange)) = (head(cell as usize), wanted[usize::from(exchange)]) {
                let Loss { rate, derivative, .. } = loss(head);
                visit(Gain { cell: cell as usize, exchange, system, rate: 0.0 - rate, derivative: -derivative });
            }
        };
        for list in [&self.leaks, &self.boundaries] {
            for (at, &exchange) in list.exchange.iter().enumerate() {
                if let Some(it) = wanted[usize::from(exchange)].map(|_| list.get(at))
                    && it.closed_face().is_none()
                {
                    let law = laws::Boundary { conductance: it.conductance, stage: it.stage, floor: it.floor };
                    lose(it.cell, it.exchange, it.system, &|head| law.loss(head, 0.0));
                }
            }
        }
        for it in self.evapotranspiration.iter().take_while(|_| is_wanted(Exchange::Evapotranspiration)) {
            let law = laws::Evapotranspiration { rate: it.rate, surface: it.surface, depth: it.depth };
            lose(it.cell, Exchange::Evapotranspiration as u8, 0, &|head| law.loss(head));
        }
        for it in self.fixed_faces.iter() {
            lose(it.cell, Exchange::FixedHeads as u8, 0, &|head| self.loss_through(it, head));
        }
        for it in withdrawals.iter() {
            lose(it.cell, it.exchange, 0, &|head| laws::well(it.rate, self.extent(it.cell as usize), head));
        }
    }

    /// Where a cell lies. That of a confined one has its bottom at −∞.
    #[inline]
    pub fn extent(&self, cell: usize) -> Extent {
        let [layer, column] = self.locate(cell);
        self.table(layer).map_or(Extent { bottom: f64::NEG_INFINITY, thickness: 1.0 }, |table| Extent {
            bottom: table.bottom.at(column),
            thickness: table.thickness.at(column),
        })
    }

    /// What flows from each cell to the next along y, to the next along x, and to the nearest active cell beneath. `heads` is
    /// an array over cells. Nothing flows between two fixed heads, and a face to one needs the equations of both its cells.
    pub fn face_flows(&self, heads: &[f64]) -> [Vec<f64>; 3] {
        let (beside, count) = (self.columns.beside(), self.columns.len());
        let mut flows = [(); 3].map(|()| vec![0.0; self.cells()]);
        let mut beneath = vec![0.0; count];
        for layer in (0..self.layers).rev() {
            let cells = self.layer(layer);
            let heads = &heads[cells.clone()];
            for (axis, flows) in flows[..2].iter_mut().enumerate() {
                self.side_flows(layer, axis, &beside, heads, &mut flows[cells.clone()]);
            }
            let (below, roles) = (self.below.part(cells.clone()), &self.roles[cells.clone()]);
            for (column, flow) in flows[2][cells].iter_mut().enumerate() {
                *flow = laws::either(below[column] != 0.0, below[column] * (heads[column] - beneath[column]), 0.0);
                beneath[column] = laws::either(roles[column] != Role::Inactive as u8, heads[column], beneath[column]);
            }
        }
        self.add_faces_to_fixed_heads(&beside, heads, &mut flows);
        flows
    }

    /// Those of one layer, by column.
    fn side_flows(&self, layer: usize, axis: usize, beside: &[[u32; 4]], heads: &[f64], flows: &mut [f64]) {
        let conductances = &*[&self.south, &self.east][axis].part(self.layer(layer));
        let open = (0..flows.len()).filter(|&column| conductances[column] != 0.0);
        let open = open.map(|column| [column, beside[column][3 - axis] as usize]);
        let Some(table) = self.table(layer) else {
            return open.for_each(|[own, next]| flows[own] = conductances[own] * (heads[own] - heads[next]));
        };
        let (halves, walls) = [(&table.half_y, &*table.wall_south), (&table.half_x, &*table.wall_east)][axis];
        let [bottom, thickness, halves] = [&table.bottom, &table.thickness, halves].map(|it| it.whole());
        for pair @ [own, _] in open {
            let sides = pair.map(|at| Side::new(Extent { bottom: bottom[at], thickness: thickness[at] }, heads[at]));
            flows[own] = if sides.iter().all(|side| side.extent.bottom == f64::NEG_INFINITY) {
                laws::linear(conductances[own], sides.map(|side| side.head)).rate
            } else if self.is_upstream {
                laws::upstream(conductances[own], sides).rate
            } else {
                laws::standard(pair.map(|at| halves[at]), walls.get(own).copied().unwrap_or(0.0), sides).rate
            };
        }
    }

    /// The lists do not say which face each fixed head lies beyond. They have them in the order of the faces, and name the closed ones.
    fn add_faces_to_fixed_heads(&self, beside: &[[u32; 4]], heads: &[f64], flows: &mut [Vec<f64>; 3]) {
        let fixed = self.held.cell.iter().map(|&cell| cell as usize).filter(|&cell| self.role(cell) == Role::Fixed);
        let near = fixed.flat_map(|cell| self.neighbours(beside, cell)).flatten();
        let mut free = Vec::from_iter(near.filter(|&cell| self.role(cell).is_free()));
        free.sort_unstable();
        free.dedup();
        for cell in free {
            let list = if self.role(cell) == Role::Linear { &self.leaks } else { &self.boundaries };
            let listed = || places_of(&list.cell, cell).map(|at| list.get(at));
            let mut plain = listed()
                .filter(|it| it.exchange == Exchange::FixedHeads as u8 && it.closed_face().is_none())
                .peekable();
            let mut thinning = places_of(&self.fixed_faces.cell, cell).map(|at| self.fixed_faces.get(at)).peekable();
            for (face, other) in self.neighbours(beside, cell).into_iter().enumerate() {
                let Some(other) = other.filter(|&other| self.role(other) == Role::Fixed) else { continue };
                let thins = [cell, other].into_iter().any(|it| self.extent(it).bottom > f64::NEG_INFINITY);
                let loss = if listed().any(|it| it.closed_face() == Some(face)) {
                    None
                } else if AXES[face] < 2 && thins {
                    thinning.next().map(|it| self.loss_through(it, heads[cell]).rate)
                } else {
                    plain.next().map(|it| it.conductance * (heads[cell] - it.stage))
                };
                match loss {
                    Some(loss) if face < 3 => flows[AXES[face]][other] = -loss,
                    Some(loss) => flows[AXES[face]][cell] = loss,
                    None => {}
                }
            }
        }
    }

    /// The cells beyond a cell's faces: north, west, above, below, east and south. Those above and below are the nearest active ones.
    pub fn neighbours(&self, beside: &[[u32; 4]], cell: usize) -> [Option<usize>; 6] {
        let ([layer, column], count) = (self.locate(cell), self.columns.len());
        let [north, west, east, south] =
            beside[column].map(|it| (it != NO_COLUMN).then(|| layer * count + it as usize));
        let active = |layer: usize| Some(layer * count + column).filter(|&it| self.role(it) != Role::Inactive);
        [north, west, (0..layer).rev().find_map(active), (layer + 1..self.layers).find_map(active), east, south]
    }

    fn loss_through(&self, face: FixedFace, head: f64) -> Loss {
        let beyond = Side::new(Extent { bottom: face.bottom, thickness: face.thickness }, face.head);
        let sides = [Side::new(self.extent(face.cell as usize), head), beyond];
        Loss::from(match self.is_upstream {
            true => laws::upstream(face.conductance, sides),
            false => laws::standard([face.near, face.far], face.wall, sides),
        })
    }
}

/// Where a cell comes in a list.
fn places_of(cells: &[u32], cell: usize) -> std::ops::Range<usize> {
    cells.partition_point(|&it| (it as usize) < cell)..cells.partition_point(|&it| it as usize <= cell)
}

impl super::Boundary {
    /// What stands in a list for one of a cell's [faces](AXES) that has a fixed head beyond it, but passes no water.
    pub(super) fn closed(cell: u32, face: usize) -> Self {
        let (floor, exchange) = (f64::NEG_INFINITY, Exchange::FixedHeads as u8);
        Self { cell, conductance: 0.0, stage: 0.0, floor, exchange, system: face as u16 + 1 }
    }

    fn closed_face(&self) -> Option<usize> {
        usize::from(self.system).checked_sub(1).filter(|_| self.exchange == Exchange::FixedHeads as u8)
    }
}
