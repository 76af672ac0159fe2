//! A tile's stored form: its arrays one after another, which are used where they lie.

use freewheel_numerics::{ArrayReader, ArrayWriter};

use super::{Boundaries, Columns, Evapotranspirations, FixedFaces, HeldCells, Stores, Supports, Tile, WaterTable};
use crate::Packed;

impl Tile {
    /// What is stored besides its arrays: its first row, its formulation, and the layers of its water tables.
    pub fn header(&self) -> Vec<u32> {
        let layers = self.tables.iter().map(|table| table.layer as u32);
        [self.columns.first_row, self.is_upstream.into()].into_iter().chain(layers).collect()
    }

    /// Only one that was [assembled](Self::assemble) is stored, and none that was read from a matrix.
    pub fn write<'a>(&'a self, header: &'a [u32], to: &mut ArrayWriter<'a>) {
        let Self { columns, roles, east, south, below, tables, storage, .. } = self;
        to.push(header).push(&columns.starts).push(&columns.x).push(&columns.first_points);
        to.push(roles);
        [east, south, below].into_iter().for_each(|faces| faces.write(to));
        for WaterTable { bottom, thickness, half_x, half_y, wall_east, wall_south, pores, .. } in tables {
            [bottom, thickness, half_x].into_iter().for_each(|numbers| numbers.write(to));
            if half_y == half_x {
                to.push::<f64>(&[]);
            } else {
                half_y.write(to);
            }
            to.push(wall_east).push(wall_south).push(pores);
        }
        self.held.write(to);
        self.leaks.write(to);
        self.boundaries.write(to);
        self.evapotranspiration.write(to);
        self.supports.write(to);
        self.fixed_faces.write(to);
        let [elastic, datum] = storage.as_ref().map_or([&[][..]; 2], |it| [&*it.elastic, &*it.datum]);
        to.push(elastic).push(datum);
    }

    /// It must be [checked](Self::check) before it is used.
    pub fn read(from: &mut ArrayReader) -> Option<Self> {
        let header = from.take::<u32>()?;
        let &[first_row, is_upstream @ (0 | 1), ref layers @ ..] = &*header else { return None };
        let columns = Columns { first_row, starts: from.take()?, x: from.take()?, first_points: from.take()? };
        let (roles, east, south, below) =
            (from.take::<u8>()?, Packed::take(from)?, Packed::take(from)?, Packed::take(from)?);
        let table = |&layer: &u32| {
            let [bottom, thickness, half_x, half_y] =
                [Packed::take(from)?, Packed::take(from)?, Packed::take(from)?, Packed::take(from)?];
            (half_y != half_x).then_some(())?;
            let half_y = if half_y.is_empty() { half_x.clone() } else { half_y };
            let (layer, wall_east, wall_south, pores) = (layer as usize, from.take()?, from.take()?, from.take()?);
            Some(WaterTable { layer, bottom, thickness, half_x, half_y, wall_east, wall_south, pores })
        };
        Some(Self {
            layers: roles.len().checked_div(columns.len())?,
            columns,
            roles,
            east,
            south,
            below,
            tables: layers.iter().map(table).collect::<Option<_>>()?,
            is_upstream: is_upstream == 1,
            held: HeldCells::read(from)?,
            leaks: Boundaries::read(from)?,
            boundaries: Boundaries::read(from)?,
            evapotranspiration: Evapotranspirations::read(from)?,
            supports: Supports::read(from)?,
            fixed_faces: FixedFaces::read(from)?,
            storage: Some(Stores { elastic: from.take()?, datum: from.take()? }).filter(|it| *it != Stores::default()),
            ..Self::default()
        })
    }
}
