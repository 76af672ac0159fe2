//! Systems small enough to solve by the thousand, each also kept whole so that answers can be checked.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_model::{
    Climate, Gallery, Layout, Parts, Patch, SiteShare, Slab, System,
    groundwater::{Reservoir, Reservoirs},
    kind::{
        Terms,
        decision::{Decision, write_action},
    },
};

use crate::{Dice, Fleet};

#[derive(Clone)]
pub struct Problem {
    pub name: String,
    pub layout: Arc<Layout>,
    /// Present if the workers are to generate it.
    pub gallery: Option<Gallery>,
    /// Each row's columns and entries.
    pub matrix: Vec<Vec<(u64, f64)>>,
    /// What makes it nonlinear, if anything does.
    pub terms: Option<Terms>,
    pub rhs: Vec<f64>,
    /// Whether even Gauss-Seidel sweeps solve it soon.
    pub is_easy: bool,
    /// It may be beyond the auditor's float64, and whoever made it judges its error bounds instead.
    pub is_wild: bool,
    /// What each row takes into a time step for each unit of its past value. It is 0 unless the problem is transient.
    pub capacity: f64,
    pub(crate) parts: Parts,
}

impl Problem {
    pub fn draw(name: &str, sites: &[SiteShare], fleet: &Fleet, dice: &mut Dice) -> Self {
        let blocks = sites.len() * fleet.blocks + dice.count(0..=4);
        let is_nonlinear = fleet.is_varied && dice.chance(0.5);
        if dice.chance(0.55) || fleet.blocks > 1 {
            let (rows, leak, overlap) =
                (blocks * dice.count(1..=24.min(600 / blocks)) + 1, dice.scale(0.15, 1.0), dice.count(0..=3));
            let system = m_matrix(rows, leak, dice.chance(0.6), dice);
            let system = if is_nonlinear { decision_process(system, dice) } else { system };
            return Self::in_strips(name, &system, blocks, overlap as u32, sites);
        }
        let (side, seed) = (dice.count(4..=8) as u32, dice.count(0..=1_000_000) as u64);
        let basin = Gallery::Basin { side, seed, climate: Climate::Wet, night: 0 };
        let gallery = if is_nonlinear {
            // The wetland is solved by Newton's steps, and the fishery is relaxed as it is.
            dice.pick(&[
                Gallery::Wetland { side, seed, night: 0 },
                Gallery::Fishery { side, seed, horizon: 20, night: 0 },
            ])
        } else {
            dice.pick(&[basin.clone(), basin, Gallery::Cube { side, seed, night: 0 }])
        };
        let problem = Self::from_gallery(name, gallery, blocks, sites);
        Self { gallery: problem.gallery.filter(|_| dice.chance(0.7)), ..problem }
    }

    pub fn from_gallery(name: &str, gallery: Gallery, blocks: usize, sites: &[SiteShare]) -> Self {
        let layout = gallery.layout(sites, Some(blocks as u32)).expect("the gallery can cut its own models");
        let system = gallery.system(1).expect("the gallery's models are valid");
        Self::new(name, &system, gallery.parts(&layout), Some(gallery), false)
    }

    /// One system with each of these added to its diagonal, as time steps of several lengths have. All are cut alike.
    pub fn draw_alike(shifts: &[f64], sites: &[SiteShare], dice: &mut Dice) -> Vec<Self> {
        let (blocks, overlap) = (sites.len() + dice.count(0..=4), dice.count(0..=3) as u32);
        let system = m_matrix(blocks * dice.count(1..=24) + 1, dice.scale(0.15, 1.0), dice.chance(0.6), dice);
        let shifted = |&shift: &f64| {
            let entry =
                |i: u64, (j, entry): (u64, f64)| (i as u32, j as u32, if i == j { entry + shift } else { entry });
            let entries = (0..system.unknowns()).flat_map(|i| system.row(i).map(move |it| entry(i, it)));
            let system = System::from_triplets(&Vec::from_iter(entries), rhs_of(&system)).expect("it is well formed");
            Self::in_strips(&format!("shifted by {shift}"), &system, blocks, overlap, sites)
        };
        shifts.iter().map(shifted).collect()
    }

    /// The same as a transient problem, which its user must upload.
    pub fn storing(self, capacity: f64) -> Self {
        Self { capacity, gallery: None, ..self }
    }

