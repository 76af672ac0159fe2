//! What fails together at a site of a thousand machines, of which every fourth is five times slower.

use std::collections::BTreeSet;

use freewheel_model::{Gallery, SiteShare};

use super::*;
use crate::lead::spares::{Disk, Disks};

const MACHINES: usize = 1000;

/// For each of the site's blocks, the machines of its home, its mirror and its third copy.
fn copies(blocks: u32, rack_of: impl Fn(usize) -> usize) -> Vec<[usize; 3]> {
    let layout = Gallery::basin(15_812, 1).layout(&SiteShare::equal(["a", "b", "c"]), Some(blocks)).unwrap();
    let names = Vec::from_iter((0..MACHINES).map(|machine| (format!("{machine:04}"), rack_of(machine).to_string())));
    let candidates = Vec::from_iter(names.iter().enumerate().map(|(number, (machine, rack))| Candidate {
        id: WorkerId::at(([127, 0, 0, 1], number as u16).into()),
        machine,
        rack,
        speed: if number % 4 == 2 { 0.2 } else { 1.0 } * (0.97 + (number * 37 % 61) as f64 / 1000.0),
        threads: 1.0,
        can_store: true,
        is_lead: false,
    }));
    let mut placement = Placement::new(&layout, "b", Method::GridTiers, None);
    placement.settle(&candidates, |_| Vec::new());
    let disks =
        Disks::new(candidates.iter().map(|it| Disk { id: it.id, machine: it.machine, rack: it.rack, has_room: true }));
    let copies = |(unit, place): (&UnitId, &Place)| {
        let (block, pair) = (unit.block()?, [place.home.unwrap(), place.mirror.unwrap()]);
        let third = disks.takers(block, &disks.spread(pair.into_iter()), true)[0];
        Some([pair[0], pair[1], third].map(|id| usize::from(id.0.port())))
    };
    placement.units.iter().filter_map(copies).collect()
}

#[test]
fn no_rack_is_fatal_and_ten_machines_hardly_ever_are() {
    for blocks in [8000, 12_000] {
        let copies = copies(blocks, |machine| machine / 40);
        assert!(copies.iter().all(|it| BTreeSet::from(it.map(|machine| machine / 40)).len() == 3));
        // No more than the sum, over the fatal triples, of the chance that each is among the ten.
        let triples = BTreeSet::from_iter(copies.iter().map(|&it| BTreeSet::from(it))).len();
        let chance = (0..3).fold(triples as f64, |chance, at| chance * (10 - at) as f64 / (MACHINES - at) as f64);
        let most = (0..MACHINES).map(|machine| copies.iter().filter(|it| it[2] == machine).count()).max().unwrap();
        println!("{blocks} blocks: at most {:.2}%, and up to {most} third copies a machine", 100.0 * chance);
        assert!(chance < 0.005 && most * MACHINES < 4 * copies.len(), "{chance}, {most}");
    }
}

#[test]
fn a_small_rack_beside_a_large_one_gets_the_third_copies_and_no_job_waits_for_it() {
    let is_apart = |machine: usize| machine < 20;
    let mut are_apart = [0; 3];
    for machines in copies(2400, |machine| usize::from(is_apart(machine))) {
        assert!(machines.into_iter().any(is_apart) && !machines.into_iter().all(is_apart));
        (0..3).for_each(|copy| are_apart[copy] += usize::from(is_apart(machines[copy])));
    }
    assert!(10 * are_apart[1] < are_apart[2], "{are_apart:?}");
}
