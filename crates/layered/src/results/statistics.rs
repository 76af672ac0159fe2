//! A result's statistics through time: over which steps they go, and their pieces.

use std::str::FromStr;

use bytes::Bytes;
use freewheel_model::{
    Grid, Origin, Result,
    statistics::{Statistic, Sums},
};
use serde::{Deserialize, Serialize};

use super::{Content, Geometry, Piece, Timetable, Variable};
use crate::invalid;

/// Which steps are summed together. A step belongs where its middle lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Interval {
    Month,
    Year,
    All,
}

impl FromStr for Interval {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        serde_json::from_value(name.into()).map_err(|_| "choose from month, year, all")
    }
}

impl Timetable {
    /// A step's duration, and a number for the interval that it is in.
    pub fn place_of(&self, step: u32, by: Interval) -> Result<(f64, i64)> {
        let Self { start, ends, .. } = self.of_step(step).ok_or_else(|| invalid!("the model has no step {step}"))?;
        Ok((ends[0] - start, self.interval_at(start.midpoint(ends[0]), by)?))
    }

    /// The steps with which an interval ends. The last is one only if no more of its interval can be appended.
    pub fn ends_of(&self, by: Interval) -> Result<Vec<u32>> {
        let steps = (self.first_step..).take(self.ends.len());
        let mut places = steps.map(|step| self.place_of(step, by)).collect::<Result<Vec<_>>>()?;
        if let Some((end, &(duration, _))) = self.ends.last().zip(places.last()) {
            places.push((duration, self.interval_at(end + 1e-3 * duration, by)?));
        }
        Ok((self.first_step..).zip(places.windows(2)).filter(|(_, it)| it[0].1 != it[1].1).map(|it| it.0).collect())
    }

    fn interval_at(&self, time: f64, by: Interval) -> Result<i64> {
        match (by, self.dates.as_ref().and_then(|dates| dates.months_at(time))) {
            (Interval::All, _) => Ok(0),
            (Interval::Month, Some(months)) => Ok(months),
            (Interval::Year, Some(months)) => Ok(months.div_euclid(12)),
            (_, None) => {
                Err(invalid!("statistics by month or year need dates for `time`; without those, ask for `all`"))
            }
        }
    }
}

impl Piece {
    /// Gives a block's pieces the statistics that are wanted. No tile keeps the land's surface, so that is read from the store.
    pub fn add_statistics(
        pieces: &mut [Self],
        (grid, origin): (Grid, &Origin),
        (ids, sums): (&[u64], Bytes),
        content: &Content,
    ) -> Result<()> {
        let misfit = || invalid!("the statistics do not fit the block's rows");
        let (sums, mut tops) = (Sums::from_bytes(sums).ok_or_else(misfit)?, Vec::new());
        let columns = Vec::from_iter(
            ids.chunk_by(|&one, &other| one / u64::from(grid.layers) == other / u64::from(grid.layers)).map(|it| it[0]),
        );
        for variable in Variable::STATISTICS.into_iter().filter(|&it| content.has(it)) {
            let statistic = match variable {
                Variable::OfDepth(Statistic::Lowest) => Statistic::Highest,
                Variable::OfDepth(Statistic::Highest) => Statistic::Lowest,
                Variable::OfHead(statistic) | Variable::OfDepth(statistic) => statistic,
                _ => unreachable!("it is a statistic"),
            };
            let all =
                Some(sums.of(statistic)).filter(|all| all.len() == ids.len() + columns.len()).ok_or_else(misfit)?;
            let (heads, levels) = all.split_at(ids.len());
            let (ids, values) = if variable.has_layers() { (ids, heads) } else { (&*columns, levels) };
            for (at, piece) in pieces.iter_mut().enumerate() {
                let mut raster = Self::of_cells(grid, &piece.window, ids, [(variable, 0, values)]).rasters.remove(0);
                if !variable.has_layers() {
                    if tops.len() == at {
                        tops.push(Geometry::read(origin, &piece.window, at == 0)?.top);
                    }
                    let depth =
                        |(level, top): (&f64, &f64)| if statistic == Statistic::Trend { -level } else { top - level };
                    raster.values = raster.values.iter().zip(&tops[at]).map(depth).collect();
                }
                piece.rasters.push(raster);
            }
        }
        Ok(())
    }
}
