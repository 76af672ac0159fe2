//! Aquifers on any grid. Whatever is accepted must be safe to assemble, to cut and to evaluate.
#![no_main]

use freewheel_fuzz::cut_and_evaluate;
use freewheel_model::groundwater::{Cell, Connection, Direction, Face, Formulation, Storage, Stress, Unstructured};

/// A valid aquifer is mostly small whole numbers, which bytes drawn at random would seldom make.
type Number = Result<i8, f64>;
/// Some choices, and some values.
type Row<const CHOICES: usize> = ([u8; CHOICES], [Number; 4]);

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Row<1>>, Vec<Row<3>>, Vec<Row<2>>)| {
    let (formulation, cells, faces, stresses) = input;
    let formulation = [Formulation::Standard, Formulation::Perched, Formulation::Newton][usize::from(formulation % 3)];
    let (heads, cells) = (vec![1.0; cells.len()], cells.into_iter().map(cell).collect());
    let (faces, stresses) = (Vec::from_iter(faces.into_iter().map(face)), stresses.into_iter().map(stress).collect());
    if let Ok(aquifer) = Unstructured::new(formulation, cells, &heads, &faces, stresses) {
        aquifer.account(&heads).expect("the aquifer was accepted");
        aquifer.system().iter().for_each(cut_and_evaluate);
    }
});

fn values(numbers: [Number; 4]) -> [f64; 4] {
    numbers.map(|number| number.map_or_else(|raw| raw, f64::from))
}

fn cell(([flags], numbers): Row<1>) -> Option<Cell> {
    let ([top, bottom, k, head], is_set) = (values(numbers), |bit: u8| flags >> bit & 1 == 1);
    let fixed_head = is_set(1).then_some(head);
    Some(Cell { top, bottom, area: 1.0, k: [k; 3], is_convertible: is_set(0), fixed_head, ..Cell::default() }).filter(|_| !is_set(2))
}

fn face(([first, second, direction], numbers): Row<3>) -> Connection {
    let [size, near, far, wall] = values(numbers);
    let direction = [Direction::AlongX, Direction::Below][usize::from(direction % 2)];
    Connection {
        cells: [first, second].map(|cell| usize::from(cell % 8)),
        face: Face { direction, size, distances: [near, far], wall },
    }
}

fn stress(([cell, kind], numbers): Row<2>) -> (usize, Stress) {
    let [a, b, c, d] = values(numbers);
    let stresses = [
        Stress::Well { rate: a },
        Stress::River { stage: a, conductance: b, bottom: c },
        Stress::GeneralHead { head: a, conductance: b },
        Stress::Evapotranspiration { rate: a, surface: b, depth: c },
        Stress::Storage(Storage { coefficient: a, specific_yield: Some(b), past_head: c, duration: d }),
    ];
    (usize::from(cell % 8), stresses[usize::from(kind) % stresses.len()])
}
