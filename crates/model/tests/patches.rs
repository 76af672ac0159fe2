//! Patches hold what they promise however a system is cut, and damaged ones are refused.

mod common;

use common::{assert_faithful, box_edges, graph_system, three_sites};
use freewheel_model::{
    BlockId, Cutting, Entries, Gallery, Layout, Patch, Slab, Sparse, System,
    kind::{Terms, groundwater::Groundwater},
    mix,
};
use proptest::{collection::vec, prelude::*};

/// Nonsymmetric, often disconnected, with repeated entries.
fn any_system() -> impl Strategy<Value = System> {
    (1..60u32).prop_flat_map(|rows| {
        vec((0..rows, 0..rows, 0.5..2.0), 0..2 * rows as usize).prop_map(move |mut entries| {
            entries.extend((0..rows).map(|row| (row, row, 1.0)));
            System::from_triplets(&entries, (0..rows).map(f64::from).collect()).unwrap()
        })
    })
}

proptest! {
    #[test]
    fn any_matrix_is_cut_faithfully(system in any_system(), blocks in 1..80u32, overlap in proptest::option::of(0..4u32)) {
        let cutting = Cutting { sites: three_sites(), blocks: Some(blocks), overlap, ..Cutting::default() };
        assert_faithful(&system.cut(&cutting).unwrap().parts().unwrap(), &system);
    }

    #[test]
    fn scattered_blocks_are_cut_faithfully(system in any_system(), blocks in 1..6u32, overlap in 0..4u32) {
        let owners: Vec<_> = (0..system.unknowns() as u32).map(|row| row % blocks).collect();
        assert_faithful(&system.cut_by(&owners, overlap).unwrap().parts().unwrap(), &system);
    }

    #[test]
    fn any_grid_is_cut_faithfully(shape in [1..9u32, 1..9u32, 1..24u32], blocks in 1..12u32, overlap in 0..4u32) {
        let system = graph_system(shape.iter().product(), box_edges(shape, [1.0, 2.0, 3.0]));
        let cutting = Cutting { sites: three_sites(), blocks: Some(blocks), overlap: Some(overlap), ..Cutting::default() };
        assert_faithful(&system.cut(&cutting).unwrap().parts().unwrap(), &system);
    }
}

fn a_tile() -> (Layout, Patch) {
    let model = Gallery::basin(4, 1);
    let layout = Layout { overlap: 1, ..model.layout(&three_sites(), Some(4)).unwrap() };
    let patch = model.patch(&layout, BlockId(1));
    (layout, patch)
}

fn with<T: bytemuck::Pod + Send>(slab: &Slab<T>, at: usize, value: T) -> Slab<T> {
    let mut numbers = slab.to_vec();
    numbers[at] = value;
    numbers.into()
}

fn in_sparse_form(patch: &Patch) -> Patch {
    Patch { entries: Entries::Sparse(patch.sparse().clone()), ..patch.clone() }
}

fn rows(patch: &mut Patch) -> &mut Sparse {
    let Entries::Sparse(rows) = &mut patch.entries else { panic!("the patch is in sparse form") };
    rows
}

#[test]
fn decoding_copies_nothing() {
    let bytes = in_sparse_form(&a_tile().1).encode();
    let patch = Patch::decode(bytes.clone()).unwrap();
    assert!(bytes.as_ptr_range().contains(&patch.sparse().values.bytes().as_ptr()));
}

#[test]
fn a_symmetric_tile_is_stored_in_under_half_the_bytes_and_read_back_without_being_expanded() {
    for name in ["basin:side=60", "ragged:side=60"] {
        let model: Gallery = name.parse().unwrap();
        let layout = model.layout(&three_sites(), Some(4)).unwrap();
        let (tile, sparse) = (model.patch(&layout, BlockId(1)), in_sparse_form(&model.patch(&layout, BlockId(1))));
        for bytes in [tile.encode(), tile.with_values(sparse.sparse().values.to_vec()).encode()] {
            assert!(2 * bytes.len() < sparse.encode().len(), "{name}");

            let patch = Patch::decode(bytes).unwrap();
            patch.fits(&layout).unwrap();
            let (mut cursor, rows) = (patch.cursor(), 0..patch.stored_rows());
            assert!(rows.clone().chain(rows.rev().step_by(5)).all(|point| cursor.row(point) == sparse.row(point)));
            assert!((0..patch.ids.len()).all(|point| patch.ids.at(point) == sparse.ids[point]));
            assert!(!patch.entries.is_expanded() && patch == sparse);
        }
    }
}

