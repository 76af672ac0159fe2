//! How the flows across a tile's faces follow its cells' conductivities, while the heads stay as they are.
//!
//! The two half cells and any barrier resist in series. So if a cell's conductivity grows by some part, the flow grows by that part
//! times the cell's share in the resistance. That holds for a capped flow too, with the resistances at its peak.

use super::{At, Ground, Role, Tile};
use crate::{
    Face, Flaw,
    laws::{self, Extent, Side},
};

/// Flows that differ by more were not made from the same numbers.
const SAME: f64 = 1e-9;

impl Tile {
    /// The part of what it asks for that a withdrawal gets from a cell at this head.
    #[inline]
    pub fn part_withdrawn(&self, cell: usize, head: f64) -> f64 {
        laws::well(1.0, self.extent(cell), head).rate
    }

    /// Visits each face between wanted places, with its axis, its two cells, and the derivative of the flow from the first to the
    /// second by the logarithm of each one's conductivity along that axis. Returns those conductivities, by cell.
    ///
    /// A tile has only the faces' whole conductances, so this needs the `ground` that it was assembled from, and refuses any other.
    pub fn for_each_elasticity(
        &self,
        ground: &impl Ground,
        is_wanted: impl Fn([u32; 2]) -> bool,
        heads: &[f64],
        mut visit: impl FnMut(usize, [usize; 2], [f64; 2]),
    ) -> Result<Vec<[f64; 3]>, (At, Flaw)> {
        let (places, beside) = (Vec::from_iter(self.columns.places()), self.columns.beside());
        let (count, flows) = (places.len(), self.face_flows(heads));
        let at = |layer: usize, column: usize| [places[column][0], places[column][1], layer as u32];
        let cell_at = |at| ground.cell(at).map_err(|flaw| (at, flaw));
        let widths = Vec::from_iter(places.iter().map(|&place| ground.widths(place)));
        let wanted = Vec::from_iter(places.iter().map(|&place| is_wanted(place)));
        let mut conductivities = vec![[f64::NAN; 3]; self.cells()];
        // By column: a half cell's resistances sideways, for a unit of thickness, and its thickness.
        let (mut halves, mut thicknesses) = (vec![[0.0; 2]; count], vec![0.0; count]);
        // The last active cell so far, and the resistance of its lower half.
        let mut uppers = vec![None::<(usize, f64)>; count];
        let check = |flow: f64, by_ground: f64, at: At| {
            let is_same = flow == 0.0 || (by_ground - flow).abs() <= SAME * flow.abs() + f64::MIN_POSITIVE;
            let flaw = "or its neighbour is not as it was for this job; put the store back, or load it again";
            if is_same { Ok(()) } else { Err((at, flaw.to_owned())) }
        };
        for layer in 0..self.layers {
            let first = layer * count;
            let active = (0..count).filter(|&column| wanted[column] && self.role(first + column) != Role::Inactive);
            for column in active.clone() {
                let (cell, index, widths) = (cell_at(at(layer, column))?, first + column, widths[column]);
                (conductivities[index], thicknesses[column]) = (cell.k, cell.thickness());
                halves[column] = [0, 1].map(|axis| widths[axis] / (2.0 * cell.k[axis] * widths[1 - axis]));
                let half = cell.thickness() / (2.0 * cell.k[2] * cell.area);
                if let Some((upper, other)) = uppers[column].replace((index, half)) {
                    check(flows[2][upper], (heads[upper] - heads[index]) / (other + half), at(layer, column))?;
                    let per_resistance = flows[2][upper] / (other + half);
                    visit(2, [upper, index], [other * per_resistance, half * per_resistance]);
                }
            }
            let table = self.table(layer);
            for (axis, flows) in flows[..2].iter().enumerate() {
                for own in active.clone().filter(|&own| wanted.get(beside[own][3 - axis] as usize) == Some(&true)) {
                    let (pair @ [_, next], flow) = ([own, beside[own][3 - axis] as usize], flows[first + own]);
                    if flow == 0.0 {
                        continue;
                    }
                    let (halves, mut wall) = (pair.map(|it| halves[it][axis]), ground.wall(axis, at(layer, own)));
                    if wall != 0.0 {
                        let face = Face::between_rectangles(axis, widths[own], widths[next], wall);
                        [_, _, wall] = face.resistances(&cell_at(at(layer, own))?, &cell_at(at(layer, next))?);
                    }
                    let resistances = |[one, other]: [f64; 2]| {
                        let of_wall = if wall == 0.0 { 0.0 } else { 2.0 * wall / (one + other) };
                        let parts = [halves[0] / one, halves[1] / other];
                        (parts, parts[0] + parts[1] + of_wall)
                    };
                    let (mut parts, mut whole) = resistances(pair.map(|it| thicknesses[it]));
                    let mut by_ground = (heads[first + own] - heads[first + next]) / whole;
                    if let Some(table) = table {
                        let extent = |it: usize| Extent { bottom: table.bottom.at(it), thickness: thicknesses[it] };
                        let sides = pair.map(|it| Side::new(extent(it), heads[first + it]));
                        if self.is_upstream {
                            by_ground = laws::upstream(1.0 / whole, sides).rate;
                        } else {
                            by_ground = laws::standard(halves, wall, sides).rate;
                            (parts, whole) = resistances(laws::felt_thicknesses(halves, wall, sides));
                        }
                    }
                    check(flow, by_ground, at(layer, own))?;
                    let per_resistance = flow / whole;
                    visit(axis, pair.map(|it| first + it), parts.map(|part| part * per_resistance));
                }
            }
        }
        Ok(conductivities)
    }
}
