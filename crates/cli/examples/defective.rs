//! The whole `freewheel` command with a kind that has a bug, for `tests/test_containment.py`.
//!
//! Its equations are linear. One row fails as the file `$DEFECT` says, whenever that is there: `panic` or `abort`, and then
//! the function in which to do so. Or its check finds a flaw, if the file says `refuse`.
//!
//! `defective chain FOLDER` writes such a system, and `defective rotten-chain FOLDER` one with such rows in every block.

use freewheel_model::{
    System,
    kind::{self, Kind, Rounded, Row, Terms},
};

struct Defective;

fn order_for(row: Row) -> Option<String> {
    std::fs::read_to_string((row.terms == [1.0]).then(|| std::env::var_os("DEFECT"))??).ok()
}

fn fail_if_told(row: Row, function: &str) {
    match order_for(row).as_deref().and_then(|order| order.split_once(' ')) {
        Some(("panic", place)) if place == function => panic!("planted in {function}"),
        Some(("abort", place)) if place == function => std::process::abort(),
        _ => {}
    }
}

impl Kind for Defective {
    fn name(&self) -> &'static str {
        "defective"
    }

    fn check(&self, row: Row) -> Result<(), String> {
        fail_if_told(row, "check");
        if order_for(row).is_some_and(|order| order == "refuse") { Err("planted flaw".into()) } else { Ok(()) }
    }

    fn value(&self, row: Row, x: &[f64]) -> Rounded {
        fail_if_told(row, "value");
        row.entries.iter().zip(x).map(|(&entry, &x)| Rounded::exact(entry) * x).sum()
    }

    fn slopes(&self, row: Row, _: &[f64], slopes: &mut [f64]) {
        fail_if_told(row, "slopes");
        slopes.copy_from_slice(row.entries);
    }
}

fn chain(is_defective: fn(usize) -> bool) -> freewheel_model::Result<System> {
    const LENGTH: u32 = 400;
    let mut entries = Vec::from_iter((0..LENGTH).map(|row| (row, row, 3.0)));
    entries.extend((1..LENGTH).flat_map(|row| [(row, row - 1, -1.0), (row - 1, row, -1.0)]));
    // On a grid, a member's right-hand side would be made without a look at the rows.
    entries.extend([(0, 199), (13, 301), (7, 60)].into_iter().flat_map(|(a, b)| [(a, b, -0.5), (b, a, -0.5)]));
    let terms = Terms::tabulate(&Defective, LENGTH as usize, |row, terms| terms.push(f64::from(is_defective(row))));
    System::from_triplets(&entries, vec![1.0; LENGTH as usize])?.with_terms(terms)
}

fn main() -> freewheel_model::Result<()> {
    kind::register(&Defective);
    match &Vec::from_iter(std::env::args())[..] {
        [_, command, folder] if command == "chain" => chain(|row| row == 50)?.save(folder),
        [_, command, folder] if command == "rotten-chain" => chain(|_| true)?.save(folder),
        _ => freewheel_cli::main(),
    }
}