#[test]
fn a_water_tables_tile_is_stored_in_under_half_the_bytes_and_read_back_without_being_expanded() {
    let model: Gallery = "wetland:side=60".parse().unwrap();
    let layout = model.layout(&three_sites(), Some(4)).unwrap();
    let sparse = in_sparse_form(&model.patch(&layout, BlockId(1)));
    let listed = |terms: &Terms| Terms::new(terms.kind, terms.listed().starts.clone(), terms.listed().numbers.clone());
    let plain = Patch { terms: sparse.terms.as_ref().map(listed), ..sparse };
    let bytes = model.patch(&layout, BlockId(1)).encode();
    assert!(2 * bytes.len() < plain.encode().len(), "{} of {}", bytes.len(), plain.encode().len());

    let patch = Patch::decode(bytes).unwrap();
    patch.fits(&layout).unwrap();
    let (mut equations, rows) = (patch.equations(), 0..patch.stored_rows());
    for point in rows.clone().chain(rows.rev().step_by(5)) {
        let (read, given) = (equations.at(point), plain.nonlinear_row(point));
        assert_eq!((read.columns, read.entries), plain.row(point));
        assert_eq!(read.nonlinear.map(|(_, row)| (row.own, row.terms)), given.map(|(_, row)| (row.own, row.terms)));
    }
    assert!(!patch.ids.is_expanded() && !patch.entries.is_expanded() && !patch.terms.as_ref().unwrap().is_expanded());
}

#[test]
fn folding_keeps_every_bit_of_any_terms() {
    let awkward = [0.0, -0.0, 1.0, 9.0, 10.0, -1.0, 0.1, 5e-324, f64::INFINITY, f64::NEG_INFINITY];
    let number = |dice: u64| *awkward.get(dice as usize % 16).unwrap_or(&((dice % 90) as f64 / 7.0));
    let given = Terms::tabulate(&Groundwater, 2000, |row, numbers| {
        let length = [0, 1, 2, 3, 200][mix(row as u64) as usize % 5];
        numbers.extend((0..length).map(|at| number(mix((row * 1000 + at) as u64))));
    });
    let folded = given.folded();
    assert!(!folded.is_expanded());
    assert_eq!(folded.listed().starts, given.listed().starts);
    assert_eq!(folded.listed().numbers.bytes(), given.listed().numbers.bytes());
}

#[test]
fn whichever_byte_of_a_tiles_folded_terms_is_changed_it_is_refused_or_they_are_sound() {
    let model: Gallery = "wetland:side=3".parse().unwrap();
    let patch = model.patch(&model.layout(&three_sites()[..1], Some(1)).unwrap(), BlockId(0));
    let (bytes, linear) = (patch.encode(), Patch { terms: None, ..patch }.encode());
    for (at, flip) in (linear.len() - 8..bytes.len()).flat_map(|at| [(at, 1), (at, 0x10), (at, 0xff)]) {
        let mut damaged = bytes.to_vec();
        damaged[at] ^= flip;
        let Ok(patch) = Patch::decode(damaged.into()) else { continue };
        for (kind, row) in (0..patch.stored_rows()).filter_map(|point| patch.nonlinear_row(point)) {
            kind.check(row).unwrap();
        }
    }
}

