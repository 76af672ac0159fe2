use std::collections::BTreeSet;

use freewheel_model::{Gallery, SiteShare};

use super::*;
use crate::{Pool, room::FreeMemory};

/// One site of a basin, on workers of which every fourth is five times slower.
struct Site {
    layout: Layout,
    machines: Vec<String>,
    speeds: Vec<f64>,
    placement: Placement,
}

fn worker(number: usize) -> WorkerId {
    WorkerId::at(([127, 0, 0, 1], number as u16).into())
}

fn candidates<'a>(machines: &'a [String], speeds: &[f64]) -> Vec<Candidate<'a>> {
    let candidate = |(number, machine): (usize, &'a String)| Candidate {
        id: worker(number),
        machine,
        rack: "",
        speed: speeds[number],
        threads: 1.0,
        can_store: true,
        is_lead: false,
    };
    machines.iter().enumerate().map(candidate).filter(|candidate| candidate.speed > 0.0).collect()
}

impl Site {
    fn new(side: u32, blocks: u32, workers: usize, workers_a_machine: usize) -> Self {
        let layout = Gallery::basin(side, 1).layout(&SiteShare::equal(["a", "b", "c"]), Some(blocks)).unwrap();
        let machines: Vec<_> = (0..workers).map(|number| format!("{:03}", number / workers_a_machine)).collect();
        let speeds: Vec<_> = (0..workers).map(|number| if number % 4 == 2 { 0.2 } else { 1.0 }).collect();
        let mut placement = Placement::new(&layout, "b", Method::GridTiers, None);
        placement.settle(&candidates(&machines, &speeds), |_| Vec::new());
        Self { layout, machines, speeds, placement }
    }

    fn full_size() -> Self {
        Self::new(15_812, 8000, 336, 16)
    }

    fn holders(&self) -> impl Fn(UnitId) -> Vec<WorkerId> + use<> {
        let units = self.placement.units.clone();
        move |unit| units[&unit].home.into_iter().chain(units[&unit].mirror).collect()
    }

    fn respect_memory(&mut self, pool_of: impl Fn(usize) -> Pool) -> bool {
        let (pools, holders) = (Vec::from_iter((0..self.speeds.len()).map(|number| [pool_of(number)])), self.holders());
        let free = FreeMemory::new((0..).map(worker).zip(pools.iter().map(|pools| &pools[..])));
        self.placement.respect_memory(free, &candidates(&self.machines, &self.speeds), &[], |_| None, holders)
    }

    fn units_of(&self, number: usize) -> Vec<UnitId> {
        let own = self.placement.units.iter().filter(|(_, place)| place.home == Some(worker(number)));
        own.map(|(&unit, _)| unit).collect()
    }

    /// Over its blocks alone: upper units take turns with them, whatever they weigh.
    fn slowest_sweep(&self) -> f64 {
        let blocks = |number| self.units_of(number).into_iter().filter(|unit| unit.tier == 0);
        let weight = |number| blocks(number).map(|unit| self.placement.units[&unit].weight).sum::<f64>();
        (0..self.speeds.len()).map(|number| weight(number) / self.speeds[number]).fold(0.0, f64::max)
    }

    /// The mean number of other workers that one exchanges rings with.
    fn peers(&self) -> f64 {
        let grid = self.layout.grid.unwrap();
        let tile =
            |(unit, place): (&UnitId, &Place)| Some((self.layout.block(unit.block()?).tile.clone()?, place.home?));
        let tiles: Vec<_> = self.placement.units.iter().filter_map(tile).collect();
        let mut pairs = BTreeSet::new();
        for (tile, home) in &tiles {
            let patch = grid.around(tile, 1);
            let touching = tiles.iter().filter(|(other, at)| at != home && patch.intersection(other).area() > 0);
            pairs.extend(touching.map(|(_, at)| (*home, *at)));
        }
        pairs.len() as f64 / tiles.iter().map(|(_, home)| home).collect::<BTreeSet<_>>().len() as f64
    }
}

#[test]
fn a_worker_has_few_peers_and_a_fair_share() {
    let site = Site::full_size();
    assert!(site.peers() < 8.0, "{}", site.peers());
    let weight: f64 = site.placement.units.values().map(|place| place.weight).sum();
    assert!(site.slowest_sweep() < 1.25 * weight / site.speeds.iter().sum::<f64>());
}

