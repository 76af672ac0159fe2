//! Folders with nonlinear terms, or with a decision process. Whatever is accepted must be safe to evaluate.
#![no_main]

use std::{fs, path::Path};

use freewheel_fuzz::{cut_and_evaluate, edited};
use freewheel_model::{Gallery, System, kind::Terms};

/// Terms are mostly small whole numbers, which bytes drawn at random would seldom make.
type Number = Result<i8, f64>;

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u16, Number)>, Vec<(u16, u8)>)| {
    let (choice, numbers, edits) = input;
    let numbers = numbers.into_iter().map(|(at, it)| (usize::from(at), it.map_or_else(|raw| raw, f64::from)));
    let folder = tempfile::tempdir().unwrap();
    let files = match choice % 3 {
        0 => save_terms(Gallery::Wetland { side: 2, seed: 1, night: 0 }, numbers, folder.path()),
        1 => save_terms(Gallery::Fishery { side: 2, seed: 1, horizon: 10, night: 0 }, numbers, folder.path()),
        _ => save_process(numbers, folder.path()),
    };
    let Some(files) = files else { return };
    let file = folder.path().join(files[usize::from(choice / 3) % files.len()]);
    fs::write(&file, edited(&fs::read(&file).unwrap(), &edits)).unwrap();
    System::open(folder.path(), None, 1).iter().for_each(cut_and_evaluate);
});

type Files = Option<&'static [&'static str]>;

fn save_terms(model: Gallery, changes: impl Iterator<Item = (usize, f64)>, folder: &Path) -> Files {
    let system = model.system(1).unwrap();
    let terms = system.terms().unwrap().clone();
    let mut numbers = terms.listed().numbers.to_vec();
    changes.for_each(|(at, number)| numbers[at % terms.listed().numbers.len()] = number);
    system.with_terms(Terms::new(terms.kind, terms.listed().starts.clone(), numbers)).ok()?.save(folder).unwrap();
    Some(&["terms.npz"])
}

/// Of four states with one action each.
fn save_process(changes: impl Iterator<Item = (usize, f64)>, folder: &Path) -> Files {
    let entry = |at: usize, chance| (at as u32 % 4, at as u32 / 4 % 4, chance);
    let stays = (0..4).map(|state| entry(5 * state, 0.25));
    let entries = Vec::from_iter(stays.chain(changes.map(|(at, number)| entry(at, number / 8.0))));
    System::from_triplets(&entries, vec![0.0; 4]).ok()?.save(folder).unwrap();
    fs::rename(folder.join("A.npz"), folder.join("transitions.npz")).unwrap();
    fs::write(folder.join("rewards.npy"), npy("(4, 1)", &[1.0, -1.0, 0.0, 2.0])).unwrap();
    fs::write(folder.join("discount.npy"), npy("(1,)", &[0.9])).unwrap();
    Some(&["transitions.npz", "rewards.npy", "discount.npy"])
}

fn npy(shape: &str, values: &[f64]) -> Vec<u8> {
    let header = format!("{:117}\n", format!("{{'descr': '<f8', 'fortran_order': False, 'shape': {shape}, }}"));
    let start = b"\x93NUMPY\x01\0\x76\0".iter().copied().chain(header.into_bytes());
    start.chain(values.iter().flat_map(|value| value.to_le_bytes())).collect()
}