#[test]
fn new_values_keep_a_tiles_form_only_if_they_are_symmetric() {
    let patch = a_tile().1;
    let doubled = Vec::from_iter(patch.sparse().values.iter().map(|value| 2.0 * value));
    let lopsided = with(&doubled.clone().into(), doubled.len() / 9 + 1, -7.0).to_vec();
    for (values, is_folded) in [(doubled, true), (lopsided, false)] {
        let changed = patch.with_values(values.clone());
        assert!(changed.entries.is_expanded() != is_folded && *changed.sparse().values == values);
    }
}

#[test]
fn whichever_byte_of_a_tile_or_of_stencils_is_changed_it_is_refused_or_its_rows_are_sound() {
    for (name, as_matrix) in [("ragged:side=5", true), ("ragged:side=5", false), ("wetland:side=4", false)] {
        let model: Gallery = name.parse().unwrap();
        let layout = Layout { overlap: 1, ..model.layout(&three_sites(), Some(3)).unwrap() };
        let tile = model.patch(&layout, BlockId(1));
        let bytes = if as_matrix { tile.with_values(tile.sparse().values.to_vec()).encode() } else { tile.encode() };
        for (at, change) in (0..bytes.len()).flat_map(|at| [(at, 1), (at, 0x80)]) {
            let mut damaged = bytes.to_vec();
            damaged[at] ^= change;
            if let Ok(patch) = Patch::decode(damaged.into()) {
                let sparse = Patch::decode(in_sparse_form(&patch).encode()).unwrap();
                assert!(patch.fits(&layout).is_err() || sparse.fits(&layout).is_ok(), "{name}, byte {at}");
            }
        }
    }
}

#[test]
fn a_patch_cut_short_anywhere_or_of_another_version_is_refused() {
    let bytes = a_tile().1.encode();
    assert!((0..bytes.len()).all(|length| Patch::decode(bytes.slice(..length)).is_err()));
    let mut newer = bytes.to_vec();
    newer[7] = 3;
    assert!(Patch::decode(newer.into()).unwrap_err().to_string().contains("has format 3"));
}

#[test]
fn each_broken_promise_of_a_patch_is_named() {
    type Damage = fn(&mut Patch);
    let damages: [(Damage, &str); 9] = [
        (|patch| patch.within[2] += 1, "points are miscounted"),
        (|patch| patch.ids = with(&patch.ids.listed(), 0, 999).into(), "points are out of order"),
        (|patch| rows(patch).starts = with(&patch.sparse().starts, 1, u32::MAX), "entries are miscounted"),
        (|patch| rows(patch).values = with(&patch.sparse().values, 5, f64::NAN), "not finite"),
        (
            |patch| rows(patch).values = patch.sparse().values.iter().map(|value| value.min(0.0)).collect(),
            "no diagonal",
        ),
        (|patch| rows(patch).columns = with(&patch.sparse().columns, 0, patch.within[1]), "out of reach"),
        (|patch| drop(patch.neighbours.pop()), "no owner"),
        (|patch| patch.neighbours[1].imports = patch.neighbours[0].imports.clone(), "two owners"),
        (|patch| patch.neighbours[0].exports[0] = vec![patch.within[0]].into(), "not its own"),
    ];
    for (damage, complaint) in damages {
        let mut patch = in_sparse_form(&a_tile().1);
        damage(&mut patch);
        let error = Patch::decode(patch.encode()).unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_patch_does_not_fit_another_layout_or_place() {
    let (layout, patch) = a_tile();
    assert!(patch.fits(&Layout { overlap: 2, ..layout.clone() }).is_err());
    assert!(
        layout
            .block_ids()
            .all(|block| Patch { block, ..patch.clone() }.fits(&layout).is_ok() == (block == patch.block))
    );
    assert!(Patch { block: BlockId(4), ..patch.clone() }.fits(&layout).is_err());

    // The cell two layers down is no face of the top one.
    let below = patch.row(0).0.iter().position(|&column| column == 1).unwrap();
    let mut skewed = in_sparse_form(&patch);
    rows(&mut skewed).columns = with(&patch.sparse().columns, below, 2);
    assert!(Patch::decode(skewed.encode()).unwrap().fits(&layout).is_err());
}
