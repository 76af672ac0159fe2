//! Random little aquifers, with one of everything that assembly treats apart.

use freewheel_model::{Cutting, mix};

use super::*;
use crate::{ModelWriter, repeats, seal};

const STEPS: usize = 5;
const SHAPE: [usize; 3] = [3, 6, 7];

struct Model {
    folder: tempfile::TempDir,
    writer: ModelWriter,
    seed: u64,
}

impl Model {
    /// Between 0 and 1, and the same for the same arguments.
    fn draw(&self, name: &str, at: usize) -> f64 {
        let hash = name.bytes().fold(self.seed, |hash, byte| mix(hash ^ u64::from(byte)));
        (mix(hash ^ mix(at as u64)) >> 11) as f64 / (1_u64 << 53) as f64
    }

    fn has(&self, name: &str, chance: f64) -> bool {
        self.draw(name, usize::MAX) < chance
    }

    /// `value` is given a number for the cell and its step, and its layer.
    fn write(&self, name: &str, dimensions: &[&str], value: impl Fn(usize, f64) -> f64) {
        let length = |it: &&str| match *it {
            "time" => STEPS,
            "river_system" | "period" => 2,
            axis => SHAPE[["layer", "y", "x"].iter().position(|it| *it == axis).unwrap()],
        };
        let layer = |at: usize| (at / (SHAPE[1] * SHAPE[2]) % SHAPE[0]) as f64;
        let values = (0..dimensions.iter().map(length).product()).map(|at| value(at, layer(at)));
        self.writer.write(name, dimensions, &Vec::from_iter(values)).unwrap();
    }

    fn bare(seed: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let sizes = [
            ("layer", SHAPE[0]),
            ("y", SHAPE[1]),
            ("x", SHAPE[2]),
            ("time", STEPS),
            ("river_system", 2),
            ("period", 2),
        ];
        let writer = ModelWriter::create(folder.path().join("m.zarr").to_str().unwrap(), &sizes, &[], [None; 2]);
        let model = Self { folder, writer: writer.unwrap(), seed };
        ["layer", "y", "x", "time"].into_iter().for_each(|axis| model.write(axis, &[axis], |at, _| 1.0 + at as f64));
        model.write("top", &["y", "x"], |at, _| 10.0 + model.draw("top", at));
        model.write("bottom", &["layer", "y", "x"], |at, layer| model.draw("bottom", at) - 10.0 * layer);
        model.write("k", &["layer", "y", "x"], |at, _| 0.1 + model.draw("k", at));
        model.write("initial_head", &["layer", "y", "x"], |at, _| 5.0 * model.draw("initial_head", at));
        model.write("specific_storage", &[], |_, _| if model.has("elastic", 0.6) { 1e-4 } else { 0.0 });
        model
    }

