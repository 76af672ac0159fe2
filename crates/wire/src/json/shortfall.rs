//! The wells that got less than they asked for, because their cells ran dry or are inactive.

use freewheel_model::{InactiveWells, Layout, groundwater::Exchange};
use freewheel_protocol::BlobName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The wells of a result that got less than they asked for. Rates are volumes for each unit of time, and none is negative.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    /// How many they are.
    pub count: u64,
    /// How much less they got, together.
    pub total: f64,
    /// The one that lacks most comes first. If they are fewer than `count`, the rest found no room.
    pub wells: Vec<ShortWell>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ShortWell {
    /// Its place along the model's dimension `well`, from 0, and its name there.
    pub well: Option<u32>,
    pub name: Option<String>,
    /// Its cell in a layered model's own terms, such as `layer 2, y 450.0, x 50.0`.
    pub place: Option<String>,
    /// The number of its cell: of a screen's, the highest that fell short.
    pub unknown: u64,
    /// On a layered model, these three count from 0, as in a zone.
    pub row: Option<u32>,
    pub column: Option<u32>,
    pub layer: Option<u32>,
    /// Its line in the budget: `wells`, or `edits`.
    #[schema(value_type = String)]
    pub boundary: Exchange,
    pub asked: f64,
    pub got: f64,
}

/// What one block's short wells are found from.
#[derive(Debug, Serialize, Deserialize)]
pub struct BlockShortfall {
    pub model: u64,
    pub rows: BlobName,
    pub rhs: BlobName,
    pub heads: BlobName,
    pub most: usize,
}

impl Shortfall {
    /// An edit may withdraw from every cell of a layer, so a list that nobody has asked for by name must have an end.
    pub const MOST_LISTED: usize = 100_000;

    pub fn of(wells: Vec<ShortWell>) -> Self {
        Self { count: wells.len() as u64, total: wells.iter().fold(0.0, |sum, it| sum + it.lack()), wells }
    }

    pub fn of_inactive(&InactiveWells { count, total, ref listed }: &InactiveWells, layout: &Layout) -> Self {
        let well = |&(unknown, asked)| ShortWell::new(layout, unknown, Exchange::Edits, asked, 0.0);
        Self { count, total, wells: listed.iter().map(well).collect() }
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.total += other.total;
        self.wells.extend(other.wells);
    }

    /// Puts the wells in order, and lists at most so many.
    pub fn listing(mut self, most: usize) -> Self {
        self.wells.sort_by(|one, other| other.lack().total_cmp(&one.lack()).then(one.unknown.cmp(&other.unknown)));
        self.wells.truncate(most);
        self
    }
}

impl ShortWell {
    pub fn new(layout: &Layout, unknown: u64, boundary: Exchange, asked: f64, got: f64) -> Self {
        let [row, column, layer] = layout.grid.map_or([None; 3], |grid| <[u32; 3]>::from(grid.cell(unknown)).map(Some));
        Self {
            well: None,
            name: None,
            place: layout.place_of(unknown),
            unknown,
            row,
            column,
            layer,
            boundary,
            asked,
            got,
        }
    }

    pub fn lack(&self) -> f64 {
        self.asked - self.got
    }
}
