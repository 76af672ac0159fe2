//! What the owner of a body and its neighbours tell each other. Each letter is a state.

use freewheel_numerics::grid::Place;
use serde::{Deserialize, Serialize};

use super::stacks::Stack;

/// The answer to a list of squares: the columns in them that the sender owns and the asker's frame lacks.
#[derive(Serialize, Deserialize)]
pub(super) struct Columns {
    pub squares: Vec<Place>,
    pub stacks: Vec<Stack>,
}

/// Those of some columns.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Heads {
    /// Each run of columns along a row, as its first place, its length, and the number of cells in each.
    runs: Vec<(Place, u32, u8)>,
    heads: Vec<f64>,
}

impl Heads {
    pub fn push(&mut self, place: Place, heads: impl Iterator<Item = f64>) {
        let before = self.heads.len();
        self.heads.extend(heads);
        let cells = (self.heads.len() - before) as u8;
        match self.runs.last_mut() {
            Some(([y, x], length, each)) if place == [*y, *x + *length] && *each == cells => {
                *length += 1;
            }
            _ => self.runs.push((place, 1, cells)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn is_finite(&self) -> bool {
        self.heads.iter().all(|head| head.is_finite())
    }

    pub fn iter(&self) -> impl Iterator<Item = (Place, &[f64])> {
        let of_run = |&([y, x], length, cells): &(Place, u32, u8)| {
            (0..length).map(move |k| ([y, x.wrapping_add(k)], usize::from(cells)))
        };
        let mut rest = &self.heads[..];
        self.runs.iter().flat_map(of_run).map_while(move |(place, cells)| Some((place, rest.split_off(..cells)?)))
    }
}
