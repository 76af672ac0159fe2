//! The blocks that share an island tell each other its level, and its budget with every well at its full rate.
//!
//! An island that is overdrawn has no level to keep: it must fall until its wells fail. Nor has a drained one, unless it balances. That depends on the night, and on
//! cells in many blocks. So each passes on all that it has heard, until all have heard from all.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{
    BlockId, Patch,
    groundwater::Flow,
    kind::groundwater::{BALANCE, NEARLY_DRY, Term},
};
use serde::{Deserialize, Serialize};

use super::{Pins, drained_level, extent, labels, pinned_rows, supported, terms};
use crate::{Channel, Payload, Update};

/// By the island's number, and the block that the part is in.
type Parts = BTreeMap<u32, BTreeMap<BlockId, Part>>;

#[derive(Default)]
pub(crate) struct Census {
    parts: Parts,
    /// For each neighbour, the islands that lead into it.
    shared: BTreeMap<BlockId, BTreeSet<u32>>,
    /// The islands of which something is known that has not been passed on.
    news: BTreeSet<u32>,
    /// Those of which all is known.
    wholes: BTreeMap<u32, Option<Level>>,
}

/// Which islands a census is of.
#[derive(Clone, Copy)]
pub(crate) enum Counted {
    All,
    Undrained,
}

/// An island's cells in one block.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Part {
    inflow: f64,
    outflow: f64,
    /// Where the pin starts, if it is here, or where a drained island does.
    level: Option<f64>,
    is_drained: bool,
    /// The thickest cell that may dry, or 0.
    thickness: f64,
    is_firm: bool,
    leads_to: BTreeSet<BlockId>,
    /// Of a drained island as it starts: how firmly the best cell for a pin is tied to the others, and its id.
    firmest: Option<(f64, u64)>,
    /// An outlet takes water from it there, a well fails, or water is stranded on a dry cell. Then it must be free to fall or to rise.
    must_move: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Level {
    pub head: f64,
    /// How far the pin may drift from it. Only a water table's flows change as it moves, so nothing else drifts far.
    pub slack: f64,
    /// Some block needs the pin not to drift at all.
    pub is_firm: bool,
    /// The id of the cell by which to hold a drained island, if nothing else does.
    pin: Option<u64>,
    /// It is a pinned water table with flows. At its level, dry cells may part it into ponds that do not balance.
    may_be_parted: bool,
}

impl Census {
    /// Of the own rows, which start at `x`. Every block must make the same choice of islands.
    pub fn count(&mut self, patch: &Patch, b: &[f64], x: &[f64], pins: &Pins, counted: Counted) {
        let (labels, mut parts) = (labels(patch), BTreeMap::<u32, Part>::new());
        let neighbours = patch.neighbours.iter().filter(|_| !labels.is_empty());
        let owners = BTreeMap::from_iter(neighbours.flat_map(|it| it.imports[0].iter().map(|&at| (at, it.block))));
        for (point, &island) in labels.iter().enumerate().filter(|&(_, &island)| island > 0) {
            let level = drained_level(patch, island);
            if matches!((counted, level), (Counted::Undrained, Some(_))) {
                continue;
            }
            let part = parts.entry(island).or_insert(Part { level, is_drained: level.is_some(), ..Part::default() });
            part.leads_to.extend(patch.row(point).0.iter().filter_map(|column| owners.get(column)));
            part.inflow += b[point].max(0.0);
            part.outflow -= b[point].min(0.0);
            for term in terms(patch, point) {
                match term {
                    Term::Well { rate } => part.outflow += rate,
                    Term::Cell(cell) if cell.bottom.is_finite() => part.thickness = part.thickness.max(cell.thickness),
                    _ => {}
                }
            }
            if part.is_drained {
                let firmness = firmness(patch, point, x[point]);
                if firmness > part.firmest.map_or(0.0, |(firmest, _)| firmest) {
                    part.firmest = Some((firmness, patch.ids[point]));
                }
                part.must_move = part.must_move || must_move(patch, point, b[point], x[point]);
            }
        }
        for pin in pinned_rows(patch) {
            if let Some(part) = labels.get(pin).and_then(|island| parts.get_mut(island)) {
                part.level = Some(supported(patch, pin, x[pin]));
            }
        }
        let firm = pins.islands_to_hold_firm();
        for (island, mut part) in parts {
            part.is_firm = firm.contains(&island);
            part.leads_to.iter().for_each(|&block| _ = self.shared.entry(block).or_default().insert(island));
            self.learn(island, [(patch.block, part)].into());
        }
    }

    pub fn has_islands(&self) -> bool {
        !self.parts.is_empty()
    }

