//! The equations of a time step, which bind its certificate to the heads before it.
//!
//! A step's right-hand side is not stored. Each block makes its own rows of it from two stored vectors: the step's
//! *forcing*, and its *past*, which is the certified result of the step before. Both hashes go into the tally, so a block
//! that started from any other heads voids the snapshot.

use bytes::Bytes;
use freewheel_model::{Hash, Slab, groundwater::Reservoirs};

use crate::Equations;

impl Equations {
    /// Takes the present right-hand side for a step's forcing. `rows` are the patch as it was stored, and `past` has the
    /// stored heads of its own rows. The overlap, which no tally reads, is left with its forcing alone.
    /// The steps of formats up to 10 are checked by their own rule, which `resets_lone_cells`.
    ///
    /// Returns `None` if the rows store no water, or the heads are not theirs.
    pub fn after(self, rows: &Bytes, past: Bytes, past_hash: Hash, resets_lone_cells: bool) -> Option<Self> {
        let past = Slab::<f64>::from_bytes(past).filter(|past| past.len() == self.patch.own_rows())?;
        let reservoirs = Reservoirs::of(&self.patch, rows)?;
        let rhs = if resets_lone_cells {
            reservoirs.with_held(&self.rhs, &past)?.into()
        } else {
            reservoirs.rhs_after(&self.rhs, &past)?
        };
        Some(Self { rhs, rhs_hash: Self::step_hash(self.rhs_hash, past_hash), ..self })
    }

    /// What stands for the hash of one block's right-hand side in a time step.
    fn step_hash(forcing: Hash, past: Hash) -> Hash {
        Hash::of_list(&[forcing, past])
    }

    /// The hashes that a job's tallies must have used: those of its stored right-hand side, joined with any past's.
    pub fn rhs_hashes(stored: &[Hash], past: Option<&[Hash]>) -> Vec<Hash> {
        let Some(past) = past else { return stored.to_vec() };
        stored.iter().zip(past).map(|(&forcing, &past)| Self::step_hash(forcing, past)).collect()
    }
}
