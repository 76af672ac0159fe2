//! The laws in lanes, against the scalar terms.

use freewheel_groundwater::{
    Tile,
    laws::{self, Extent, Side},
    scan::{Beside, Scan, Singles, Window},
    terms::{self, Beyond, Groundwater, Term, Upper},
    tile::{
        Boundary, Columns, Evapotranspiration, FixedFace, NO_COLUMN, Role, Rows, Stores, Support, WaterTable,
        Withdrawal, Withdrawals,
    },
};
use freewheel_numerics::kind::{Kind, Row};

struct Dice(u64);

impl Dice {
    fn unit(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 11) as f64 / (1_u64 << 53) as f64
    }

    fn chance(&mut self, of: f64) -> bool {
        self.unit() < of
    }

    fn size(&mut self) -> f64 {
        10_f64.powf(4.0 * self.unit() - 2.0)
    }

    fn extent(&mut self) -> Extent {
        Extent {
            bottom: if self.chance(0.2) { f64::NEG_INFINITY } else { 20.0 * self.unit() },
            thickness: 10.0 * self.unit() + 0.1,
        }
    }

    /// Dry, a film, partly wet or full.
    fn head(&mut self, Extent { bottom, thickness }: Extent) -> f64 {
        let part = if self.chance(0.2) { 2e-3 * self.unit() } else { 2.0 * self.unit() - 0.3 };
        bottom.max(0.0) + part * thickness
    }
}

fn assert_near(found: f64, expected: f64, scale: f64) {
    assert!((found - expected).abs() <= 1e-11 * scale.abs().max(expected.abs()), "{found} is not {expected}");
}

/// The value, the slopes and the derivatives of a row with one term and one neighbour.
fn of_term(own: Extent, term: Term, heads: [f64; 2]) -> (f64, [f64; 2], [f64; 2]) {
    let (mut terms, mut slopes, mut derivatives) = (Vec::new(), [0.0; 2], [0.0; 2]);
    [Term::Cell(terms::Extent::new(own.bottom, own.thickness)), term].iter().for_each(|term| term.write(&mut terms));
    let row = Row { entries: &[1.0, -1.0], own: 0, terms: &terms };
    Groundwater.derivatives(row, &heads, &mut derivatives);
    (Groundwater.linearise(row, &heads, &mut slopes), slopes, derivatives)
}

#[test]
fn faces_have_the_rates_and_derivatives_of_their_terms() {
    let (mut dice, mut capped) = (Dice(1), 0);
    for _ in 0..20_000 {
        let extents = [dice.extent(), dice.extent()];
        let sides = extents.map(|extent| Side::new(extent, dice.head(extent)));
        let (heads, [near, far]) = (sides.map(|side| side.head), [dice.size(), dice.size()]);
        let wall = if dice.chance(0.5) { dice.size() } else { 0.0 };
        let (beyond, extent) = (Beyond::Entry(1), terms::Extent::new(extents[1].bottom, extents[1].thickness));
        let standard = laws::standard([near, far], wall, sides);
        capped += u32::from(standard.rate != laws::uncapped([near, far], wall, sides).rate);
        assert_eq!(standard.rate, -laws::standard([far, near], wall, [sides[1], sides[0]]).rate);

        let lower = Extent { bottom: extent.bottom.max(0.0), ..extents[1] };
        let (top, is_upper_confined) = (lower.bottom + lower.thickness, dice.chance(0.5));
        let upper =
            if is_upper_confined { Upper::Confined { thickness_below: lower.thickness } } else { Upper::Convertible };
        let fall = terms::Fall { conductance: near, top, lip: top + dice.unit(), upper };
        let falling = laws::Fall { conductance: near, lip: fall.lip, lower, is_upper_confined }.flow(heads);
        for (flow, term) in [
            (standard, Term::Face { beyond, extent, near, far, wall }),
            (laws::upstream(near, sides), Term::Upstream { beyond, extent, conductance: near }),
            (falling, Term::Fall { beyond, is_upper: true, fall }),
        ] {
            let (rate, _, derivatives) = of_term(extents[0], term, heads);
            assert_near(flow.rate, rate, 1e3 * flow.conductance);
            // The terms find a film's depth at the peak as a difference of heads.
            (0..2).for_each(|k| assert_near(flow.derivatives[k], derivatives[k], 1e5 * flow.conductance + 1e2));
        }
    }
    assert!(capped > 1000);
}

