//! Reading [observations](Observation) of a result. Any that need a store are read by a worker, and only their values travel.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use freewheel_layered::{
    Borehole, Opening,
    results::{Content, Frame, Gains, Variable, Zones},
};
use freewheel_model::{Hash, Layout, Tile};
use futures::future::OptionFuture;

use super::{
    Call, Client, Progress, ReadBy, Reader,
    assembly::{origin, reopen_grid},
    copies::Survey,
};
use crate::{
    Error, Result, blocking,
    json::{
        Budget, Cells, Fitted, MOST_VALUES, Model, Observation, ObservedFlow, ObservedReach as Reach, Selection, Which,
    },
};

/// A request holds so many with room to spare.
const FITTED_AT_ONCE: usize = 20_000;
/// A longer list has its single cells packed.
const MOST_UNPACKED: usize = 2048;

impl Client {
    /// Checks them against a model. A slip must not show only after hours of work.
    pub async fn fit(&self, observations: &[Observation], model: &Model, layout: &Layout) -> Result<Fitted> {
        let needs_store = |it: &Observation| !matches!(it, Observation::Zone(_) | Observation::Cells(_));
        if !observations.iter().any(needs_store) && layout.origin.as_ref().is_none_or(|it| it.step != Some(0)) {
            return self.fit_here(observations.to_vec(), model, layout).await;
        }
        let (mut all, path) = (Fitted::default(), format!("/v1/models/{}/observations", model.id));
        for some in observations.chunks(FITTED_AT_ONCE).chain(observations.is_empty().then_some(observations)) {
            let Fitted { observations, values, steps } = self.ask(Call::post(&path, &some).slow()).await?;
            all.observations.extend(observations);
            (all.values, all.steps) = (all.values + values, steps);
        }
        Ok(all)
    }

    /// To be called where the stores can be read.
    pub async fn fit_here(&self, given: Vec<Observation>, model: &Model, layout: &Layout) -> Result<Fitted> {
        Observation::check_room_to_unpack(&given)?;
        model.check_axes(layout, given.iter().filter_map(Observation::zone))?;
        let has_steps = layout.origin.as_ref().is_some_and(|it| it.step == Some(0));
        let has_places = given.iter().any(|it| matches!(it, Observation::Well(_) | Observation::Table(_)));
        let aquifer = if has_steps || has_places { Some(reopen_grid(origin(layout)?).await?) } else { None };
        let aquifer = || aquifer.as_ref().expect("it has places or steps");
        let mut fitted = Fitted { steps: if has_steps { aquifer().steps() as u32 } else { 0 }, ..Fitted::default() };
        let (packs, mut singles, mut hashes) = (given.len() > MOST_UNPACKED, Vec::new(), BTreeMap::new());
        for mut observation in given {
            let (count, single) = match &mut observation {
                Observation::Zone(zone) => {
                    let bounds = zone.within(layout)?;
                    let count = bounds.unknowns().take((MOST_VALUES + 1).saturating_sub(fitted.values).max(2)).count();
                    (count, bounds.unknowns().next().filter(|_| count == 1))
                }
                Observation::Cells(cells) => {
                    let zones = cells.zones()?;
                    zones.iter().try_for_each(|zone| zone.within(layout).map(drop))?;
                    (zones.len(), None)
                }
                Observation::Well(well) => (1, aquifer().unknown_at(&well.borehole()?)?),
                Observation::Table(table) => match aquifer().length_of("observation") {
                    0 => return Err(Error::invalid("the model has no table of observations")),
                    rows => {
                        table.hash = Some(hash_of_table(layout, table.hash).await?);
                        (rows as usize, None)
                    }
                },
                Observation::Flow(flow) => match origin(layout).and(flow.within(layout))?.0 {
                    Reach::Zones(path, zones) => {
                        if !hashes.contains_key(path) {
                            hashes.insert(path.to_owned(), self.open_zones(layout, path, flow.hash).await?.1);
                        }
                        flow.hash = Some(hashes[path]);
                        ((zones.end - zones.start) as usize, None)
                    }
                    _ => (1, None),
                },
            };
            fitted.values = fitted.values.saturating_add(count);
            match single.filter(|_| packs) {
                Some(unknown) => singles.push(unknown),
                None => fitted.observations.extend(packed(&mut singles).into_iter().chain([observation])),
            }
        }
        fitted.observations.extend(packed(&mut singles));
        let too_many = || Error::invalid(format!("ask for at most {MOST_VALUES} values at a time"));
        Some(fitted).filter(|it| it.values <= MOST_VALUES).ok_or_else(too_many)
    }

