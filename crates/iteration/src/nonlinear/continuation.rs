//! Pseudo-transient continuation (Kelley and Keyes 1998).

use freewheel_model::Patch;
use freewheel_numerics::{ConjugateResiduals, Csr, algebraic::Multigrid};

macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |it| it.parse().unwrap())); *K }} }

pub struct Continuation {
    pub inertia: Vec<f64>, last: Vec<f64>, next: usize,
    pub its: usize,
}

impl Continuation {
    pub fn new() -> Self { Self { inertia: vec![], last: vec![], next: 60, its: 0 } }

    /// Returns residual squared, rounding squared
    pub fn step(&mut self, patch: &Patch, b: &[f64], x: &mut [f64]) -> (f64, f64) {
        let rows = patch.stored_rows();
        self.inertia.resize(rows, knob!("MU", 1e-3)); self.last.resize(rows, 0.0);
        let past = x.to_vec();
        let mut trial = past.clone();
        let s = TimeStep { patch, b, past: &past, inertia: &self.inertia.clone(), sob: knob!("SOB", 0.0) > 0.0 && (self.its / knob!("SOB", 0.0) as usize) % 2 == 0 };
        let (first, floor) = s.norms(&trial);
        let mut accepted = None;
        if knob!("DBD", 0.0) > 0.0 {
            self.its += 1;
            for _ in 0..knob!("DBD", 0.0) as usize {
            s.newton(&mut trial);
            (0..rows).chain((0..rows).rev()).for_each(|i| s.relax(i, &mut trial));
            }
            for i in 0..rows {
                let d = trial[i] - x[i];
                let flips = d * self.last[i] < 0.0 && d.abs() > knob!("FLIP", 0.5) * self.last[i].abs() && d.abs() > 1e-12 * x[i].abs();
                self.inertia[i] = if flips { (self.inertia[i] * knob!("BACK", 5.0)).clamp(knob!("LOW", 1e-9), 1e3) } else { self.inertia[i] / knob!("SLOW", 2.0) };
                self.last[i] = d;
            }
            x.copy_from_slice(&trial);
            return (first, floor);
        }
        if knob!("LS", 0.0) > 0.0 && self.its > self.next {
            // damped Newton with no inertia
            let zero = vec![1e-14; rows];
            let s = TimeStep { inertia: &zero, ..s };
            let mut y = x.to_vec(); let mut best = first; let mut hist = vec![first];
            for _ in 0..knob!("LS", 0.0) as usize {
                self.its += 1;
                let mut z = y.clone(); s.newton(&mut z);
                let mut t = 1.0; let bar = hist.iter().rev().take(knob!("NM", 1.0) as usize).fold(0.0f64, |a, &b| a.max(b));
                let mut w; let mut n;
                loop { w = Vec::from_iter(y.iter().zip(&z).map(|(y, z)| y + t * (z - y))); n = s.norms(&w).0; if n < bar || t < knob!("TMIN", 0.02) { break; } t /= 2.0; }
                if !n.is_finite() { break; }
                y = w; hist.push(n);
                if n < best { best = n; if n < knob!("KEEP", 1e-3) * first { x.copy_from_slice(&y); self.inertia.fill(1e-9); } if n < floor { break; } }
            }
            self.next = self.its + knob!("GAP", 60.0) as usize;
            return (first, floor);
        }
        let mut swing = vec![0.0; rows];
        for it in 0..knob!("ITS", 8.0) as usize {
            if knob!("RELAX", 1.0) > 0.0 {
                (0..rows).chain((0..rows).rev()).for_each(|i| s.relax(i, &mut trial));
            }
            let (now, floor) = s.norms(&trial);
            if it + 2 >= knob!("ITS", 8.0) as usize { (0..rows).for_each(|i| swing[i] += s.residual(i, &trial).0.abs()); }
            if it > 0 && now <= (knob!("ETA", 0.1) * first).max(floor) { accepted = Some(it); break; }
            if !now.is_finite() { break; }
            self.its += 1;
            s.newton(&mut trial);
            if knob!("PRE", 0.0) > 0.0 && it + 2 >= knob!("ITS", 8.0) as usize { (0..rows).for_each(|i| swing[i] += s.residual(i, &trial).0.abs()); }
        }
        if knob!("TRACE", 0.0) > 0.0 { let lo = x.iter().fold(f64::MAX, |a, &b| a.min(b)); let hi = x.iter().fold(f64::MIN, |a, &b| a.max(b)); eprintln!("mu {:.1e} r {first:.2e} floor {floor:.1e} {accepted:?} end {:.1e} x {lo:.3e} {hi:.3e}", self.inertia.iter().fold(0.0f64, |a, &b| a.max(b)), s.norms(&trial).0); }
        match accepted {
            Some(it) => { x.copy_from_slice(&trial); self.inertia.iter_mut().for_each(|m| *m = (*m / if it <= 3 { knob!("FAST", 8.0) } else { knob!("SLOW", 2.0) }).max(1e-18)); }
            None => {
                let most = swing.iter().fold(0.0f64, |a, &b| a.max(b));
                for i in 0..rows {
                    if knob!("RND", 0.0) > 0.0 { self.inertia[i] *= knob!("RND", 0.0).powf((freewheel_model::mix((self.its * 1000 + i) as u64) % 1000) as f64 / 500.0 - 1.0); }
                    if !(swing[i] < knob!("LOCAL", 0.0) * most) || self.its / knob!("ALT", 1e9) as usize % 2 == 1 { self.inertia[i] = (self.inertia[i] * knob!("BACK", 5.0)).clamp(knob!("LOW", 0.0), 1e3) } else { self.inertia[i] *= knob!("REST", 1.0); }
                }
            }
        }
        (first, floor)
    }
}

