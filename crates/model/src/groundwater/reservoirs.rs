//! What each of a block's cells can store, which is all that joins one time step to the next.
//!
//! A transient model's rows are the same for every step of one length. The water that was in storage before a step goes
//! into its right-hand side, and is found from the heads of that time and these numbers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Reservoir, tile::Role};
use crate::{Patch, Slab, kind::groundwater::Extent};

/// One [`Reservoir`] for each stored row. A tile has them as its [storage](super::tile::Stores). Other rows have them
/// at the start of their annex.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reservoirs {
    elastic: Vec<f64>,
    /// The rows that have a water table, in order, with its bottom, its thickness and its pores.
    water_tables: Vec<(u32, [f64; 3])>,
    /// The rows whose cells are joined to nothing, and so keep their past heads, with their diagonals. Only a tile tells.
    #[serde(skip)]
    isolated: Vec<(usize, f64)>,
}

impl Reservoirs {
    /// Those of a block's stored rows, if they are a transient model's.
    pub fn of(patch: &Patch, rows: &Bytes) -> Option<Self> {
        Self::of_tile(patch).or_else(|| Self::of_annex(rows))
    }

    /// A tile with no free cell, as at sea, has no storage even in a time step. Its reservoirs hold nothing.
    pub fn of_tile(patch: &Patch) -> Option<Self> {
        let (tile, _) = patch.stored_tile()?;
        (tile.storage.is_some() || !(0..tile.cells()).any(|cell| tile.role(cell).is_free())).then_some(())?;
        // The tile's cells come by layers, so each water table's place in the list is counted first.
        let (mut elastic, mut places) = (vec![0.0; patch.stored_rows()], Vec::new());
        if !tile.tables.is_empty() {
            places = vec![0_u32; patch.stored_rows() + 1];
            tile.for_each_point(|cell, point| {
                if tile.role(cell) == Role::Convertible {
                    places[point + 1] = 1;
                }
            });
            (1..places.len()).for_each(|point| places[point] += places[point - 1]);
        }
        let mut water_tables = vec![(0, [0.0; 3]); places.last().map_or(0, |&count| count as usize)];
        tile.for_each_active(|layer, column, point| {
            let Some(reservoir) = tile.reservoir(layer, column) else { return };
            elastic[point] = reservoir.elastic;
            if let Some((it, pores)) = reservoir.water_table {
                water_tables[places[point] as usize] = (point as u32, [it.bottom, it.thickness, pores]);
            }
        });
        let isolated = tile.held.iter().filter(|held| tile.role(held.cell as usize) == Role::Isolated);
        let isolated = isolated.map(|held| (tile.point(held.cell as usize) as usize, held.weight)).collect();
        Some(Self { elastic, water_tables, isolated })
    }

    fn of_annex(rows: &Bytes) -> Option<Self> {
        let (reservoirs, _) = postcard::take_from_bytes::<Self>(&Patch::annex(rows)?).ok()?;
        (!reservoirs.elastic.is_empty()).then_some(reservoirs)
    }

    /// An annex with these and nothing else.
    pub fn annex(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("they are plain data")
    }

    /// Adds the next row's.
    pub fn push(&mut self, reservoir: Reservoir) {
        if let Some((Extent { bottom, thickness, .. }, pores)) = reservoir.water_table {
            self.water_tables.push((self.elastic.len() as u32, [bottom, thickness, pores]));
        }
        self.elastic.push(reservoir.elastic);
    }

    /// What the first rows' cells have in storage at these heads.
    pub fn hold(&self, heads: &[f64]) -> Option<Slab<f64>> {
        Some(Slab::from(self.with_held(&vec![0.0; self.elastic.len()], heads)?).split_to(heads.len()))
    }

    /// The right-hand side of a time step: its `forcing`, plus what each cell held at its `past` head. A cell that is joined to
    /// nothing is held at that head.
    ///
    /// The heads may stop short, as after the block's own rows, and the later rows then have their forcing alone.
    /// Returns `None` if the vectors are not of these rows.
    pub fn rhs_after(&self, forcing: &[f64], past: &[f64]) -> Option<Slab<f64>> {
        let mut rhs = self.with_held(forcing, past)?;
        for &(point, weight) in self.isolated.iter().filter(|&&(point, _)| point < past.len()) {
            rhs[point] = weight * past[point];
        }
        Some(rhs.into())
    }

    /// The `forcing`, plus what each cell held at its `past` head.
    pub fn with_held(&self, forcing: &[f64], past: &[f64]) -> Option<Vec<f64>> {
        if forcing.len() != self.elastic.len() || past.len() > forcing.len() {
            return None;
        }
        let (mut rhs, mut water_tables) = (forcing.to_vec(), self.water_tables.iter().peekable());
        for (point, ((b, &elastic), &head)) in (0..).zip(rhs.iter_mut().zip(&self.elastic).zip(past)) {
            let water_table = water_tables.next_if(|&&(at, _)| at == point);
            let water_table =
                water_table.map(|&(_, [bottom, thickness, pores])| (Extent::new(bottom, thickness), pores));
            *b += Reservoir { elastic, water_table }.holds(head);
        }
        Some(rhs)
    }
}
