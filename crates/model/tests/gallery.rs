//! The gallery's models are the systems that they claim to be, however they are cut.

mod common;

use common::{assert_faithful, three_sites};
use freewheel_model::{BlockId, Cutting, Gallery, Layout, System};

fn small_models() -> impl Iterator<Item = Gallery> {
    let side = |name| if name == "cube" { 14 } else { 40 };
    Gallery::NAMES.into_iter().map(move |name| format!("{name}:side={},seed=5", side(name)).parse().unwrap())
}

fn entries(system: &System) -> impl Iterator<Item = (u64, u64, f64)> {
    (0..system.unknowns()).flat_map(|row| system.row(row).map(move |(column, value)| (row, column, value)))
}

/// The sums were taken with NumPy, from the reference generator's matrices.
#[test]
fn the_basin_is_the_reference_basin() {
    let references = [
        (
            "basin:side=90,seed=1,climate=arid,night=0",
            434520,
            [48189304.98099375, -848850476.0402522, 180770131.43053567],
        ),
        (
            "basin:side=230,seed=1099511627783,climate=wet,night=3",
            2849240,
            [290233856.7321075, -390048958.5449296, 3230959236.869981],
        ),
    ];
    for (name, nonzeros, sums) in references {
        let model: Gallery = name.parse().unwrap();
        let system = model.system(2).unwrap();
        let weight = |index: u64| (index % 101 + 1) as f64;
        let weighted = |of: fn(f64) -> f64| {
            entries(&system).map(|(row, column, value)| of(value) * weight(row + 3 * column)).sum()
        };
        let rhs = (0..).zip(system.rhs().window(0..system.unknowns())).map(|(row, value)| weight(row) * value).sum();
        for (ours, theirs) in [weighted(|value| value.abs().ln()), weighted(|value| value), rhs].iter().zip(sums) {
            assert!(f64::abs(ours / theirs - 1.0) < 1e-11, "{name}: {ours} against {theirs}");
        }
        assert_eq!(entries(&system).count() as u64, nonzeros);
        assert_eq!(model.layout(&three_sites(), None).unwrap().nonzeros, nonzeros);
    }
}

#[test]
fn blocks_made_apart_are_parts_of_one_system() {
    for model in small_models() {
        let system = model.system(2).unwrap();
        for (blocks, overlap) in [(4, 0), (7, 2), (9, 8)] {
            let layout = Layout { overlap, ..model.layout(&three_sites(), Some(blocks)).unwrap() };
            model.fits(&layout).unwrap();
            assert_faithful(&model.parts(&layout), &system);
        }
    }
}

/// A symmetric, diagonally dominant matrix is positive definite if every row has a path to a strictly dominant one.
#[test]
fn every_model_of_flow_is_symmetric_and_positive_definite() {
    let of_flow = small_models().filter(|model| !matches!(model, Gallery::Transport { .. }));
    for model in of_flow.chain(["ragged:side=150".parse().unwrap()]) {
        let system = model.system(2).unwrap();
        assert!(entries(&system).all(|(row, column, value)| system.row(column).any(|entry| entry == (row, value))));
        assert!(entries(&system).all(|(row, column, value)| (value > 0.0) == (row == column)));
        let leak = |row| system.row(row).map(|(_, value)| value).sum::<f64>();
        assert!((0..system.unknowns()).all(|row| leak(row) > -1e-6));

        let mut reached = vec![false; system.unknowns() as usize];
        let mut stack: Vec<_> = (0..system.unknowns()).filter(|&row| leak(row) > 0.5).collect();
        while let Some(row) = stack.pop() {
            if !std::mem::replace(&mut reached[row as usize], true) {
                stack.extend(system.row(row).map(|(column, _)| column));
            }
        }
        assert!(!reached.contains(&false), "{model} has a part with no outlet");
    }
}