#[test]
fn a_new_lead_finds_the_runs_again_from_who_has_the_rows() {
    let mut site = Site::full_size();
    let (holders, peers, sweep) = (site.holders(), site.peers(), site.slowest_sweep());
    site.placement = Placement::new(&site.layout, "b", Method::GridTiers, None);
    site.placement.settle(&candidates(&site.machines, &site.speeds), holders);
    assert!(site.peers() < 1.3 * peers && site.slowest_sweep() < 1.15 * sweep, "{}", site.peers());
}

#[test]
fn upper_units_have_a_brisk_worker_each_and_middle_blocks_are_near_their_children() {
    let site = Site::full_size();
    for (unit, place) in site.placement.units.iter().filter(|(unit, _)| unit.tier > 0) {
        let home = usize::from(place.home.unwrap().0.port());
        assert_eq!((site.speeds[home], site.units_of(home).iter().filter(|unit| unit.tier > 0).count()), (1.0, 1));
        let children = site.placement.roles.iter().filter(|role| role.parent == Some(*unit) && unit.tier == 1);
        for child in children {
            assert!(usize::from(site.placement.units[&child.unit].home.unwrap().0.port()).abs_diff(home) < 16);
        }
    }
}

#[test]
fn work_goes_by_cores_but_none_to_a_machine_whose_many_cores_are_all_too_slow_for_one() {
    let weights_a_thread = |blocks, fleet: [(f64, f64); 3]| {
        let layout = Gallery::basin(1732, 1).layout(&SiteShare::equal(["a"]), Some(blocks)).unwrap();
        let mut placement = Placement::new(&layout, "a", Method::GridTiers, None);
        let candidate = |number: usize| {
            let (threads, speed) = fleet[number];
            Candidate {
                id: worker(number),
                machine: &"abc"[number..],
                rack: "",
                speed: threads * speed,
                threads,
                can_store: true,
                is_lead: false,
            }
        };
        placement.settle(&[0, 1, 2].map(candidate), |_| Vec::new());
        let on = |number| placement.units.values().filter(move |place| place.home == Some(worker(number)));
        [0, 1, 2].map(|number| on(number).map(|place| place.weight).sum::<f64>() / fleet[number].0)
    };
    let weights = weights_a_thread(56, [(2.0, 1.0), (4.0, 1.0), (8.0, 1.0)]);
    assert!(weights.iter().all(|weight| (weight / weights[0] - 1.0).abs() < 0.06), "{weights:?}");
    assert_eq!(weights_a_thread(6, [(4.0, 1.0), (4.0, 1.0), (32.0, 0.2)])[2], 0.0);
}

#[test]
fn slow_workers_that_would_add_little_get_nothing() {
    for site in [Site::new(1732, 96, 8, 1), Site::full_size()] {
        assert!((2..site.speeds.len()).step_by(4).all(|slow| site.units_of(slow).is_empty()));
    }
}

#[test]
fn the_work_of_a_lost_machine_is_shared_and_nothing_else_moves() {
    let mut site = Site::full_size();
    let (holders, before, sweep) = (site.holders(), site.placement.units.clone(), site.slowest_sweep());
    site.speeds[..16].fill(0.0);
    site.placement.settle(&candidates(&site.machines, &site.speeds), &holders);
    for (&unit, place) in site.placement.units.iter().filter(|(unit, _)| unit.tier == 0) {
        let was_lost = before[&unit].home < Some(worker(16));
        assert_eq!(place.home, if was_lost { before[&unit].mirror } else { before[&unit].home });
    }
    assert!(site.slowest_sweep() < 1.4 * sweep);
}

#[test]
fn a_worker_that_has_turned_slow_is_relieved_of_its_top_and_its_blocks() {
    let mut site = Site::new(1732, 96, 8, 1);
    let slowed = site.placement.units.values().next_back().unwrap().home.unwrap();
    let (holders, sweep) = (site.holders(), site.slowest_sweep());
    site.speeds[usize::from(slowed.0.port())] = 0.2;
    assert!(site.placement.even_out(&[slowed].into(), |_| false, &candidates(&site.machines, &site.speeds), holders));
    assert!(site.slowest_sweep() < 1.4 * sweep);
    assert!(site.units_of(slowed.0.port().into()).iter().all(|unit| unit.tier == 0));
}

#[test]
fn a_newcomer_is_given_its_share() {
    let mut site = Site::new(1732, 96, 8, 1);
    let holders = site.holders();
    site.machines.push("new".into());
    site.speeds.push(1.0);
    site.placement.even_out(&BTreeSet::new(), |_| false, &candidates(&site.machines, &site.speeds), holders);
    assert!((4..=5).contains(&site.units_of(8).len()));
}

