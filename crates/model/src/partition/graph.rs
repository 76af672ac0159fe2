//! Partitioning any matrix: METIS (Karypis and Kumar 1998) bisects the graph of its clusters, again and again.
//!
//! The first cuts are those between sites, so they are the smallest. A block's id is its place in the tree of cuts, so
//! close ids are close in the graph.

use std::{collections::BTreeMap, convert::identity, ops::Range, sync::Mutex};

use rustc_hash::FxHashMap;

use super::{clusters, groups::Groups};
use crate::{
    Result,
    error::invalid,
    matrix::Matrix,
    parallel::{self, CHUNK},
};

/// More would make smoother cuts, and keep every other thread waiting for METIS.
const CLUSTERS_PER_BLOCK: usize = 128;
/// A cluster of a mesh has fewer neighbours. In a graph where it has thousands, no cut is much better than another.
const MOST_EDGES: usize = 24;
/// Cutting a coupling costs 1 for the message, and this much times its share of the row's diagonal.
const STRENGTH_COST: f64 = 8.0;
/// What a row costs beyond its entries.
const ROW_COST: usize = 4;

/// Each row's block, given each site's number of blocks. No block is empty, if there are rows enough.
pub(super) fn owners(graph: &Matrix, blocks_by_site: &[u32], threads: usize) -> Result<Vec<u32>> {
    let ends: Vec<u32> = (1..=blocks_by_site.len()).map(|sites| blocks_by_site[..sites].iter().sum()).collect();
    let blocks = ends[ends.len() - 1];
    if blocks == 1 {
        return Ok(vec![0; graph.rows()]);
    }
    let size = (graph.rows() / (CLUSTERS_PER_BLOCK * blocks as usize)).max(1);
    let (mut owners, count) = clusters::grow(graph, size, threads)?;
    let coarse = Coarse::new(graph, &owners, count, threads);
    let mut block_of = vec![0; count];
    coarse.assign((0..count as u32).collect(), 0..blocks, &ends, &mut block_of)?;
    parallel::map(threads, owners.chunks_mut(8 * CHUNK), |owners| {
        owners.iter_mut().for_each(|owner| *owner = block_of[*owner as usize]);
    });
    Ok(owners)
}

/// The graph of clusters, with weights small enough that METIS can sum them.
struct Coarse {
    weights: Vec<i32>,
    edges: Vec<Vec<(u32, i32)>>,
}

impl Coarse {
    fn new(graph: &Matrix, cluster_of: &[u32], count: usize, threads: usize) -> Self {
        let clusters = Groups::new(cluster_of.to_vec(), count, threads);
        let measure = |cluster: usize| {
            let (mut weight, mut costs) = (0, FxHashMap::<u32, u64>::default());
            for row in graph.fetching(clusters.rows(cluster), identity) {
                weight += (ROW_COST + graph.entries(row as usize).len()) as u64;
                let mut diagonal = None;
                for (next, value) in graph.row(row).filter(|&(next, _)| cluster_of[next as usize] as usize != cluster) {
                    let strength = (value / *diagonal.get_or_insert_with(|| graph.get(row, row))).abs().min(1.0);
                    *costs.entry(cluster_of[next as usize]).or_default() +=
                        1 + (STRENGTH_COST * strength).round() as u64;
                }
            }
            let mut costs = Vec::from_iter(costs);
            costs.sort_unstable_by_key(|&(other, cost)| (std::cmp::Reverse(cost), other));
            (weight, costs[..costs.len().min(MOST_EDGES)].to_vec())
        };
        let pieces = parallel::pieces(count, (CHUNK * count).div_ceil(graph.rows()));
        let measured = parallel::map(threads, pieces, |piece| Vec::from_iter(piece.map(measure))).concat();

        let mut both_ways = vec![BTreeMap::<u32, u64>::new(); count];
        for (cluster, (_, costs)) in measured.iter().enumerate() {
            for &(other, cost) in costs {
                *both_ways[cluster].entry(other).or_default() += cost;
                *both_ways[other as usize].entry(cluster as u32).or_default() += cost;
            }
        }
        let shrink = |total: u64| move |weight: u64| weight.div_ceil((total >> 28) + 1) as i32;
        let shrink_weight = shrink(measured.iter().map(|(weight, _)| weight).sum());
        let shrink_cost = shrink(both_ways.iter().flat_map(BTreeMap::values).sum());
        let edges =
            |costs: BTreeMap<u32, u64>| costs.into_iter().map(|(other, cost)| (other, shrink_cost(cost))).collect();
        Self {
            weights: measured.iter().map(|&(weight, _)| shrink_weight(weight)).collect(),
            edges: both_ways.into_iter().map(edges).collect(),
        }
    }

    /// Shares some clusters, in ascending order, among no more blocks than there are of them.
    fn assign(&self, clusters: Vec<u32>, blocks: Range<u32>, site_ends: &[u32], block_of: &mut [u32]) -> Result<()> {
        if blocks.len() == 1 {
            clusters.iter().for_each(|&cluster| block_of[cluster as usize] = blocks.start);
            return Ok(());
        }
        let half = blocks.start.midpoint(blocks.end);
        let between_sites = site_ends.iter().copied().filter(|&end| blocks.start < end && end < blocks.end);
        let middle = between_sites.min_by_key(|end| end.abs_diff(half)).unwrap_or(half);
        let (first, second) = (blocks.start..middle, middle..blocks.end);
        let sides = self.bisect(&clusters, first.len() as f32 / blocks.len() as f32)?;

        let on =
            |wanted| clusters.iter().zip(&sides).filter(move |&(_, &side)| side == wanted).map(|(&cluster, _)| cluster);
        let mut near: Vec<u32> = on(0).chain(on(1)).collect();
        // One heavy cluster can leave a side with fewer clusters than blocks.
        let mut far = near.split_off(on(0).count().clamp(first.len(), clusters.len() - second.len()));
        near.sort();
        far.sort();
        self.assign(near, first, site_ends, block_of)?;
        self.assign(far, second, site_ends, block_of)
    }

    /// Each cluster's side, with `share` of the weight on side 0.
    fn bisect(&self, clusters: &[u32], share: f32) -> Result<Vec<i32>> {
        /// METIS draws from the C library's one random sequence, and would not repeat itself if it had to share it.
        static METIS: Mutex<()> = Mutex::new(());

        let index_of: FxHashMap<u32, i32> = clusters.iter().copied().zip(0..).collect();
        let (mut starts, mut others, mut costs) = (vec![0], Vec::new(), Vec::new());
        for &cluster in clusters {
            for (other, cost) in &self.edges[cluster as usize] {
                if let Some(&other) = index_of.get(other) {
                    others.push(other);
                    costs.push(*cost);
                }
            }
            starts.push(others.len() as i32);
        }
        let weights: Vec<_> = clusters.iter().map(|&cluster| self.weights[cluster as usize]).collect();
        let (shares, mut sides) = ([share, 1.0 - share], vec![0; clusters.len()]);
        let failed =
            |cause: &dyn std::fmt::Display| invalid!("the matrix could not be partitioned ({cause}); use fewer blocks");
        let graph = metis::Graph::new(1, 2, &starts, &others).map_err(|cause| failed(&cause))?;
        let graph = graph.set_vwgt(&weights).set_adjwgt(&costs).set_tpwgts(&shares);
        let _alone = METIS.lock();
        let graph = graph.set_option(metis::option::Seed(1)).set_option(metis::option::UFactor(10));
        graph.part_recursive(&mut sides).map_err(|cause| failed(&cause))?;
        Ok(sides)
    }
}
