//! How large LU's factors may grow, found before any number is touched.
//!
//! Whatever the pivots, each factor of `M` fits within Cholesky's factor of `MᵀM` (George and Ng, 1987). That can be far
//! larger than the factor of `M + Mᵀ`, since the entries of every long row of `M` become a clique.

use faer::{
    dyn_stack::{MemBuffer, MemStack, StackReq},
    perm::PermRef,
    sparse::{
        SymbolicSparseColMatRef,
        linalg::{colamd, qr},
    },
};

/// As in COLAMD, a line with over `10 √n` entries is left for last. `faer` takes its limits as parts of `n`.
pub(crate) fn ordering(size: usize) -> colamd::Control {
    let dense = (10.0 / (size as f64).sqrt()).min(0.5);
    colamd::Control { dense_row: dense, dense_col: dense, ..Default::default() }
}

/// The entries of that factor, and the multiplications that make it.
#[derive(Clone, Copy)]
pub struct PivotedFill {
    pub entries: f64,
    pub multiplications: f64,
}

impl PivotedFill {
    /// In the order of columns that `faer`'s LU takes. `None` if there is not the memory to count.
    pub(crate) fn of(m: SymbolicSparseColMatRef<'_, u32>) -> Option<Self> {
        Self::with_order(m).map(|(fill, _)| fill)
    }

    /// The same, and the columns in an order that keeps each subtree of the elimination together.
    pub(crate) fn with_order(m: SymbolicSparseColMatRef<'_, u32>) -> Option<(Self, Vec<u32>)> {
        let size = m.ncols();
        let needs = [
            colamd::order_scratch::<u32>(size, size, m.compute_nnz()),
            qr::col_etree_scratch::<u32>(size, size),
            qr::postorder_scratch::<u32>(size),
            qr::column_counts_aat_scratch::<u32>(size, size),
        ];
        let mut scratch = MemBuffer::try_new(StackReq::any_of(&needs)).ok()?;
        let stack = MemStack::new(&mut scratch);
        let [mut forward, mut inverse, mut tree, mut post, mut counts, mut firsts] = [(); 6].map(|()| vec![0; size]);
        colamd::order(&mut forward, &mut inverse, m, ordering(size), stack).ok()?;
        let order = Some(PermRef::new_checked(&forward, &inverse, size));
        let tree = qr::col_etree(m, order, &mut tree, stack);
        qr::postorder(&mut post, tree, stack);
        let by_rows = m.to_row_major().ok()?;
        qr::column_counts_ata(&mut counts, &mut firsts, by_rows.as_ref().transpose(), order, tree, &post, stack);
        let counts = counts.iter().map(|&count| f64::from(count));
        let fill = Self { entries: counts.clone().sum(), multiplications: counts.map(|count| count * count).sum() };
        Some((fill, post.iter().map(|&at| forward[at as usize]).collect()))
    }
}