struct TimeStep<'a> { patch: &'a Patch, b: &'a [f64], past: &'a [f64], inertia: &'a [f64], sob: bool }

impl TimeStep<'_> {
    fn mass(&self, i: usize) -> f64 { self.inertia[i] * self.patch.diagonal(i) }
    fn residual(&self, i: usize, x: &[f64]) -> (f64, f64) {
        let (columns, entries) = self.patch.row(i);
        let near = Vec::from_iter(columns.iter().map(|&j| x[j as usize]));
        let (v, e) = match self.patch.nonlinear_row(i) {
            Some((kind, row)) => { let v = kind.value(row, &near); (v.value(), v.error()) }
            None => (near.iter().zip(entries).map(|(x, a)| x * a).sum(), 4.0 * f64::EPSILON * near.iter().zip(entries).map(|(x, a)| (x * a).abs()).sum::<f64>()),
        };
        (self.b[i] - v - if self.sob { self.inertia[i] * columns.iter().zip(entries).map(|(&j, a)| a * (x[j as usize] - self.past[j as usize])).sum::<f64>() } else { self.mass(i) * (x[i] - self.past[i]) }, e)
    }
    fn norms(&self, x: &[f64]) -> (f64, f64) {
        (0..self.patch.stored_rows()).map(|i| self.residual(i, x)).fold((0.0f64, 0.0f64), |(a, b), (r, e)| (a.hypot(r), b.hypot(e)))
    }
    fn slopes(&self, i: usize, x: &[f64]) -> Vec<f64> {
        let (columns, entries) = self.patch.row(i);
        let mut slopes = entries.to_vec();
        if let Some((kind, row)) = self.patch.nonlinear_row(i) {
            slopes.fill(0.0);
            let near = Vec::from_iter(columns.iter().map(|&j| x[j as usize]));
            if knob!("TRUE", 1.0) > 0.0 { kind.derivatives(row, &near, &mut slopes) } else { kind.slopes(row, &near, &mut slopes) }
        }
        if self.sob { slopes.iter_mut().zip(entries).for_each(|(s, a)| *s += self.inertia[i] * a); return slopes; }
        slopes[columns.iter().position(|&j| j as usize == i).unwrap()] += self.mass(i);
        slopes
    }
    fn relax(&self, i: usize, x: &mut [f64]) {
        let own = self.patch.row(i).0.iter().position(|&j| j as usize == i).unwrap();
        let (r0, e) = self.residual(i, x);
        if !(r0.abs() > 0.1 * e) { return; }
        let slope = self.slopes(i, x)[own];
        let typical = self.patch.diagonal(i);
        let slope = if slope / typical > 0.0 { slope } else { typical };
        let (mut a, mut ra) = (x[i], r0);
        let mut step = r0 / slope;
        let enough = (0.01 * r0.abs()).max(e);
        let (mut c, mut rc) = (a, ra);
        for _ in 0..60 {
            c = a + step;
            if let Some((kind, row)) = self.patch.nonlinear_row(i) && knob!("RRES", 1.0) > 0.0 { c = kind.restrain(row, a, c); }
            x[i] = c; rc = self.residual(i, x).0;
            if rc.abs() <= enough { return; }
            if rc.signum() != r0.signum() { break; }
            (a, ra) = (c, rc); step *= 2.0;
        }
        if rc.signum() == r0.signum() { return; }
        for k in 0..100 {
            let m = if k % 2 == 0 { a + (c - a) * (ra / (ra - rc)) } else { (a + c) / 2.0 };
            x[i] = m; let rm = self.residual(i, x).0;
            if rm.abs() <= enough || m == a || m == c { return; }
            if rm.signum() == ra.signum() { (a, ra) = (m, rm) } else { (c, rc) = (m, rm) }
        }
    }
    fn newton(&self, x: &mut [f64]) {
        let rows = self.patch.stored_rows();
        let mut j = Csr::new(rows);
        let mut r = Vec::from_iter((0..rows).map(|i| self.residual(i, x).0));
        let unit = (0..rows).map(|i| self.patch.diagonal(i).abs()).sum::<f64>() / rows as f64;
        r.iter_mut().for_each(|r| *r /= unit);
        for i in 0..rows {
            for (&c, s) in self.patch.row(i).0.iter().zip(self.slopes(i, x)) { if (c as usize) < rows && s != 0.0 { j.push(c, s / unit); } }
            j.end_row();
        }
        let mut d = vec![0.0; rows];
        if knob!("DENSE", 0.0) > 0.0 {
            let w = (0..rows).flat_map(|i| j.entries(i).map(move |(c, _)| c.abs_diff(i))).max().unwrap();
            let mut m = vec![vec![0.0; rows]; rows];
            for i in 0..rows { for (c, v) in j.entries(i) { m[i][c] = v; } }
            for k in 0..rows { let e = (k + w + 1).min(rows); for i in k + 1..e { let f = m[i][k] / m[k][k]; if f != 0.0 { for c in k..e { m[i][c] -= f * m[k][c]; } r[i] -= f * r[k]; } } }
            for k in (0..rows).rev() { d[k] = (r[k] - (k + 1..(k + w + 1).min(rows)).map(|c| m[k][c] * d[c]).sum::<f64>()) / m[k][k]; }
        } else {
            let mut mg = Multigrid::new(j.view());
            ConjugateResiduals::default().improve(j.view(), (&mut d, &mut r), (knob!("LIN", 1e-4), knob!("CYC", 20.0) as usize), |r, z| mg.correct(r, z));
        }
        for i in 0..rows {
            let to = x[i] + d[i];
            x[i] = match self.patch.nonlinear_row(i) { Some((kind, row)) if knob!("RES", 1.0) > 0.0 => kind.restrain(row, x[i], to), _ => to };
        }
    }
}
