//! Each point's row number in the whole system.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

use super::tile_rows::Points;
use crate::Slab;

/// A tile's follow from its columns. They are listed, at 8 bytes each, only once they are used as a slice.
#[derive(Clone, Debug)]
pub struct Ids(Form);

#[derive(Clone, Debug)]
enum Form {
    Listed(Slab<u64>),
    OfTile(Arc<Points>, Arc<OnceLock<Slab<u64>>>),
}

impl Ids {
    pub(super) fn of_tile(points: Arc<Points>) -> Self {
        Self(Form::OfTile(points, Arc::default()))
    }

    pub fn len(&self) -> usize {
        match &self.0 {
            Form::Listed(ids) => ids.len(),
            Form::OfTile(points, _) => points.count as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// For a tile this takes a search.
    #[inline]
    pub fn at(&self, point: usize) -> u64 {
        match &self.0 {
            Form::Listed(ids) => ids[point],
            Form::OfTile(points, _) => points.id(point as u32),
        }
    }

    /// All of them, in a list that is not kept.
    pub fn listed(&self) -> Slab<u64> {
        match &self.0 {
            Form::Listed(ids) => ids.clone(),
            Form::OfTile(points, kept) => kept.get().cloned().unwrap_or_else(|| points.ids().into()),
        }
    }

    pub fn is_expanded(&self) -> bool {
        !matches!(&self.0, Form::OfTile(_, kept) if kept.get().is_none())
    }
}

impl Deref for Ids {
    type Target = [u64];

    #[inline]
    fn deref(&self) -> &[u64] {
        match &self.0 {
            Form::Listed(ids) => ids,
            Form::OfTile(points, kept) => kept.get_or_init(|| points.ids().into()),
        }
    }
}

impl PartialEq for Ids {
    fn eq(&self, other: &Self) -> bool {
        self.listed() == other.listed()
    }
}

impl<T: Into<Slab<u64>>> From<T> for Ids {
    fn from(ids: T) -> Self {
        Self(Form::Listed(ids.into()))
    }
}

impl FromIterator<u64> for Ids {
    fn from_iter<I: IntoIterator<Item = u64>>(ids: I) -> Self {
        Slab::from_iter(ids).into()
    }
}
