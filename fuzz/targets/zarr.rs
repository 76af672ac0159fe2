//! Layered models in Zarr, with damaged descriptions and values. Any that is accepted must give sound blocks.
#![no_main]

use std::{fs, path::Path};

use freewheel_fuzz::{edited, evaluate};
use freewheel_layered::{Aquifer, Window, seal};
use freewheel_model::{Cutting, Patch, Result};

/// Each one's name, the dimension that it varies along, and its values.
const VARIABLES: [(&str, &str, &[f64]); 15] = [
    ("x", "x", &[0.0, 10.0, 20.0]),
    ("y", "y", &[0.0, 10.0]),
    ("layer", "layer", &[1.0, 2.0]),
    ("top", "x", &[9.0, 8.0, 7.0]),
    ("bottom", "layer", &[0.0, -5.0]),
    ("k", "y", &[1.0, 2.0]),
    ("active", "x", &[1.0, 1.0, 0.0]),
    ("convertible", "layer", &[1.0, 0.0]),
    ("fixed_head", "x", &[5.0, f64::NAN, f64::NAN]),
    ("drain_elevation", "x", &[f64::NAN, f64::NAN, 4.0]),
    ("drain_conductance", "y", &[1.0, 3.0]),
    ("well_x", "well", &[10.0]),
    ("well_y", "well", &[0.0]),
    ("well_layer", "well", &[2.0]),
    ("well_rate", "well", &[-1.0]),
];

/// Which variable, and what is done to it.
type Damage = (u8, Result<(u8, Result<i8, f64>), Result<(bool, u8), (u16, u8)>>);

libfuzzer_sys::fuzz_target!(|damage: Vec<Damage>| {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(".zgroup"), r#"{"zarr_format": 2}"#).unwrap();
    for (index, (name, dimension, values)) in VARIABLES.into_iter().enumerate() {
        let (mut values, mut lengths, mut edits) = (values.to_vec(), [values.len() as u64; 2], Vec::new());
        for (_, change) in damage.iter().filter(|(variable, _)| usize::from(*variable) % VARIABLES.len() == index) {
            match *change {
                Ok((at, number)) => {
                    let at = usize::from(at) % values.len();
                    values[at] = number.map_or_else(|raw| raw, f64::from);
                }
                // Tiny or absurd. What lies between is a large model, which may take long.
                Err(Ok((of_chunks, size))) if size < 32 => lengths[usize::from(of_chunks)] = (size % 8).into(),
                Err(Ok((of_chunks, size))) => lengths[usize::from(of_chunks)] = 1 << (32 + size % 32),
                Err(Err(edit)) => edits.push(edit),
            }
        }
        write(&folder.path().join(name), dimension, lengths, &values, &edits);
    }
    let verdict = assemble(folder.path().to_str().unwrap());
    assert!(verdict.is_ok() || !damage.is_empty(), "the fuzzer would never get past {verdict:?}");
});

fn write(folder: &Path, dimension: &str, [length, chunk]: [u64; 2], values: &[f64], edits: &[(u16, u8)]) {
    let plain = r#""compressor": null, "dtype": "<f8", "fill_value": "NaN", "filters": null, "order": "C""#;
    let array = format!(r#"{{"zarr_format": 2, "shape": [{length}], "chunks": [{chunk}], {plain}}}"#);
    fs::create_dir(folder).unwrap();
    fs::write(folder.join(".zarray"), edited(array.as_bytes(), edits)).unwrap();
    fs::write(folder.join(".zattrs"), format!(r#"{{"_ARRAY_DIMENSIONS": ["{dimension}"]}}"#)).unwrap();
    fs::write(folder.join("0"), Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes()))).unwrap();
}

fn assemble(store: &str) -> Result<()> {
    seal(store)?;
    let aquifer = Aquifer::open(store)?;
    let (summary, cutting) = (aquifer.summary()?, Cutting { blocks: Some(2), ..Cutting::default() });
    let layout = summary.layout(summary.origin.clone(), Some(&aquifer.census(1)?), &cutting)?;
    for block in layout.block_ids() {
        let (patch, rhs) = Window::read(&aquifer, &layout, block)?.assemble()?;
        assert_eq!(rhs.len(), patch.stored_rows());
        // A worker checks what it has made, as it does any stored rows.
        evaluate(&Patch::decode(patch.encode())?);
    }
    Ok(())
}
