//! Leaving out the steepness of a film that lies on a thick aquifer.
//!
//! Steepness keeps a thin sheet of water from swinging. But it is given as ground, through which water seems to leave, when it truly goes to
//! the next cell. Wherever a water table passes from one layer to the next it is thin in the upper, so such false ground would run along every
//! one of those lines, and hold a whole aquifer back. The layers beneath steady such a film by themselves.

use freewheel_groundwater::{
    Tile,
    laws::{either, greater, lesser},
    scan::Strip,
    tile::Role,
};
use multiversion::multiversion;

/// They stand in for as much steepness as this part of what they conduct to the east and the south. With four times that, thin soil swings.
const STEADYING: f64 = 0.5;
/// On gentle ground few columns are steep, so the deeper layers are read only in the stretches of so many that have any.
const STRETCH: usize = 16;

/// Room for a row.
#[derive(Default)]
pub(super) struct Underlay {
    are_steep: Vec<bool>,
    /// What conducts sideways under each cell of a layer, in series with the way down to it.
    beneath: Vec<f64>,
    rooms: [Vec<f64>; 3],
}

impl Underlay {
    /// Takes that steepness from a row's ground.
    pub fn relieve(&mut self, tile: &Tile, Strip { columns, layers }: &mut Strip) {
        let Some(highest) = layers.iter().position(|line| !line.steepness.is_empty()) else { return };
        let Self { are_steep, beneath, rooms: [below, east, south] } = self;
        are_steep.splice(.., std::iter::repeat_n(false, columns.len().div_ceil(STRETCH)));
        layers[highest..].iter().for_each(|line| mark(are_steep, &line.steepness));
        let mut end = 0;
        for alike in are_steep.chunk_by(|a, b| a == b) {
            let some = end..columns.len().min(end + STRETCH * alike.len());
            end = some.end;
            if !alike[0] {
                continue;
            }
            beneath.splice(.., std::iter::repeat_n(0.0, some.len()));
            let cells = |layer: usize| {
                let first = tile.layer(layer).start + columns.start;
                first + some.start..first + some.end
            };
            for layer in (highest..tile.layers - 1).rev() {
                let faces = match layers.get(layer + 1).filter(|line| !line.east.is_empty()) {
                    Some(line) => [&line.east[some.clone()], &line.south[some.clone()]],
                    None => [tile.east.read(cells(layer + 1), east), tile.south.read(cells(layer + 1), south)],
                };
                rise(beneath, faces, tile.below.read(cells(layer), below), &tile.roles[cells(layer)]);
                if let Some(line) = layers.get_mut(layer).filter(|line| !line.steepness.is_empty()) {
                    take(&mut line.ground[some.clone()], &line.steepness[some.clone()], beneath);
                }
            }
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn mark(are_steep: &mut [bool], steepness: &[f64]) {
    for (is_steep, stretch) in are_steep.iter_mut().zip(steepness.chunks(STRETCH)) {
        *is_steep |= stretch.iter().fold(false, |any, &it| any | (it > 0.0));
    }
}

/// Goes up to the next layer, from one with these `faces`. Water passes straight through an inactive cell.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn rise(beneath: &mut [f64], faces: [&[f64]; 2], below: &[f64], roles: &[u8]) {
    let n = beneath.len();
    let (east, south, below, roles) = (&faces[0][..n], &faces[1][..n], &below[..n], &roles[..n]);
    for k in 0..n {
        let sideways = beneath[k] + (east[k] + south[k]);
        let in_series = sideways * below[k] / greater(sideways + below[k], f64::MIN_POSITIVE);
        beneath[k] = either(roles[k] == Role::Inactive as u8, sideways, in_series);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn take(grounds: &mut [f64], steepness: &[f64], beneath: &[f64]) {
    for ((ground, &steepness), beneath) in grounds.iter_mut().zip(steepness).zip(beneath) {
        *ground -= lesser(steepness, STEADYING * beneath);
    }
}