#[test]
fn each_model_has_the_difficulty_that_it_is_named_for() {
    let system = |name: &str| name.parse::<Gallery>().unwrap().system(2).unwrap();
    let lengths = |system: &System| Vec::from_iter((0..system.unknowns()).map(|row| system.row(row).count()));
    let inactive = lengths(&system("ragged:side=50")).iter().filter(|&&length| length == 1).count();
    assert!((4_000..14_000).contains(&inactive), "{inactive} of 20,000");

    let mesh = system("mesh:side=32");
    assert!(lengths(&mesh).iter().any(|&length| length > 8), "hanging nodes");
    let near = entries(&mesh).filter(|&(row, column, _)| (1..100).contains(&row.abs_diff(column))).count();
    assert!(near < entries(&mesh).count() / 20, "shuffled");

    let contrast = system("contrast:side=50");
    let sideways = entries(&contrast).filter(|&(row, column, _)| column == row + 8).map(|(.., value)| -value);
    let (least, most) = sideways.fold((f64::MAX, 0.0), |(least, most), link| (link.min(least), link.max(most)));
    assert!((most / least / 1e6 - 1.0).abs() < 1e-9);
}

#[test]
fn a_night_changes_b_and_never_a() {
    for model in small_models() {
        let (later, layout) = (model.on_night(1), model.layout(&three_sites(), Some(3)).unwrap());
        assert!(model.same_matrix(&later) && !model.same_matrix(&Gallery::basin(40, 6)));
        assert_eq!(model.patch(&layout, BlockId(1)), later.patch(&layout, BlockId(1)));
        assert_ne!(model.rhs(&layout, BlockId(1)), later.rhs(&layout, BlockId(1)));
        assert!(Gallery::basin(41, 5).fits(&layout).is_err());
    }
}

#[test]
fn any_block_of_two_billion_unknowns_can_be_made_by_itself() {
    for name in ["basin:side=15812", "mesh:side=15812", "cube:side=1260"] {
        let model: Gallery = name.parse().unwrap();
        let layout = model.layout(&three_sites(), Some(8000)).unwrap();
        assert!(layout.unknowns >= 2_000_000_000);
        model.patch(&layout, BlockId(7000)).fits(&layout).unwrap();
    }
}

#[test]
fn a_cut_whose_blocks_are_too_large_with_their_overlap_is_refused_at_once() {
    let cube: Gallery = "cube:side=1014".parse().unwrap();
    let refusals = (1..=9).filter_map(|blocks| match cube.layout(&three_sites()[..1], Some(blocks)) {
        Ok(layout) => layout.validate().map(|()| None).unwrap(),
        Err(error) => Some(error.to_string()),
    });
    assert!(Vec::from_iter(refusals).iter().any(|why| why.contains("too large with its overlap")));
}

#[test]
fn a_model_survives_text_json_and_the_wire() {
    for model in small_models() {
        assert_eq!(model.to_string().parse::<Gallery>().unwrap(), model);
        assert_eq!(serde_json::from_str::<Gallery>(&serde_json::to_string(&model).unwrap()).unwrap(), model);
        assert_eq!(postcard::from_bytes::<Gallery>(&postcard::to_stdvec(&model).unwrap()).unwrap(), model);
    }
}

#[test]
fn a_misspelt_model_is_refused_by_name() {
    for (text, complaint) in [
        ("bason:side=3", "it has basin, ragged"),
        ("basin", "basin:side=200"),
        ("basin:side=0", "between 1 and"),
        ("basin:side=3,climate=dry", "arid or wet"),
        ("cube:side=3,climate=wet", "no option `climate`"),
        ("basin:side=3,side=4", "twice"),
    ] {
        let error = text.parse::<Gallery>().unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn lenses_are_told_from_faults_and_channels_as_a_model_and_as_a_matrix() {
    for (name, has_lenses) in [("basin", false), ("ragged", false), ("contrast", true), ("channels", false)] {
        for seed in 1..4 {
            let model: Gallery = format!("{name}:side=130,seed={seed}").parse().unwrap();
            let as_a_matrix = model.system(1).unwrap().cut(&Cutting::default()).unwrap();
            assert_eq!(model.cut(&Cutting::default()).unwrap().has_lenses, has_lenses, "{model}");
            assert_eq!(as_a_matrix.layout().has_lenses, has_lenses, "{model}");
        }
    }
}
