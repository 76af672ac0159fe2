//! Where evapotranspiration draws water, which a system does not show of the cells that give it its greatest rate.

use std::ptr::NonNull;

use freewheel_solver::Csr;

use crate::{Result, library::Variables};

/// A leak that is this part of a basin's entries may be only rounding.
const ROUNDING: f64 = 1e-13;
/// So may a gain that is this part of what its roots take.
const TRACE: f64 = 1e-6;

/// The EVT packages of one solution's models.
pub(crate) struct Roots(Vec<Package>);

/// Where MODFLOW keeps one. It allocates all of this once, before the first solve.
struct Package {
    first_row: usize,
    count: NonNull<i32>,
    nodes: NonNull<i32>,
    /// An entry gives its cell `hcof × head − rhs`.
    hcof: NonNull<f64>,
    rhs: NonNull<f64>,
    surface: NonNull<f64>,
    depth: NonNull<f64>,
    /// From one entry's surface or depth to the next one's.
    stride: usize,
}

#[derive(Clone, Copy)]
struct Root {
    row: usize,
    surface: f64,
    depth: f64,
    /// At the heads with which the solve begins, and how much more for each unit that they rise.
    taken: f64,
    slope: f64,
}

/// An island that loses water, but would gain some beneath its roots, and has no other outlet. So it must stand among them.
pub(crate) struct Basin {
    /// In order.
    pub rows: Vec<usize>,
    roots: Vec<Root>,
}

impl Roots {
    /// `x` is the solution's vector, of which each of its models has a part.
    pub fn new(variables: &Variables, x: NonNull<f64>, unknowns: usize) -> Self {
        let package = |path: &str| {
            let (model, _) = path.split_once('/')?;
            let heads = variables.pointer::<f64>(&format!("{model}/X")).ok()?;
            let first_row = heads.addr().get().checked_sub(x.addr().get())? / size_of::<f64>();
            (first_row < unknowns).then(|| Package::new(variables, path, first_row).ok())?
        };
        Self(variables.owners_of("/NSEG").filter(|path| !path.starts_with("__INPUT__")).filter_map(package).collect())
    }

    /// Those in which some cell gives the greatest rate. `gains` are what each cell gains at `x` from anything but other cells.
    pub fn basins(&self, matrix: &Csr, x: &[f64], gains: &[f64], status: &[i32]) -> Vec<Basin> {
        let roots = Vec::from_iter(self.0.iter().flat_map(|package| package.roots(x, status)));
        let (a, mut labels, mut found) = (matrix.view(), Vec::new(), Vec::new());
        for root in roots.iter().filter(|root| root.slope == 0.0 && root.taken > 0.0) {
            labels.resize(x.len(), usize::MAX);
            if labels[root.row] != usize::MAX {
                continue;
            }
            labels[root.row] = found.len();
            let (mut rows, mut next, mut leak, mut size) = (vec![root.row], 0, 0.0, 0.0);
            while let Some(&row) = rows.get(next) {
                for (other, value) in a.entries(row).filter(|&(_, value)| value != 0.0) {
                    (leak, size) = (leak + value, size + value.abs());
                    if labels[other] == usize::MAX {
                        labels[other] = found.len();
                        rows.push(other);
                    }
                }
                next += 1;
            }
            found.push((Basin { rows, roots: Vec::new() }, leak, size));
        }
        for root in roots {
            if let Some((basin, ..)) = labels.get(root.row).and_then(|&label| found.get_mut(label)) {
                basin.roots.push(root);
            }
        }
        let checked = |(mut basin, leak, size): (Basin, f64, f64)| {
            let gain = basin.rows.iter().map(|&row| gains[row]).sum::<f64>();
            let [taken, slope] = basin.roots.iter().fold([0.0; 2], |sums, it| [sums[0] + it.taken, sums[1] + it.slope]);
            ((leak - slope).abs() <= ROUNDING * size && gain < 0.0 && gain + taken > TRACE * taken).then(|| {
                basin.rows.sort_unstable();
                basin
            })
        };
        found.into_iter().filter_map(checked).collect()
    }
}

impl Basin {
    /// How far heads of this shape can rise with all still beneath the roots, and how far they must for all to be above them.
    pub fn rises(&self, x: &[f64]) -> [f64; 2] {
        self.roots.iter().fold([f64::INFINITY, f64::NEG_INFINITY], |[least, most], root| {
            let rise = root.surface - x[root.row];
            [least.min(rise - root.depth), most.max(rise)]
        })
    }
}

impl Package {
    fn new(variables: &Variables, path: &str, first_row: usize) -> Result<Self> {
        let name = |variable: &str| format!("{path}/{variable}");
        let (surface, depth, stride) = if variables.has(&name("SURFACE")) {
            (variables.pointer(&name("SURFACE"))?, variables.pointer(&name("DEPTH"))?, 1)
        } else {
            let (table, columns) =
                (variables.pointer::<f64>(&name("BOUND"))?, variables.value::<i32>(&name("NCOLBND"))?);
            // SAFETY: the older versions have one table, whose first columns are the surface, the rate and the depth.
            (table, unsafe { table.add(2) }, columns as usize)
        };
        Ok(Self {
            first_row,
            count: variables.pointer(&name("NBOUND"))?,
            nodes: variables.pointer(&name("NODELIST"))?,
            hcof: variables.pointer(&name("HCOF"))?,
            rhs: variables.pointer(&name("RHS"))?,
            surface,
            depth,
            stride,
        })
    }

    /// Those in cells that are unknowns, but for any that take nothing though they are reached.
    fn roots(&self, x: &[f64], status: &[i32]) -> impl Iterator<Item = Root> {
        // SAFETY: each array has an entry for each that is counted, and MODFLOW is waiting for us.
        let (count, read) = unsafe { (self.count.read(), |first: NonNull<f64>, at: usize| first.add(at).read()) };
        (0..count as usize).filter_map(move |at| {
            // SAFETY: as above.
            let row = self.first_row + usize::try_from(unsafe { self.nodes.add(at).read() } - 1).ok()?;
            let (head, slope) = (*x.get(row)?, -read(self.hcof, at));
            let [surface, depth] = [self.surface, self.depth].map(|first| read(first, at * self.stride));
            let taken = read(self.rhs, at) + slope * head;
            let acts = status[row] > 0 && (taken != 0.0 || head <= surface - depth);
            acts.then_some(Root { row, surface, depth, taken, slope })
        })
    }
}
