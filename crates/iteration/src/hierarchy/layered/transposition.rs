//! Between a frame's vectors, which go column by column, and a scan's lines, which go layer by layer.
//!
//! Each column is given by its first slot. One whose slots are past the end is not in the frame, and has heads of 0.

use freewheel_groundwater::scan::{Ahead, Line};
use multiversion::multiversion;

/// So many layers of so many columns are turned at once.
const SIDE: usize = 4;

/// How many steps [`read_heads`] and [`write_residuals`] take between them, on so many layers each.
pub(super) fn steps(columns: usize, [read, written]: [usize; 2]) -> usize {
    (columns / SIDE) * ((read / SIDE + (read % SIDE).div_ceil(2)) + (written / SIDE + (written % SIDE).div_ceil(2)))
}

#[inline]
pub(super) fn read_layer(x: &[f64], layer: usize, first_slots: &[u32], heads: &mut [f64]) {
    let x = x.get(layer..).unwrap_or(&[]);
    for (head, &first) in heads.iter_mut().zip(first_slots) {
        *head = x.get(first as usize).copied().unwrap_or(0.0);
    }
}

pub(super) fn read_heads(x: &[f64], first_slots: &[u32], lines: &mut [Line], ahead: &mut Ahead) {
    let (whole, (fours, rest)) = (lines.len() / SIDE * SIDE, lines.as_chunks_mut::<SIDE>());
    for (at, lines) in fours.iter_mut().enumerate() {
        read(x, SIDE * at, first_slots, lines.each_mut().map(|line| &mut line.heads[..]), ahead);
    }
    for (lines, layer) in rest.chunks_mut(2).zip((whole..).step_by(2)) {
        match lines {
            [upper, lower] => read(x, layer, first_slots, [&mut upper.heads, &mut lower.heads], ahead),
            _ => read(x, layer, first_slots, [&mut lines[0].heads], ahead),
        }
    }
}

/// The lines' losses must be net of `b`. So many of their first columns are `skipped`.
pub(super) fn write_residuals(r: &mut [f32], first_slots: &[u32], lines: &[Line], skipped: usize, ahead: &mut Ahead) {
    let (fours, rest) = lines.as_chunks::<SIDE>();
    for (at, lines) in fours.iter().enumerate() {
        write(r, SIDE * at, first_slots, lines.each_ref().map(|line| &line.losses[skipped..]), ahead);
    }
    for (lines, layer) in rest.chunks(2).zip((SIDE * fours.len()..).step_by(2)) {
        match lines {
            [upper, lower] => write(r, layer, first_slots, [upper, lower].map(|it| &it.losses[skipped..]), ahead),
            _ => write(r, layer, first_slots, [&lines[0].losses[skipped..]], ahead),
        }
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn read<const N: usize>(x: &[f64], layer: usize, first_slots: &[u32], mut lines: [&mut [f64]; N], ahead: &mut Ahead) {
    let (x, (fours, rest)) = (x.get(layer..).unwrap_or(&[]), first_slots.as_chunks::<SIDE>());
    let column =
        |first: u32| x.get(first as usize..first as usize + N).and_then(<[f64]>::first_chunk).unwrap_or(&[0.0; N]);
    for (at, &[a, b, c, d]) in fours.iter().enumerate() {
        let (a, b, c, d) = (*column(a), *column(b), *column(c), *column(d));
        for layer in 0..N {
            lines[layer].as_chunks_mut().0[at] = [a[layer], b[layer], c[layer], d[layer]];
        }
        ahead.step();
    }
    for (&first, k) in rest.iter().zip(SIDE * fours.len()..) {
        (0..N).for_each(|layer| lines[layer][k] = column(first)[layer]);
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn write<const N: usize>(r: &mut [f32], layer: usize, first_slots: &[u32], lines: [&[f64]; N], ahead: &mut Ahead) {
    let (r, (fours, rest)) = (r.get_mut(layer..).unwrap_or_default(), first_slots.as_chunks::<SIDE>());
    let mut set = |first: u32, residuals: [f32; N]| {
        if let Some(slots) = r.get_mut(first as usize..first as usize + N) {
            slots.copy_from_slice(&residuals);
        }
    };
    for (at, firsts) in fours.iter().enumerate() {
        let mut square = [[0.0; N]; SIDE];
        for layer in 0..N {
            let losses: [f64; SIDE] = lines[layer].as_chunks().0[at];
            (0..SIDE).for_each(|k| square[k][layer] = -(losses[k] as f32));
        }
        (0..SIDE).for_each(|k| set(firsts[k], square[k]));
        ahead.step();
    }
    for (&first, k) in rest.iter().zip(SIDE * fours.len()..) {
        set(first, lines.map(|losses| -(losses[k] as f32)));
    }
}