    fn random(seed: u64) -> Self {
        const CELLS: &[&str] = &["layer", "y", "x"];
        let it = Self::bare(seed);
        let (draw, or_none) =
            (|name, at| it.draw(name, at), |is_there: bool, value| if is_there { value } else { f64::NAN });
        let gaps = if it.has("gaps", 0.3) { 0.6 } else { 0.1 };
        it.write("active", CELLS, |at, _| if draw("active", at) > gaps { 1.0 } else { -draw("passed", at).round() });
        let tables = [0.0, 0.3, 1.0][seed as usize % 3];
        it.write("convertible", CELLS, |at, _| f64::from(draw("convertible", at) < tables));
        it.write("upstream_weighting", &[], |_, _| f64::from(it.has("newton", 0.5)));
        it.write("specific_yield", &[], |_, _| if it.has("pores", 0.7) { 0.1 } else { 0.0 });
        it.write("fixed_head", CELLS, |at, _| or_none(draw("fixed_head", at) < 0.04, 3.0));
        it.write("barrier_x", CELLS, |at, _| or_none(draw("barrier_x", at) < 0.1, draw("wall", at).round()));
        let in_time =
            |name, dimensions: &[&'static str]| [&["time"][..usize::from(it.has(name, 0.6))], dimensions].concat();
        let level =
            |name, at| if draw("deep", at) < 0.01 && it.has("deep", 0.3) { -30.0 } else { 2.0 + draw(name, at) };
        let conductance = |name, at| (draw(name, at) - 0.1).max(0.0);
        let rivers = in_time("rivers", &["river_system", "layer", "y", "x"]);
        it.write("river_stage", &rivers, |at, _| or_none(draw("river", at) < 0.1, level("stage", at)));
        it.write("river_bottom", &rivers, |at, _| level("stage", at) - draw("bed", at).round());
        it.write("river_conductance", &in_time("beds", CELLS), |at, _| conductance("beds", at));
        it.write("drain_elevation", &in_time("drains", CELLS), |at, _| {
            or_none(draw("drain", at) < 0.3, level("sill", at))
        });
        it.write("drain_conductance", CELLS, |at, _| conductance("drains", at));
        let are_lakes_fixed = it.has("lakes stay", 0.7);
        let is_lake = |at| draw("lake", if are_lakes_fixed { at % SHAPE.iter().product::<usize>() } else { at }) < 0.05;
        it.write("general_head", &in_time("lakes", CELLS), |at, _| or_none(is_lake(at), level("lake level", at)));
        it.write("general_head_conductance", CELLS, |at, _| conductance("lakes", at));
        it.write("evapotranspiration_rate", &in_time("sun", &["y", "x"]), |at, _| (draw("sun", at) - 0.5).max(0.0));
        it.write("evapotranspiration_surface", &[], |_, _| 9.0);
        it.write("evapotranspiration_depth", &[], |_, _| if it.has("sudden", 0.3) { 0.0 } else { 2.0 });
        it
    }

    fn layout(&self) -> (Aquifer, Layout) {
        let path = self.folder.path().join("m.zarr").to_str().unwrap().to_owned();
        seal(&path).unwrap();
        let aquifer = Aquifer::open(&path).unwrap();
        let (summary, cutting) =
            (aquifer.summary().unwrap(), Cutting { blocks: Some(2), overlap: Some(1), ..Cutting::default() });
        let origin = Origin { step: Some(0), ..summary.origin.clone() };
        let layout = summary.layout(origin, Some(&aquifer.census(1).unwrap()), &cutting).unwrap();
        (aquifer, layout)
    }
}

#[test]
fn a_forcing_from_the_stored_tile_has_the_bytes_of_one_that_is_assembled() {
    let [mut relisted, mut with_new_roles, mut assembled] = [0; 3];
    for seed in 0..150 {
        let model = Model::random(seed);
        let (aquifer, layout) = model.layout();
        for (block, step) in layout.block_ids().flat_map(|block| (1..STEPS as u32).map(move |step| (block, step))) {
            let stored =
                Patch::decode(Window::read(&aquifer, &layout, block).unwrap().stored(&[]).unwrap().rows).unwrap();
            let departure = Departure { forcing: Some(Forcing::TimeStep(step)), ..Departure::default() };
            let mut stresses = Stresses::open(&layout, &departure, &StatedUnits::default()).unwrap();
            let [quick, whole] = [false, true].map(|is_assembled| {
                stresses.is_assembled = is_assembled;
                let (intake, night, pieces) = stresses.varied(&layout, &stored, &[]).unwrap();
                (intake.stored(&night), if stresses.has_other_boundaries { pieces } else { Vec::new() })
            });
            assert!(quick == whole, "seed {seed}, block {block}, step {step}");

            let (window, tile) = (aquifer.window_of(&layout, block).unwrap(), stored.stored_tile().unwrap().0);
            let exchanges = stresses.exchanges_in(&window, Some(0)).unwrap();
            let ground = Ground::of_exchanges(&aquifer, &window, step, &exchanges).unwrap();
            match tile.relisted(&ground, &exchanges, |_| Some(0.0)) {
                Some(own) if own.roles != tile.roles => with_new_roles += 1,
                Some(_) => relisted += 1,
                None => assembled += 1,
            }
        }
    }
    assert!(relisted > 100 && with_new_roles > 100 && assembled > 100, "{relisted}, {with_new_roles}, {assembled}");
}

#[test]
fn a_step_repeats_only_if_its_stresses_its_length_and_its_changes_do() {
    const RAIN: [f64; STEPS] = [1.0, 1.0, 1.0, 2.0, 2.0];
    let with = |write: &dyn Fn(&Model), changes: &str| {
        let model = Model::bare(1);
        write(&model);
        let changes: Vec<Change> = serde_json::from_str(changes).unwrap();
        let found =
            [Seals::Trusted, Seals::Checked].map(|seals| repeats(&model.layout().1, &changes, 0..6, seals).unwrap().0);
        assert_eq!(found[0], found[1]);
        Vec::from_iter((0..).zip(&found[0]).filter_map(|(step, times)| times.as_ref().map(|_| step)))
    };
    let by_files = |it: &Model| it.write("recharge", &["time", "y", "x"], |at, _| RAIN[at / (SHAPE[1] * SHAPE[2])]);
    let in_one_chunk = |it: &Model| it.write("recharge", &["time"], |step, _| RAIN[step]);
    let by_periods = |it: &Model| {
        it.write("recharge", &["period"], |period, _| 1.0 + period as f64);
        it.write("step_period", &["time"], |step, _| RAIN[step] - 1.0);
    };
    for rain in [&by_files as &dyn Fn(&Model), &in_one_chunk, &by_periods] {
        assert_eq!(with(rain, "[]"), [2, 4]);
        assert_eq!(
            with(rain, r#"[{"variable": "k", "scale": 2}, {"variable": "recharge", "step": 4, "add": 1}]"#),
            [2]
        );
        let shorter = |it: &Model| it.write("time", &["time"], |step, _| [1.0, 2.0, 2.5, 3.0, 3.5][step]);
        assert_eq!(with(&|it| (rain(it), shorter(it)).1, "[]"), [4]);
        let steady = |it: &Model| it.write("transient", &["time"], |step, _| f64::from(step < 4));
        assert_eq!(with(&|it| (rain(it), steady(it)).1, "[]"), [2]);
    }
}

#[test]
fn a_chunk_that_has_broken_its_seal_repeats_nothing() {
    let model = Model::bare(1);
    model.write("recharge", &["time", "y", "x"], |_, _| 1.0);
    let (_, layout) = model.layout();
    std::fs::write(model.folder.path().join("m.zarr/recharge/c/3/0/0"), "other").unwrap();
    let (found, _) = repeats(&layout, &[], 2..5, Seals::Checked).unwrap();
    assert_eq!(Vec::from_iter(found.iter().map(Option::is_some)), [true, false, false]);
}
