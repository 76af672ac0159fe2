//! A time step, which storage makes local nearly everywhere.

mod rehearsal;

use freewheel_groundwater::scan::{Beside, Scan, Window};
use freewheel_iteration::Method;
use rehearsal::{Fleet, Rehearsal, Store};

const PLAN: &[&str] = &["y", "x"];
const CELLS: &[&str] = &["y", "x", "layer"];

fn top(y: f64, x: f64) -> f64 {
    50.0 + 3.0 * (x / 7.0 + y / 11.0).sin() + 2.0 * (y / 5.0).cos()
}

/// A day of rain on an island with a lake, in two layers. The heads are near the surface, so many drains switch.
fn day(has_drains: bool, has_table: bool) -> Store {
    let is_land = |y: f64, x: f64| (x - 64.0).hypot(y - 64.0) < 70.0 && (x - 40.0).hypot(y - 50.0) > 6.0;
    let store = Store::new(128, 2)
        .with("time", &["time"], |_| 1.0)
        .with("active", PLAN, |[y, x, _]| is_land(y, x).into())
        .with("top", PLAN, |[y, x, _]| top(y, x))
        .with("bottom", CELLS, |[y, x, layer]| top(y, x) - [20.0, 60.0][layer as usize])
        .with("k", CELLS, |[y, x, layer]| [1.0, 5.0][layer as usize] * (x / 9.0 - y / 6.0).sin().exp())
        .with("initial_head", PLAN, |[y, x, _]| top(y, x) - 0.1 * (1.0 + (x * y).sin()))
        .with("specific_storage", &["layer"], |[layer, ..]| if layer == 0.0 && !has_table { 5e-3 } else { 1e-5 })
        .with("recharge", &[], |_| 5e-3);
    let drain = |[y, x, layer]: [f64; 3]| if layer == 0.0 { top(y, x) } else { f64::NAN };
    match (has_drains, has_table) {
        (false, _) => store,
        (true, false) => store.with("drain_elevation", CELLS, drain).with("drain_conductance", &[], |_| 20.0),
        (true, true) => (store.with("drain_elevation", CELLS, drain).with("drain_conductance", &[], |_| 20.0))
            .with("convertible", &["layer"], |[layer, ..]| (layer == 0.0).into())
            .with("specific_yield", &[], |_| 0.1),
    }
}

#[test]
fn a_day_gains_twelve_digits_in_a_few_sweeps() {
    for (has_drains, has_table, most) in
        [(false, false, [4.0, 11.0]), (true, false, [4.0, 13.0]), (true, true, [11.0, 18.0])]
    {
        for (blocks, most) in [1, 4].into_iter().zip(most) {
            let parts = day(has_drains, has_table).parts(blocks);
            let row_s = Some(0.02 * f64::from(blocks) / parts.layout.active() as f64);
            let fleet = Fleet { workers_a_site: 5, slowdown: 1.0, row_s, ..Fleet::default() };
            let mut rehearsal = Rehearsal::new(&parts, Method::ladder(&parts.layout)[0], fleet);
            rehearsal.run_for(0.5);
            rehearsal.begin(parts.rhs.clone(), |block| Some(vec![50.0; parts.patches[block].own_rows()].into()));
            let outcome = rehearsal.solve(1e-12, 2.0);
            assert!(
                outcome.residual <= 1e-12 && outcome.sweeps <= most,
                "{has_drains}, {has_table}, {blocks}: {outcome:?}"
            );
        }
    }
}

#[test]
fn a_part_of_a_window_has_the_balances_of_the_whole() {
    for has_table in [false, true] {
        let parts = day(true, has_table).parts(1);
        let (tile, withdrawals) = parts.patches[0].stored_tile().unwrap();
        let whole = Window::new(tile, &Beside::new(&tile.columns), 0..128, 0..128);
        let balances = |window: &Window| {
            let (mut scan, mut found) = (Scan::new(tile, window, withdrawals), Vec::new());
            for row in window.rows.start..=window.rows.end {
                let strip = scan.advance(|strip| {
                    for (layer, line) in strip.layers.iter_mut().enumerate() {
                        let heads = strip.columns.clone().map(|it| 48.0 + 4.0 * ((2 * it + layer) as f64).sin());
                        line.heads = heads.collect();
                    }
                });
                for column in window.inner(row.wrapping_sub(1)) {
                    let (k, [upper, lower]) = (column - strip.columns.start, [0, 1].map(|it| &strip.layers[it]));
                    found.push((tile.columns.place(column), [upper.losses[k], lower.losses[k], upper.ground[k]]));
                }
            }
            found
        };
        let all = balances(&whole);
        for area in [[48..64, 32..48], [0..16, 0..64], [112..128, 96..128], [0..4, 0..4]] {
            let is_near = |place: [u32; 2]| area.iter().zip(place).all(|(it, at)| it.start <= at + 1 && at <= it.end);
            let (expected, found) =
                (Vec::from_iter(all.iter().filter(|it| is_near(it.0))), balances(&whole.part(tile, &area)));
            assert_eq!(found.len(), expected.len(), "{area:?}");
            for ((place, found), (at, expected)) in found.iter().zip(expected) {
                let is_same = found.iter().zip(expected).all(|(a, b)| (a - b).abs() <= 1e-9 * (1.0 + b.abs()));
                assert!(place == at && is_same, "{place:?}: {found:?} for {expected:?}");
            }
        }
    }
}