    async fn open_zones(&self, layout: &Layout, path: &str, pinned: Option<Hash>) -> Result<(Arc<Zones>, Hash)> {
        let hash = self.hash_of_zones(layout, path, pinned).await?;
        let (origin, legend, path) = (origin(layout)?.clone(), layout.legend.clone(), path.to_owned());
        let grid = layout.grid.expect("it has an origin");
        blocking(move || Ok((Zones::open(&path, Frame::read(Some(&origin), grid, legend)?)?.into(), hash))).await
    }

    async fn hash_of_zones(&self, layout: &Layout, path: &str, pinned: Option<Hash>) -> Result<Hash> {
        let hash = self.compare_copies(layout, path, Survey::PLAIN).await?.hash();
        let changed = || Error::invalid(format!("{path} has changed since its series was begun; run the series again"));
        Some(hash).filter(|&hash| pinned.is_none_or(|it| it == hash)).ok_or_else(changed)
    }

    /// The values of each in turn. An inactive cell has none.
    pub async fn observed(&self, job: u64, observations: &[Observation]) -> Result<Vec<Option<f64>>> {
        match observations.iter().map(Observation::zone).collect::<Option<Vec<_>>>() {
            Some(zones) if zones.is_empty() => Ok(Vec::new()),
            Some(zones) => self.reader(job, Which::default()).await?.zones(&zones).await,
            None => self.ask(Call::post(format!("/v1/jobs/{job}/observations"), &observations).slow()).await,
        }
    }
}

/// Of the store's table of observations as it is now, which no load pins.
async fn hash_of_table(layout: &Layout, pinned: Option<Hash>) -> Result<Hash> {
    let aquifer = reopen_grid(origin(layout)?).await?;
    let row = |Borehole { y, x, opening, .. }| match opening {
        Opening::Layer(layer) => [y, x, layer, f64::INFINITY],
        Opening::Screen { top, bottom } => [y, x, top, bottom],
    };
    let rows = blocking(move || Ok(aquifer.observations()?)).await?.into_iter().flat_map(row);
    let hash = Hash::of(&Vec::from_iter(rows.flat_map(f64::to_le_bytes)));
    let changed =
        || Error::invalid("the table of observations has changed since its series was begun; run the series again");
    Some(hash).filter(|&hash| pinned.is_none_or(|it| it == hash)).ok_or_else(changed)
}

fn packed(singles: &mut Vec<u64>) -> Option<Observation> {
    (!singles.is_empty()).then(|| Observation::Cells(Cells::of(&std::mem::take(singles))))
}

impl Reader {
    /// To be called where the stores can be read. All of one kind are read together.
    pub async fn observe(&self, observations: &[Observation]) -> Result<Vec<Option<f64>>> {
        Observation::check_room_to_unpack(observations)?;
        let (mut zones, mut selection, mut flows) = (Vec::new(), Selection::default(), Vec::new());
        for observation in observations {
            match observation {
                Observation::Zone(zone) => zones.push(*zone),
                Observation::Cells(cells) => zones.extend(cells.zones()?),
                Observation::Well(well) => selection.wells.push(well.clone()),
                Observation::Table(_) => selection.observations = true,
                Observation::Flow(flow) => flows.push(flow),
            }
        }
        let (wells, has_places) = (selection.wells.len(), selection.observations || !selection.wells.is_empty());
        let heads =
            async { OptionFuture::from(has_places.then(|| self.heads(selection, ReadBy::Workers))).await.transpose() };
        let (cells, heads, flows) = tokio::try_join!(self.zones(&zones), heads, self.flows(&flows))?;
        let mut table = heads.unwrap_or_default().head;
        let (mut cells, mut wells) = (cells.into_iter(), table.split_off(table.len() - wells).into_iter());
        let (mut flows, mut values) = (flows.into_iter(), Vec::new());
        for observation in observations {
            match observation {
                Observation::Zone(zone) => {
                    values.extend(cells.by_ref().take(zone.within(&self.layout)?.unknowns().count()))
                }
                Observation::Cells(packed) => values.extend(cells.by_ref().take(packed.zones()?.len())),
                Observation::Well(_) => values.extend(wells.next()),
                Observation::Table(pinned) => {
                    if pinned.hash.is_some() {
                        hash_of_table(&self.layout, pinned.hash).await?;
                    }
                    values.extend(&table)
                }
                Observation::Flow(_) => values.extend(flows.next().into_iter().flatten().map(Some)),
            }
            if values.len() > MOST_VALUES {
                return Err(Error::invalid(format!("ask for at most {MOST_VALUES} values at a time")));
            }
        }
        Ok(values)
    }