/// A ragged tile with some of everything, and heads for it. A `patchy` one lacks its layers over whole pages.
fn random_tile(dice: &mut Dice, patchy: bool) -> (Tile, Withdrawals, Vec<f64>) {
    let (layers, holes, is_transient) = (1 + (4.0 * dice.unit()) as usize, 0.3 * dice.unit(), dice.chance(0.5));
    let rows = Vec::from_iter((0..9).map(|_| Vec::from_iter((3..40).filter(|_| !dice.chance(holes)))));
    let starts = (0..=rows.len()).map(|row| rows[..row].iter().map(Vec::len).sum::<usize>() as u32).collect();
    let columns = Columns { first_row: 5, starts, x: rows.concat().into(), ..Columns::default() };
    let (count, beside) = (columns.len(), columns.beside());
    let has_table = Vec::from_iter((0..layers).map(|_| dice.chance(0.6)));
    let extent = |cell: usize| Extent { bottom: f64::NEG_INFINITY, thickness: 1.0 + cell as f64 % 7.0 };
    let extents = Vec::from_iter(
        (0..layers * count).map(|cell| if has_table[cell / count] { dice.extent() } else { extent(cell) }),
    );
    let role = |(cell, extent): (usize, &Extent)| match (
        dice.chance(holes) || patchy && cell % 83 < 60,
        extent.bottom.is_finite(),
    ) {
        (true, _) => Role::Inactive,
        (false, true) => Role::Convertible,
        (false, false) => Role::Confined,
    };
    let roles = Vec::from_iter(extents.iter().enumerate().map(role));
    let is_active = |cell: usize| roles[cell] != Role::Inactive;
    let mut faces = |is_open: &dyn Fn(usize) -> bool| {
        Vec::from_iter((0..roles.len()).map(|cell| if is_active(cell) && is_open(cell) { dice.size() } else { 0.0 }))
    };
    let leads = |cell: usize, side: usize| {
        let other = beside[cell % count][side];
        other != NO_COLUMN && is_active(cell - cell % count + other as usize)
    };
    let (east, south) = (faces(&|cell| leads(cell, 2)).into(), faces(&|cell| leads(cell, 3)).into());
    let below = faces(&|cell| (cell + count..roles.len()).step_by(count).any(is_active)).into();
    let storage = is_transient.then(|| Stores { elastic: faces(&|_| true).into(), datum: faces(&|_| true).into() });
    let table = |layer: usize| {
        let mut sizes =
            |part: f64| Vec::from_iter((0..count).map(|_| if dice.chance(part) { dice.size() } else { 0.0 }));
        let extents = &extents[layer * count..][..count];
        WaterTable {
            layer,
            bottom: (0..count)
                .map(|it| if is_active(layer * count + it) { extents[it].bottom } else { f64::NEG_INFINITY })
                .collect(),
            thickness: extents.iter().map(|extent| extent.thickness).collect(),
            half_x: sizes(1.0).into(),
            half_y: sizes(1.0).into(),
            wall_east: sizes(0.1).into(),
            wall_south: sizes(0.1).into(),
            pores: sizes(1.0).into(),
        }
    };
    let tables = (0..layers).filter(|&layer| has_table[layer]).map(table).collect();
    let (mut boundaries, mut ramps, mut supports, mut fixed, mut wells) = (vec![], vec![], vec![], vec![], vec![]);
    for _ in 0..roles.len() {
        let at = (dice.unit() * roles.len() as f64) as usize;
        let (cell, size, level, other) = (at as u32, dice.size(), dice.head(extents[at]), dice.extent());
        match ((5.0 * dice.unit()) as u8, roles[at]) {
            (_, Role::Inactive) => {}
            (0, _) => boundaries.push(Boundary {
                cell,
                conductance: size,
                stage: level + 1.0,
                floor: level,
                exchange: 0,
                system: 0,
            }),
            (1, _) => ramps.push(Evapotranspiration { cell, rate: size, surface: level, depth: 3.0 }),
            (2, Role::Convertible) => supports.push(Support { cell, conductance: size, level }),
            (3, Role::Convertible) => wells.push(Withdrawal { cell, rate: size, exchange: 0 }),
            (4, Role::Convertible) => {
                let Extent { bottom, thickness } = other;
                fixed.push(FixedFace {
                    cell,
                    head: dice.head(other),
                    bottom,
                    thickness,
                    conductance: size,
                    near: size,
                    far: 1.0,
                    wall: 0.0,
                });
            }
            _ => {}
        }
    }
    let tile = Tile {
        columns,
        layers,
        roles: roles.iter().map(|&role| role as u8).collect(),
        east,
        south,
        below,
        tables,
        is_upstream: dice.chance(0.3),
        boundaries: boundaries.into(),
        evapotranspiration: ramps.into(),
        supports: supports.into(),
        fixed_faces: fixed.into(),
        storage,
        ..Tile::default()
    };
    (tile, wells.into(), extents.iter().map(|&extent| dice.head(extent)).collect())
}