#[test]
fn a_machine_that_was_slow_at_work_gets_its_share_back_only_if_the_site_needs_it() {
    for (machines, is_needed) in [(4, true), (18, false)] {
        let mut site = Site::new(15_812, 2000, machines, 1);
        let holders = site.holders();
        site.machines.push("back".into());
        site.speeds.push(1.0);
        let is_doubted = |id| id == worker(machines);
        site.placement.even_out(&BTreeSet::new(), is_doubted, &candidates(&site.machines, &site.speeds), holders);
        assert_eq!(!site.units_of(machines).is_empty(), is_needed);
    }
}

#[test]
fn at_full_size_every_unit_fits_on_workers_of_1_6_gb() {
    let mut site = Site::full_size();
    site.respect_memory(|number| Pool { name: number as u64, bytes: 1_600_000_000 });
    assert!(site.placement.units.values().all(|place| !place.is_cramped));
}

#[test]
fn quick_workers_may_use_the_memory_that_slow_ones_on_their_machine_do_not() {
    let mut site = Site::full_size();
    let needs = site.placement.memory_by_home();
    let on = |machine: usize| (16 * machine..16 * (machine + 1)).filter_map(|number| needs.get(&worker(number))).sum();
    assert!(!site.respect_memory(|number| Pool { name: number as u64 / 16, bytes: on(number / 16) }));
    site.respect_memory(|number| Pool { name: number as u64 / 16, bytes: on(number / 16) / 2 });
    assert!(site.placement.units.values().any(|place| place.is_cramped));
}

#[test]
fn only_a_host_that_is_well_behind_is_relieved_and_only_to_those_that_hold_its_rows() {
    let mut site = Site::new(15_812, 8000, 18, 1);
    let (holders, machines, before) = (site.holders(), site.machines.clone(), site.units_of(0));
    let mut relieve = |pace, least_excess_s| {
        let mut paces = Vec::from_iter(site.speeds.iter().map(|&speed| 400.0 * speed.floor()));
        paces[0] *= pace;
        site.placement.relieve(&candidates(&machines, &paces), least_excess_s, &holders)
    };
    assert_eq!([relieve(0.9, 0.0), relieve(0.5, 1.0), relieve(0.5, 0.1)], [vec![], vec![], vec![worker(0)]]);
    assert!((0.5..0.65).contains(&(site.units_of(0).len() as f64 / before.len() as f64)));
    assert!(before.iter().all(|unit| holders(*unit).contains(&site.placement.units[unit].home.unwrap())));
}

#[test]
fn a_host_that_is_relieved_is_the_mirror_of_fewer_blocks_too() {
    let mut site = Site::new(15_812, 8000, 18, 1);
    let mirrored = |site: &Site| site.placement.units.values().filter(|it| it.mirror == Some(worker(0))).count() as f64;
    let (holders, before) = (site.holders(), mirrored(&site));
    let mut paces = Vec::from_iter(site.speeds.iter().map(|&speed| 400.0 * speed.floor()));
    paces[0] *= 0.5;
    site.placement.relieve(&candidates(&site.machines, &paces), 0.1, holders);
    assert!((0.3..0.7).contains(&(mirrored(&site) / before)), "{} for {before}", mirrored(&site));
    let mut blocks = site.placement.units.iter().filter(|(unit, _)| unit.tier == 0);
    assert!(blocks.all(|(_, place)| place.mirror.is_some() && place.mirror != place.home));
}

#[test]
fn on_whole_machines_most_blocks_are_with_their_parents() {
    let Site { placement: Placement { roles, units, line, .. }, .. } = Site::new(15_812, 8000, 18, 1);
    let blocks = roles.iter().filter(|role| role.unit.tier == 0 && units.contains_key(&role.unit));
    let together = blocks.filter(|role| units[&role.unit].home == units[&role.parent.unwrap()].home).count();
    assert!(together > line.len() * 3 / 4, "{together} of {}", line.len());
}

#[test] // T1501
fn a_lost_workers_blocks_pass_over_the_sluggish_workers_that_hold_their_spares() {
    let mut site = Site::new(1732, 288, 8, 1);
    let (first_two, lost, sluggish) = (site.holders(), 3, [2, 6]);
    assert!(!site.units_of(lost).is_empty());
    site.speeds[lost] = 0.0;
    let holders = |unit: UnitId| [first_two(unit), vec![worker(sluggish[unit.index as usize % 2])]].concat();
    site.placement.settle(&candidates(&site.machines, &site.speeds), holders);
    assert!(site.placement.units.values().all(|place| place.home.is_some_and(|home| home != worker(lost))));
    assert_eq!(sluggish.map(|number| site.units_of(number)), [[], []]);
}