    async fn flows(&self, flows: &[&ObservedFlow]) -> Result<Vec<Vec<f64>>> {
        let (client, layout, progress) = (&self.values.client, &*self.layout, Progress::default());
        let places = flows.iter().map(|flow| flow.within(layout)).collect::<Result<Vec<_>>>()?;
        let (mut whole, mut arrays, mut hull, mut boxed) = (None, BTreeMap::new(), None::<Tile>, BTreeSet::new());
        let mut count = 0_u64;
        for (flow, (reach, _)) in flows.iter().zip(&places) {
            match reach {
                Reach::Everywhere if whole.is_none() => whole = Some(self.budget(&progress).await?),
                Reach::Everywhere => {}
                Reach::Box(tile, _) => {
                    hull = Some(hull.as_ref().unwrap_or(tile).hull(tile));
                    boxed.insert(Variable::Gain(flow.flow));
                }
                Reach::Zones(path, zones) => {
                    count = count.saturating_add(zones.end - zones.start);
                    if count > MOST_VALUES as u64 {
                        return Err(Error::invalid(format!("ask for at most {MOST_VALUES} values at a time")));
                    } else if !arrays.contains_key(path) {
                        let (zones, hash) = client.open_zones(layout, path, flow.hash).await?;
                        let budgets = self.zone_budgets(&zones, &progress).await?;
                        client.hash_of_zones(layout, path, Some(hash)).await?;
                        arrays.insert(
                            path,
                            BTreeMap::from_iter(budgets.into_iter().map(|it| (it.zone as u64, it.boundaries))),
                        );
                    }
                }
            }
        }
        let content = Content::Only(boxed.into_iter().collect());
        if hull.is_some() {
            self.grid_for(&content).await?;
        }
        let pieces = self.pieces(&content, hull.as_slice()).await?;
        let boxes = Vec::from_iter(flows.iter().zip(&places).filter_map(|(flow, (reach, system))| match reach {
            Reach::Box(tile, layers) => Some((flow.flow, *system, tile.clone(), layers.clone())),
            _ => None,
        }));
        let sum = move || {
            let gains = Gains::of(pieces.iter().flatten());
            Ok(Vec::from_iter(
                boxes.iter().map(|(flow, system, tile, layers)| gains.within(*flow, *system, tile, layers)),
            ))
        };
        let mut sums = blocking(sum).await?.into_iter();
        let values = |(flow, (reach, system)): (&&ObservedFlow, &(Reach, _))| {
            let net = |budget| net_inflow(budget, flow, *system).unwrap_or(0.0);
            match reach {
                Reach::Everywhere => vec![net(whole.as_ref())],
                Reach::Box(..) => Vec::from_iter(sums.next()),
                Reach::Zones(path, zones) => zones.clone().map(|zone| net(arrays[path].get(&zone))).collect(),
            }
        };
        Ok(flows.iter().zip(&places).map(values).collect())
    }
}

fn net_inflow(budget: Option<&Budget>, flow: &ObservedFlow, system: Option<usize>) -> Option<f64> {
    let line = budget?.0.get(&flow.flow)?;
    system.map_or(Some(line.inflow - line.outflow), |at| line.systems.get(at).map(|it| it.inflow - it.outflow))
}
