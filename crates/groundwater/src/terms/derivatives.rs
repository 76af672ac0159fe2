//! The true derivatives of a cell's flows. Unlike the slopes they are not symmetric, and are 0 for what is switched off.

use super::{Extent, Row, Term, own_extent};

impl Term {
    pub fn answers_to_the_head_beyond(self, row: Row, x: &[f64]) -> bool {
        self.derivatives(row, x).is_some_and(|[_, by_beyond]| by_beyond != 0.0)
    }

    /// By the own head and by the head beyond. `None` where they are the slopes.
    pub(super) fn derivatives(self, row: Row, x: &[f64]) -> Option<[f64; 2]> {
        let head = x[row.own];
        let other = self.beyond().map_or(0.0, |beyond| beyond.head(x));
        // A cell's wet thickness, and its derivative.
        let wet = |extent: Extent, head| (extent.conducting(head).value(), f64::from(extent.is_thinning(head)));
        // Those of `conductance · (head − other)`, given the conductance's own by each of the heads.
        let of_face = |conductance: f64, [by_own, by_other]: [f64; 2]| {
            [conductance + (head - other) * by_own, -conductance + (head - other) * by_other]
        };
        Some(match self {
            Self::Face { extent, near, far, wall, .. } => {
                let felt = self.felt_heads(own_extent(row)?, head, other);
                let [(own, own_rise), (beyond, rise_beyond)] = [wet(own_extent(row)?, felt[0]), wet(extent, felt[1])];
                let conductance = 1.0 / (near / own + far / beyond + 2.0 * wall / (own + beyond));
                let by_thickness = |half: f64, wet: f64| {
                    conductance * (conductance * (half / wet.powi(2) + 2.0 * wall / (own + beyond).powi(2)))
                };
                let drop = felt[0] - felt[1];
                [
                    (conductance + drop * own_rise * by_thickness(near, own)) * f64::from(felt[0] == head),
                    (drop * rise_beyond * by_thickness(far, beyond) - conductance) * f64::from(felt[1] == other),
                ]
            }
            Self::Upstream { extent, conductance, .. } => {
                let (upstream, level) = if head > other { (own_extent(row)?, head) } else { (extent, other) };
                let ((thickness, rise), by_thickness) = (wet(upstream, level), conductance / upstream.thickness);
                let by_heads = if head > other { [rise * by_thickness, 0.0] } else { [0.0, rise * by_thickness] };
                of_face(thickness * by_thickness, by_heads)
            }
            Self::Fall { is_upper: true, fall, .. } => fall.flow(head, other).1,
            Self::Fall { is_upper: false, fall, .. } => {
                let [by_upper, by_lower] = fall.flow(other, head).1;
                [-by_lower, -by_upper]
            }
            Self::Boundary { floor, .. } if head < floor => [0.0; 2],
            Self::Support { level, .. } if head > level => [0.0; 2],
            Self::Evapotranspiration { surface, depth, .. } if !(surface - depth..=surface).contains(&head) => [0.0; 2],
            Self::Store { extent, elastic, .. } if !extent.holds(head, 0.0..1.0) => {
                [if head < extent.bottom { 0.0 } else { elastic }, 0.0]
            }
            _ => return None,
        })
    }
}
