//! What gives water to a cell or takes it away, other than its neighbours.

use freewheel_numerics::kind::Row;

use crate::{
    Cell, Exchange,
    terms::{Extent, Term},
};

/// The part of a cell's thickness over which evapotranspiration with no extinction depth sets in.
const SUDDEN: f64 = 1e-5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stress {
    /// A depth of water for each unit of time.
    Recharge {
        rate: f64,
    },
    /// A volume for each unit of time. A negative one pumps.
    Well {
        rate: f64,
    },
    /// It leaks at a fixed rate once the head is below its bottom.
    River {
        stage: f64,
        conductance: f64,
        bottom: f64,
    },
    /// It only takes water, while the head is above its elevation.
    Drain {
        elevation: f64,
        conductance: f64,
    },
    GeneralHead {
        head: f64,
        conductance: f64,
    },
    /// Takes a depth of water for each unit of time while the head is above the `surface`. Below that it takes less in
    /// proportion, and nothing from the extinction `depth` on. Several on one cell make a curve of segments.
    Evapotranspiration {
        rate: f64,
        surface: f64,
        depth: f64,
    },
    Storage(Storage),
}

/// What a cell gives up or takes in during one implicit time step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Storage {
    /// The specific storage times the cell's thickness.
    pub coefficient: f64,
    /// Absent if the cell stores water as a confined one does, however low its head.
    pub specific_yield: Option<f64>,
    pub past_head: f64,
    pub duration: f64,
}

/// A cell's storage, as it appears in one time step's equation. Both numbers are for each unit of the step's duration.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reservoir {
    /// The volume that it takes in for each unit by which its head rises, while it is wet through.
    pub elastic: f64,
    /// Where a convertible cell lies, and the same volume for its pores.
    pub water_table: Option<(Extent, f64)>,
}

impl Storage {
    #[inline]
    pub fn reservoir(self, cell: &Cell) -> Reservoir {
        let volume = |part: f64| part * cell.area / self.duration;
        let table = |specific_yield| (Extent::new(cell.bottom, cell.thickness()), volume(specific_yield));
        Reservoir { elastic: volume(self.coefficient), water_table: self.specific_yield.map(table) }
    }
}

impl Reservoir {
    /// What it holds at this head, but for a constant.
    #[inline]
    pub fn holds(self, head: f64) -> f64 {
        let Some((extent, pores)) = self.water_table else { return self.elastic * head };
        let store = Term::Store { extent, elastic: self.elastic, pores, past: 0.0 };
        store.flow(Row { entries: &[1.0], own: 0, terms: &[] }, &[head]).out.value()
    }
}

impl Stress {
    #[inline]
    pub fn exchange(&self) -> Exchange {
        match self {
            Self::Recharge { .. } => Exchange::Recharge,
            Self::Well { .. } => Exchange::Wells,
            Self::River { .. } => Exchange::Rivers,
            Self::Drain { .. } => Exchange::Drains,
            Self::GeneralHead { .. } => Exchange::GeneralHeads,
            Self::Evapotranspiration { .. } => Exchange::Evapotranspiration,
            Self::Storage(_) => Exchange::Storage,
        }
    }

    /// The lowest level to which it could draw a dry cell's head, or +∞. Wells fail before that.
    #[inline]
    pub fn draws_down_to(&self) -> f64 {
        match *self {
            Self::River { conductance: 0.0, .. }
            | Self::Drain { conductance: 0.0, .. }
            | Self::GeneralHead { conductance: 0.0, .. }
            | Self::Evapotranspiration { rate: 0.0, .. } => f64::INFINITY,
            Self::River { stage: level, .. }
            | Self::Drain { elevation: level, .. }
            | Self::GeneralHead { head: level, .. } => level,
            Self::Evapotranspiration { surface, depth, .. } => surface - depth,
            Self::Recharge { .. } | Self::Well { .. } | Self::Storage(_) => f64::INFINITY,
        }
    }

    /// With an extinction depth of 0 the whole rate would switch on at once, and a cell that gets less than that would have no head.
    /// So it rises from nothing at the surface over a sliver of the cell's `thickness`.
    #[inline]
    pub fn continuous(self, thickness: f64) -> Self {
        let Self::Evapotranspiration { rate, surface, depth: 0.0 } = self else { return self };
        let depth = SUDDEN * thickness;
        Self::Evapotranspiration { rate, surface: surface + depth, depth }
    }

    /// The error says what its values must be.
    #[inline]
    pub fn check(&self) -> Result<(), &'static str> {
        let is_amount = |number: f64| (0.0..f64::INFINITY).contains(&number);
        let (is_valid, advice) = match *self {
            Self::Recharge { rate } | Self::Well { rate } => (rate.is_finite(), "the rate must be finite"),
            Self::River { stage, conductance, bottom } => (
                stage.is_finite() && is_amount(conductance) && bottom <= stage,
                "each value must be finite, the conductance not negative, and the bottom not above the stage",
            ),
            Self::Drain { elevation: level, conductance } | Self::GeneralHead { head: level, conductance } => (
                level.is_finite() && is_amount(conductance),
                "each value must be finite, and the conductance not negative",
            ),
            Self::Evapotranspiration { rate, surface, depth } => (
                rate == 0.0 || is_amount(rate) && surface.is_finite() && is_amount(depth),
                "each value must be finite, and neither the rate nor the extinction depth negative",
            ),
            Self::Storage(Storage { coefficient, specific_yield, past_head, duration }) => (
                [coefficient, specific_yield.unwrap_or(0.0), 1.0 / duration].into_iter().all(is_amount)
                    && past_head.is_finite(),
                "it needs an initial head, a specific storage of 0 or more and, if it is convertible, such a specific yield",
            ),
        };
        if is_valid { Ok(()) } else { Err(advice) }
    }
}