/// With no barriers, a drain in every cell and heads that are nearly level, most rows take the quick ways.
fn make_lowland(tile: &mut Tile, heads: &mut [f64], dice: &mut Dice) {
    tile.tables.iter_mut().for_each(|table| (table.wall_east, table.wall_south) = Default::default());
    let highest = tile.tables.iter().flat_map(|table| table.bottom.iter()).fold(0.0, f64::max);
    heads.iter_mut().for_each(|head| *head = highest + 0.2 * dice.unit());
    let drain = |cell: usize| {
        let (conductance, stage) = (dice.size(), highest + 0.2 * dice.unit());
        Boundary { cell: cell as u32, conductance, stage, floor: stage, exchange: 0, system: 0 }
    };
    let active = (0..tile.cells()).filter(|&cell| tile.role(cell) != Role::Inactive);
    tile.boundaries = Vec::from_iter(active.map(drain)).into();
}

#[test]
fn the_layers_that_are_always_scanned_end_where_no_water_passes_through_an_inactive_cell() {
    let depth = |stack: &str| {
        let role = |it| match it {
            'c' => Role::Confined as u8,
            'l' => Role::Linear as u8,
            _ => Role::Inactive as u8,
        };
        let below = stack.char_indices().map(|(at, it)| f64::from(it != '.' && stack[at + 1..].contains(['c', 'l'])));
        let columns = Columns { starts: vec![0, 1].into(), x: vec![0].into(), ..Columns::default() };
        let (layers, roles) = (stack.len(), stack.chars().map(role).collect());
        let tile = Tile { columns, layers, roles, below: below.collect(), ..Tile::default() };
        Window::new(&tile, &Beside::new(&tile.columns), 0..1, 0..1).switching_depth
    };
    assert_eq!(["lllll", "cllll", "cl.ll", "c.lll", "c..l.", "c....", "lc..l"].map(depth), [0, 1, 1, 3, 4, 1, 5]);
}

#[test]
fn a_scan_finds_the_losses_and_slopes_of_the_rows() {
    for seed in 0..600 {
        let (mut tile, withdrawals, mut heads) = random_tile(&mut Dice(seed), seed >= 400);
        if (200..500).contains(&seed) {
            make_lowland(&mut tile, &mut heads, &mut Dice(seed));
        }
        let (beside, count) = (tile.columns.beside(), tile.columns.len());
        let compact = Beside::new(&tile.columns);
        let window = Window::new(&tile, &compact, tile.columns.rows(), 0..u32::MAX);
        let (mut scan, mut rows) = (Scan::new(&tile, &window, &withdrawals), Rows::new(&tile, &compact, &withdrawals));
        let (mut singles, mut seen) = (Singles::new(&tile, &compact, &window, &withdrawals), 0);
        for _ in 0..=window.rows.len() {
            let strip = scan.advance(|strip| {
                for (layer, line) in strip.layers.iter_mut().enumerate() {
                    line.heads.copy_from_slice(&heads[tile.layer(layer)][strip.columns.clone()]);
                }
            });
            seen += strip.columns.len();
            for (layer, line) in strip.layers.iter().enumerate() {
                for (k, column) in strip.columns.clone().enumerate() {
                    if !tile.role(layer * count + column).is_free() {
                        assert_eq!(line.losses[k], 0.0);
                        continue;
                    }
                    let (equation, mut terms) = (rows.equation(layer, column), Vec::new());
                    rows.terms(layer, column, &equation, |term| term.write(&mut terms));
                    let row = Row { entries: equation.entries(), own: equation.own, terms: &terms };
                    let near = Vec::from_iter(equation.cells().iter().map(|&cell| heads[cell as usize]));
                    let mut slopes = vec![0.0; near.len()];
                    let loss = Groundwater.linearise(row, &near, &mut slopes);
                    assert_near(line.losses[k], loss, 10.0 * slopes[row.own]);
                    let single = singles.equation(layer, column, |layer, column| heads[layer * count + column]);
                    let alone = single.loss(near[row.own]);
                    assert_near(alone.rate, loss, 10.0 * slopes[row.own]);
                    assert_near(alone.slope, slopes[row.own], 1e4 * slopes[row.own]);
                    assert_eq!(singles.starts(layer, column..column + 1), [Groundwater.start(row)]);
                    // An idle boundary's slope is rounded to single precision.
                    assert_near(line.ground[k], slopes.iter().sum(), 1e3 * slopes[row.own] + 1e4 * line.ground[k]);
                    for (side, found) in [(2, &line.east), (3, &line.south)] {
                        let other = layer * count + beside[column][side] as usize;
                        let entry = equation.cells().iter().position(|&cell| cell as usize == other);
                        found
                            .get(k)
                            .into_iter()
                            .for_each(|&it| assert_near(it, entry.map_or(0.0, |at| -slopes[at]), 0.0));
                    }
                }
            }
        }
        assert_eq!(seen, count);
    }
}