    pub fn receive(&mut self, update: Update) {
        let Payload::Bytes(message) = update.payload else { return };
        let heard = postcard::from_bytes::<Parts>(&message).unwrap_or_default();
        heard.into_iter().for_each(|(island, parts)| self.learn(island, parts));
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    pub fn pass_on(&mut self, channel: Channel, publish: &mut Vec<Update>) {
        let news = std::mem::take(&mut self.news);
        for (&block, islands) in self.shared.iter().filter(|(_, islands)| !islands.is_disjoint(&news)) {
            let parts = BTreeMap::from_iter(islands.iter().map(|island| (island, &self.parts[island])));
            publish.push(Update { peer: block.into(), channel, payload: Payload::encode(&parts) });
        }
    }

    /// Sets the own cells of every island that has a level to that. Returns false, and does nothing, until all are known.
    pub fn bring_to_levels(&self, patch: &Patch, x: &mut [f64]) -> bool {
        let is_complete = self.is_complete();
        for (point, (x, &island)) in x.iter_mut().zip(labels(patch)).enumerate().filter(|_| is_complete) {
            *x = self.level(island).flatten().map_or(*x, |level| supported(patch, point, level.head));
        }
        is_complete
    }

    /// Leaves each island that may be parted to come down from above, with only its pin at its level.
    pub fn forget_levels_that_may_part(&mut self) {
        self.wholes.values_mut().for_each(|level| _ = level.take_if(|it| it.may_be_parted));
    }

    /// Once all are known, the own rows of the drained islands that balance.
    pub fn rows_adrift(&self, patch: &Patch) -> Option<Vec<usize>> {
        let is_adrift = |island| drained_level(patch, island).is_some() && self.level(island).flatten().is_some();
        let rows = labels(patch).iter().enumerate().filter(|&(_, &island)| is_adrift(island)).map(|(row, _)| row);
        self.is_complete().then(|| rows.collect())
    }

    /// The stored rows by which to hold the drained islands that balance, and whose outlets are idle.
    pub fn pins_adrift(&self, patch: &Patch) -> Vec<usize> {
        let pins = BTreeSet::from_iter(self.wholes.values().filter_map(|level| level.as_ref()?.pin));
        (0..patch.stored_rows()).filter(|&row| !pins.is_empty() && pins.contains(&patch.ids[row])).collect()
    }

    pub fn is_complete(&self) -> bool {
        self.wholes.len() == self.parts.len()
    }

    /// Once it is known, the level that the island is to keep, if any.
    pub(super) fn level(&self, island: u32) -> Option<Option<Level>> {
        self.wholes.get(&island).copied()
    }

    fn learn(&mut self, island: u32, heard: BTreeMap<BlockId, Part>) {
        let parts = self.parts.entry(island).or_default();
        if heard.keys().all(|block| parts.contains_key(block)) {
            return;
        }
        parts.extend(heard);
        self.news.insert(island);
        if parts.values().flat_map(|part| &part.leads_to).all(|block| parts.contains_key(block)) {
            let total = |flow: fn(&Part) -> f64| parts.values().map(flow).sum::<f64>();
            let thickness = parts.values().map(|part| part.thickness).fold(0.0, f64::max);
            let flows = Flow { inflow: total(|it| it.inflow), outflow: total(|it| it.outflow) };
            let runs_dry = thickness > 0.0 && flows.outflow > (1.0 + BALANCE) * flows.inflow;
            // One that must rise to its drains comes down to them from above, as any other aquifer does.
            let has_a_level = if parts.values().any(|part| part.is_drained) { flows.balances() } else { !runs_dry };
            let slack = if thickness > 0.0 { NEARLY_DRY * thickness } else { f64::INFINITY };
            let head = parts.values().find_map(|part| part.level).filter(|_| has_a_level);
            let is_firm = parts.values().any(|part| part.is_firm);
            let firmest = parts.values().filter_map(|part| part.firmest).max_by(|one, other| one.0.total_cmp(&other.0));
            let pin = firmest.map(|(_, id)| id).filter(|_| !parts.values().any(|part| part.must_move));
            let may_be_parted = thickness > 0.0 && flows.inflow > 0.0 && !parts.values().any(|part| part.is_drained);
            self.wholes.insert(island, head.map(|head| Level { head, slack, is_firm, pin, may_be_parted }));
        }
    }
}

/// Not positive for a dry cell, which would hold nothing.
fn firmness(patch: &Patch, point: usize, head: f64) -> f64 {
    let wet = extent(patch, point).map_or(1.0, |cell| ((head - cell.bottom) / cell.thickness).min(1.0));
    wet * patch.diagonal(point)
}

fn must_move(patch: &Patch, point: usize, source: f64, head: f64) -> bool {
    let is_nearly_dry = extent(patch, point).is_some_and(|it| head < it.bottom + NEARLY_DRY * it.thickness);
    terms(patch, point).any(|term| match term {
        Term::Boundary { conductance, floor, .. } => conductance > 0.0 && head > floor,
        Term::Evapotranspiration { rate, surface, depth } => rate > 0.0 && head > surface - depth,
        Term::Well { rate } => rate > 0.0 && is_nearly_dry,
        // Without upstream weighting no film runs down a dry slope, so the water table must come up to it.
        Term::Face { .. } => source > 0.0 && is_nearly_dry,
        _ => false,
    })
}