    /// Cuts a system into runs of consecutive rows.
    pub fn in_strips(name: &str, system: &System, blocks: usize, overlap: u32, sites: &[SiteShare]) -> Self {
        let rows = system.unknowns() as usize;
        let owners: Vec<_> = (0..rows).map(|row| (row * blocks / rows) as u32).collect();
        let parts = system.cut_by_at(&owners, overlap, sites).and_then(|input| input.parts());
        Self::new(name, system, parts.expect("every block has a row"), None, true)
    }

    fn new(name: &str, system: &System, parts: Parts, gallery: Option<Gallery>, is_easy: bool) -> Self {
        let matrix = (0..system.unknowns()).map(|row| system.row(row).collect()).collect();
        let layout = Arc::new(parts.layout.clone());
        let terms = system.terms().cloned();
        Self {
            name: name.into(),
            layout,
            gallery,
            matrix,
            terms,
            rhs: rhs_of(system),
            is_easy,
            is_wild: false,
            capacity: 0.0,
            parts,
        }
    }

    /// The right-hand side of another night, and its name in the gallery.
    pub(crate) fn on_night(&self, night: u32) -> Option<(Gallery, Vec<f64>)> {
        let gallery = self.gallery.as_ref()?.on_night(night);
        let rhs = rhs_of(&gallery.system(1).expect("the gallery's models are valid"));
        Some((gallery, rhs))
    }

    pub(crate) fn row_blobs(&self) -> Vec<Bytes> {
        let encode = |patch: &Patch| {
            let (mut reservoirs, reservoir) =
                (Reservoirs::default(), Reservoir { elastic: self.capacity, water_table: None });
            (0..patch.stored_rows()).for_each(|_| reservoirs.push(reservoir));
            if self.capacity == 0.0 { patch.encode() } else { patch.encode_with_annex(&reservoirs.annex()) }
        };
        self.parts.patches.iter().map(encode).collect()
    }

    /// A right-hand side has a value for each stored row, and any other vector for each own row.
    pub(crate) fn vector_blobs(&self, vector: &[f64], is_rhs: bool) -> Vec<Bytes> {
        let blobs = self.parts.patches.iter().map(|patch| {
            let ids = &patch.ids[..if is_rhs { patch.stored_rows() } else { patch.own_rows() }];
            Slab::from_iter(ids.iter().map(|&id| vector[id as usize])).bytes().clone()
        });
        blobs.collect()
    }
}

fn rhs_of(system: &System) -> Vec<f64> {
    system.rhs().window(0..system.unknowns()).to_vec()
}

/// A chain with random shortcuts. Each diagonal entry exceeds the rest of its row by the fraction `leak`.
fn m_matrix(rows: usize, leak: f64, symmetric: bool, dice: &mut Dice) -> System {
    let (mut entries, mut diagonal) = (Vec::new(), vec![0.01; rows]);
    for row in 1..rows {
        let shortcut = (row > 1 && dice.chance(0.5)).then(|| dice.count(row.saturating_sub(30)..=row - 2));
        for other in shortcut.into_iter().chain([row - 1]) {
            let weight = dice.scale(0.1, 10.0);
            let back = if symmetric { weight } else { weight * dice.pick(&[0.0, 0.5, 1.0, 2.0]) };
            for (row, column, weight) in [(row, other, weight), (other, row, back)] {
                entries.extend((weight > 0.0).then_some((row as u32, column as u32, -weight)));
                diagonal[row] += weight * (1.0 + leak);
            }
        }
    }
    entries.extend((0..).zip(diagonal).map(|(row, entry)| (row, row, entry)));
    System::from_triplets(&entries, (0..rows).map(|_| dice.between(-1.0, 2.0)).collect()).expect("it is well formed")
}

/// Each state has a few actions, which lead at random to the states in its row.
fn decision_process(graph: System, dice: &mut Dice) -> System {
    let discount = dice.between(0.3, 0.85);
    let terms = Terms::tabulate(&Decision, graph.unknowns() as usize, |state, terms| {
        let (last, actions) = (graph.row(state as u64).count() - 1, dice.count(1..=3));
        terms.push(discount);
        for _ in 0..actions {
            let chance = dice.between(0.0, 1.0);
            let outcomes = [chance, 1.0 - chance].map(|chance| (dice.count(0..=last), chance));
            write_action(dice.between(-1.0, 1.0), outcomes.into_iter(), terms);
        }
    });
    graph.with_terms(terms).expect("it is well formed")
}
