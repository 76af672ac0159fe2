//! What does not change with time: DIS, NPF, IC and STO.
//!
//! MODFLOW numbers its *cells* over the whole box, layer by layer, and its *nodes* over the active cells alone.

use freewheel_model::kind::groundwater::Extent;

use super::{Model, Refusals};
use crate::Result;

pub(super) struct Ground {
    /// Whether its grid is DIS. Each layer of any other is one row, with no centres or widths.
    pub is_layered: bool,
    /// Layers, rows and columns.
    pub shape: [usize; 3],
    /// The cell of each node.
    pub cells: Vec<usize>,
    /// The centres and widths of the rows, and of the columns.
    pub y: [Vec<f64>; 2],
    pub x: [Vec<f64>; 2],
    pub is_newton: bool,
    /// By cell. `top` has only the first layer.
    pub top: Vec<f64>,
    pub bottom: Vec<f64>,
    pub active: Vec<f64>,
    /// By node.
    pub k: Vec<f64>,
    k22: Vec<f64>,
    /// From x to the axis of `k`, in radians.
    angle: Vec<f64>,
    pub k_vertical: Vec<f64>,
    pub convertible: Vec<f64>,
    pub initial_head: Vec<f64>,
    pub area: Vec<f64>,
    pub thickness: Vec<f64>,
}

/// By node.
pub(super) struct Storage {
    pub specific_storage: Vec<f64>,
    pub specific_yield: Vec<f64>,
}

impl Ground {
    pub fn read(model: Model) -> Result<Self> {
        let [layers, rows, nodes, all] =
            ["NLAY", "NROW", "NODES", "NODESUSER"].map(|size| model.integer(&format!("DIS/{size}")).max(1) as usize);
        let shape = [layers, rows, all / layers / rows];
        let mut cells = Vec::from_iter(0..all);
        let mut active = vec![1.0; all];
        if nodes < all {
            cells = model.array::<i32>("DIS/NODEUSER")?.into_iter().map(|cell| cell as usize - 1).collect();
            // This is 0 for a cell that is left out, and -1 for one that is passed through.
            active = model.array::<i32>("DIS/NODEREDUCED")?.into_iter().map(|node| node.signum().into()).collect();
        }
        let k = model.array::<f64>("NPF/K11")?;
        let other_k = |name| {
            if model.integer(&format!("NPF/I{name}")) != 0 {
                model.array(&format!("NPF/{name}"))
            } else {
                Ok(k.clone())
            }
        };
        let (k22, k_vertical, is_layered) = (other_k("K22")?, other_k("K33")?, model.has("DIS/DELR"));
        let angle = if model.integer("NPF/IANGLE1") != 0 { model.array("NPF/ANGLE1")? } else { vec![0.0; nodes] };
        // A rotated grid keeps its own coordinates, from its lower left corner.
        let place = |name| model.array::<f64>(&format!("DIS/{name}")).map(|value| value[0]);
        let [left, lower] = if place("ANGROT")? == 0.0 { [place("XORIGIN")?, place("YORIGIN")?] } else { [0.0; 2] };
        let sides = |name| if is_layered { model.array::<f64>(name) } else { Ok(Vec::new()) };
        let (heights, widths) = (sides("DIS/DELC")?, sides("DIS/DELR")?);
        let (tops, bottoms) = (model.array::<f64>("DIS/TOP")?, model.array::<f64>("DIS/BOT")?);
        // An inactive cell's bottom matters only as the top of an active one.
        let (layer, mut levels) = (shape[1] * shape[2], vec![f64::NAN; all + shape[1] * shape[2]]);
        for (node, &cell) in cells.iter().enumerate() {
            (levels[cell], levels[cell + layer]) = (tops[node], bottoms[node]);
        }
        Ok(Self {
            is_layered,
            shape,
            cells,
            y: [centres(lower + heights.iter().sum::<f64>(), -1.0, &heights), heights],
            x: [centres(left, 1.0, &widths), widths],
            is_newton: model.integer("INEWTON") != 0,
            bottom: levels.split_off(layer),
            top: levels,
            active,
            k,
            k22,
            angle,
            k_vertical,
            convertible: model.array::<i32>("NPF/ICELLTYPE")?.into_iter().map(|kind| f64::from(kind != 0)).collect(),
            initial_head: model.array("IC/STRT")?,
            area: model.array("DIS/AREA")?,
            thickness: tops.iter().zip(bottoms).map(|(top, bottom)| top - bottom).collect(),
        })
    }

    pub fn storage(&self, model: Model, refusals: &mut Refusals) -> Result<Storage> {
        let converts = model.array::<i32>("STO/ICONVERT")?;
        if converts.iter().zip(&self.convertible).any(|(&stores, &flows)| (stores != 0) != (flows != 0.0)) {
            refusals.add("ICONVERT in STO other than ICELLTYPE in NPF");
        }
        let over = |values: Vec<f64>, sizes: &[f64]| {
            Vec::from_iter(values.iter().zip(sizes).map(|(value, size)| value / size))
        };
        if model.has("STO/SC1") {
            // The oldest versions keep only what each whole cell stores.
            let specific_storage = over(over(model.array("STO/SC1")?, &self.area), &self.thickness);
            return Ok(Storage { specific_storage, specific_yield: over(model.array("STO/SC2")?, &self.area) });
        }
        let (given, is_coefficient) = (model.array("STO/SS")?, model.integer("STO/ISTOR_COEF") != 0);
        let specific_storage = if is_coefficient { over(given, &self.thickness) } else { given };
        Ok(Storage { specific_storage, specific_yield: model.array("STO/SY")? })
    }

    /// The layer, row and column of a node, from 0.
    pub fn place(&self, node: usize) -> [usize; 3] {
        let (cell, [_, rows, columns]) = (self.cells[node], self.shape);
        [cell / (rows * columns), cell / columns % rows, cell % columns]
    }

    /// Whether a confined cell lies beside a convertible one.
    pub fn mixes_types_in_a_layer(&self) -> bool {
        (0..self.cells.len()).any(|node| {
            (0..2).filter_map(|axis| self.next(node, axis)).any(|next| self.convertible[next] != self.convertible[node])
        })
    }

    /// The node in the next row if `axis` is 0, or in the next column if it is 1.
    pub fn next(&self, node: usize, axis: usize) -> Option<usize> {
        let step = (self.place(node)[1 + axis] + 1 < self.shape[1 + axis]).then_some([self.shape[2], 1][axis])?;
        self.cells.binary_search(&(self.cells[node] + step)).ok()
    }

    /// The conductivity in the direction at this angle from x, as MODFLOW takes it from the ellipse without XT3D.
    pub fn k_towards(&self, node: usize, angle: f64) -> f64 {
        let ((sine, cosine), k, k22) = ((angle - self.angle[node]).sin_cos(), self.k[node], self.k22[node]);
        if k == k22 || sine == 0.0 { k } else { (cosine * cosine / k + sine * sine / k22).recip() }
    }

    pub fn k_along(&self, node: usize, axis: usize) -> f64 {
        self.k_towards(node, [std::f64::consts::FRAC_PI_2, 0.0][axis])
    }

    /// Along those two axes.
    pub fn widths(&self, node: usize) -> [f64; 2] {
        let [_, row, column] = self.place(node);
        [self.y[1][row], self.x[1][column]]
    }

    pub fn extent(&self, node: usize) -> Extent {
        let bottom = if self.convertible[node] > 0.0 { self.bottom[self.cells[node]] } else { f64::NEG_INFINITY };
        Extent::new(bottom, self.thickness[node])
    }

    pub fn is_dry_at(&self, node: usize, head: f64) -> bool {
        head <= self.extent(node).bottom
    }

    pub fn may_lose_cells(&self) -> bool {
        !self.is_newton && self.convertible.contains(&1.0)
    }

    /// Makes the other nodes inactive.
    pub fn keep(&mut self, is_wet: impl Fn(usize) -> bool) {
        self.cells.iter().enumerate().for_each(|(node, &cell)| self.active[cell] = is_wet(node).into());
    }

    pub fn is_wet(&self, node: usize) -> bool {
        self.active[self.cells[node]] > 0.0
    }

    pub fn has_lost_cells(&self) -> bool {
        !(0..self.cells.len()).all(|node| self.is_wet(node))
    }

    /// A dry cell begins at its bottom, and not at the -1e30 that MODFLOW leaves in it.
    pub fn begin_at(&mut self, heads: &[f64]) {
        self.initial_head = heads.iter().enumerate().map(|(node, head)| head.max(self.extent(node).bottom)).collect();
    }

    /// Whether a layered model would give its recharge and evapotranspiration to a cell above this one.
    pub fn is_buried(&self, node: usize) -> bool {
        let layer = self.shape[1] * self.shape[2];
        self.is_layered
            && (self.cells[node] % layer..self.cells[node]).step_by(layer).any(|above| self.active[above] > 0.0)
    }
}

fn centres(mut edge: f64, direction: f64, widths: &[f64]) -> Vec<f64> {
    let centre = |width: &f64| {
        edge += direction * width;
        edge - direction * width / 2.0
    };
    widths.iter().map(centre).collect()
}
