//! A throwaway comparison of first coarsenings on whole matrices, steered by environment variables.
#![allow(warnings, clippy::all)]
use freewheel_model::*;
use freewheel_numerics::{algebraic::*, *};
use std::time::Instant;
fn knob(n: &str, d: f64) -> f64 {
    std::env::var(n).ok().map_or(d, |s| s.parse().unwrap())
}
fn load(name: &str) -> (Csr, Vec<f64>) {
    let folder = std::path::Path::new(name);
    let system = if folder.is_dir() {
        System::open(folder.join("A.npz"), Some(&folder.join("b.npy")), 2).unwrap()
    } else {
        name.parse::<Gallery>().unwrap().system(2).unwrap()
    };
    let parts = system.cut(&Cutting { blocks: Some(1), threads: 1, ..Cutting::default() }).unwrap().parts().unwrap();
    let p = &parts.patches[0];
    let a =
        Csr { width: p.own_rows(), starts: p.starts.to_vec(), columns: p.columns.to_vec(), values: p.values.to_vec() };
    let b = parts.rhs[0].to_vec();
    if !name.starts_with("mesh") {
        return (a, b);
    }
    let n = b.len();
    let (mut order, mut num) = (vec![0usize], vec![u32::MAX; n]);
    num[0] = 0;
    let mut c = Csr::new(n);
    for k in 0..n {
        for (j, v) in a.entries(order[k]) {
            if num[j] == u32::MAX {
                num[j] = order.len() as u32;
                order.push(j)
            }
            c.push(num[j], v)
        }
        c.end_row()
    }
    (c, order.iter().map(|&i| b[i]).collect())
}
fn diag(a: &Csr) -> Vec<f64> {
    (0..a.height()).map(|i| a.entries(i).find(|e| e.0 == i).map_or(1.0, |e| e.1)).collect()
}
/// pairs; d = smoother's diagonal
fn pair(a: &Csr, d: &[f64], kappa: f64) -> (Vec<u32>, usize) {
    let n = a.height();
    let mut g = vec![u32::MAX; n];
    let mut m = 0;
    let hy = knob("HY", 0.95);
    for i in 0..n {
        if g[i] != u32::MAX {
            continue;
        }
        let mut best = (kappa, i);
        for (j, v) in a.entries(i) {
            if j != i && g[j] == u32::MAX && v < 0.0 {
                let mu = d[i] * d[j] / (d[i] + d[j]) / -v;
                if mu < best.0 * if best.1 == i { 1.0 } else { hy } {
                    best = (mu, j)
                }
            }
        }
        g[i] = m;
        g[best.1] = m;
        m += 1;
    }
    (g, m as usize)
}
fn pmat(g: &[u32], m: usize) -> Csr {
    Csr { width: m, starts: (0..=g.len() as u32).collect(), columns: g.to_vec(), values: vec![1.0; g.len()] }
}
fn rap(a: &Csr, p: &Csr) -> Csr {
    p.view().transpose().view().product(a.view().product(p.view()).view())
}
fn gs(a: &Csr, d: &[f64], order: &[usize], r: &[f64], z: &mut [f64], w: f64) {
    for &i in order {
        z[i] += w * (r[i] - a.view().dot(i, z)) / d[i]
    }
}
fn colours(a: &Csr) -> Vec<usize> {
    let n = a.height();
    let mut c = vec![0u64; n];
    for i in 0..n {
        let t = a.entries(i).fold(0, |t, (j, _)| t | c[j]);
        c[i] = 1 << t.trailing_ones().min(63)
    }
    let mut o: Vec<usize> = (0..n).collect();
    o.sort_by_key(|&i| c[i]);
    o
}
fn trunc(row: &mut Vec<(u32, f64)>, k: usize, tol: f64) {
    let t: f64 = row.iter().map(|e| e.1).sum();
    row.sort_by(|a, b| b.1.total_cmp(&a.1));
    row.truncate(k);
    if let Some(&(_, m)) = row.first() {
        row.retain(|e| e.1 >= tol * m)
    }
    let s: f64 = row.iter().map(|e| e.1).sum();
    for e in row {
        e.1 *= t / s
    }
}
/// aggressive: roots, then Gauss-Seidel on P
fn aggressive(a: &Csr, d: &[f64]) -> Csr {
    let n = a.height();
    let th = knob("TH", 0.25);
    let mx: Vec<f64> = (0..n).map(|i| a.entries(i).fold(0.0, |m: f64, e| m.max(-e.1))).collect();
    // reach[i]: probability-like cover
    let mut cover = vec![0.0f64; n];
    let mut rows: Vec<Vec<(u32, f64)>> = vec![vec![]; n];
    let mut isc = vec![false; n];
    let mut m = 0u32;
    let need = knob("NEED", 0.1);
    let mut order: Vec<usize> = (0..n).collect();
    if knob("HEAVY", 1.0) > 0.0 {
        // points that nobody depends on go last
        let wanted: Vec<f64> =
            (0..n).map(|i| a.entries(i).filter(|e| e.0 != i).map(|(j, v)| -v / d[j]).sum()).collect();
        order.sort_by_key(|&i| wanted[i] < 0.5);
    }
    let mut one = vec![0.0f64; n];
    for &i in &order {
        if mx[i] == 0.0 {
            continue;
        }
        // chance of reaching a root within two steps
        let leak: f64 = a.row(i).1.iter().sum::<f64>() / d[i];
        let two: f64 = leak + a.entries(i).filter(|e| e.0 != i).map(|(j, v)| -v / d[i] * one[j].min(1.0)).sum::<f64>();
        if two < need {
            isc[i] = true;
            rows[i] = vec![(m, 1.0)];
            m += 1;
            one[i] = 1.0;
            for (j, v) in a.entries(i) {
                if j != i && v < 0.0 {
                    one[j] += -v / d[j]
                }
            }
        }
    }
    let (k, tol) = (knob("K", 4.0) as usize, knob("TOL", 0.0));
    let f: Vec<usize> = {
        let mut f: Vec<usize> = (0..n).filter(|&i| !isc[i]).collect();
        f.sort_by_key(|&i| one[i] < knob_need(need));
        f
    };
    let near = f.partition_point(|&i| one[i] >= need);
    let mut step = |rows: &mut Vec<Vec<(u32, f64)>>, set: &[usize], jac: bool, onlyc: bool| {
        let old = if jac { rows.clone() } else { vec![] };
        for &i in set {
            let mut row: Vec<(u32, f64)> = vec![];
            let mut den: f64 = a.row(i).1.iter().sum();
            for (j, v) in a.entries(i) {
                let rj = if jac { &old[j] } else { &rows[j] };
                if j != i && v < 0.0 && !rj.is_empty() && (!onlyc || isc[j]) {
                    den -= v;
                    for &(c, w) in rj {
                        match row.iter_mut().find(|e| e.0 == c) {
                            Some(e) => e.1 -= v * w,
                            None => row.push((c, -v * w)),
                        }
                    }
                }
            }
            row.iter_mut().for_each(|e| e.1 /= den);
            trunc(&mut row, k, tol);
            rows[i] = row;
        }
    };
    step(&mut rows, &f[..near], true, true);
    step(&mut rows, &f[near..], true, false);
    for it in 0..knob("IT", 1.0) as usize {
        step(&mut rows, if it % 2 == 0 { &f[..near] } else { &f[near..] }, knob("JAC", 0.0) > 0.0, false);
    }
    let mut p = Csr::new(m as usize);
    for r in rows {
        for (c, w) in r {
            p.push(c, w)
        }
        p.end_row()
    }
    p
}
fn pass(a: &Csr, d: &[f64]) -> (Vec<u32>, Csr, Vec<f64>) {
    let (g, m) = pair(a, d, knob("KAPPA", 6.25));
    let p = pmat(&g, m);
    let mut d1 = vec![0.0; m];
    p.view().add_transposed(d, &mut d1);
    let ap = a.view().product(p.view());
    let pt = p.view().transpose();
    let (beta, pw, cap) = (knob("BETA", 1.0), knob("PW", 2.0), knob("CAP", 0.5));
    let mut res = std::collections::HashMap::<(u32, u32), f64>::new();
    for k in 0..m {
        if let &[i, j] = pt.row(k).0 {
            let c = -a.entries(i as usize).find(|e| e.0 == j as usize).unwrap().1;
            let mut f: Vec<(usize, f64, f64)> =
                ap.entries(i as usize).filter(|e| e.0 != k).map(|e| (e.0, -e.1, 0.0)).collect();
            for (l, v) in ap.entries(j as usize).filter(|e| e.0 != k) {
                match f.iter_mut().find(|e| e.0 == l) {
                    Some(e) => e.2 = -v,
                    None => f.push((l, 0.0, -v)),
                }
            }
            let e = |x: &(usize, f64, f64)| (x.1 + x.2) * ((x.1 - x.2).abs() / (x.1 + x.2)).powf(pw);
            let tot: f64 = f.iter().map(e).sum::<f64>();
            let all: f64 = f.iter().map(|x| x.1 + x.2).sum();
            for x in &f {
                res.insert((k as u32, x.0 as u32), beta * e(x) / (tot + 1e-3 * all) / c);
            }
        }
    }
    let full = rap(a, &p);
    let mut c = Csr::new(m);
    for k in 0..m {
        let mut s: f64 = full.row(k).1.iter().sum();
        for (l, v) in full.entries(k) {
            if l != k {
                let r = res.get(&(k as u32, l as u32)).unwrap_or(&0.0) + res.get(&(l as u32, k as u32)).unwrap_or(&0.0);
                let c2 = (1.0 / (-1.0 / v + r)).max(-v * cap);
                s += c2;
                c.push(l as u32, -c2)
            }
        }
        c.push(k as u32, s);
        c.end_row()
    }
    (g, c, d1)
}
struct Lv {
    a: Csr,
    d: Vec<f64>,
    order: Vec<usize>,
    p: Csr,
    sw: usize,
    cy: usize,
    om: f64,
}
fn cyc(l: &[Lv], last: &Csr, mg: &mut Multigrid, r: &[f64]) -> Vec<f64> {
    let Some((v, rest)) = l.split_first() else {
        let mut z = vec![0.0; r.len()];
        mg.correct(r, &mut z);
        return z;
    };
    let c = rest.first().map_or(last, |l| &l.a);
    let mut rc = vec![0.0; v.p.width];
    v.p.view().add_transposed(r, &mut rc);
    let (mut zc, mut t) = (vec![0.0; rc.len()], rc.clone());
    for _ in 0..v.cy {
        c.view().residual(&rc, &zc, &mut t);
        let e = cyc(rest, last, mg, &t);
        zc.iter_mut().zip(e).for_each(|(z, e)| *z += e)
    }
    let mut z = vec![0.0; r.len()];
    v.p.view().multiply(&zc, &mut z);
    for _ in 0..v.sw {
        gs(&v.a, &v.d, &v.order, r, &mut z, v.om)
    }
    z
}
fn knob_need(n: f64) -> f64 {
    n
}
fn main() {
    let mode = std::env::var("MODE").unwrap_or("classic".into());
    let names: Vec<String> = std::env::args().skip(1).collect();
    let out: Vec<String> = std::thread::scope(|s| {
        names
            .iter()
            .map(|name| {
                let mode = &mode;
                s.spawn(move || {
                    let (a, b) = load(name);
                    let n = b.len();
                    let d = diag(&a);
                    let order = colours(&a);
                    let mut info = String::new();
                    let mut cycle: Box<dyn FnMut(&[f64], &mut [f64])> = if mode == "classic" {
                        let t = Instant::now();
                        let mut mg = Multigrid::new(a.view());
                        info = format!("{:.0}ns {:?}", t.elapsed().as_secs_f64() * 1e9 / n as f64, &mg.sizes()[..4]);
                        Box::new(move |r, x| mg.correct(r, x))
                    } else if mode.as_bytes()[0].is_ascii_digit() {
                        // passes, sweeps, cycles
                        let mut c = a.clone();
                        let mut ls = vec![];
                        for spec in mode.split(',') {
                            let q: Vec<usize> = spec.bytes().map(|b| (b - b'0') as usize).collect();
                            let fine = c.clone();
                            let d = diag(&fine);
                            let mut dd = d.clone();
                            let mut g: Vec<u32> = (0..d.len() as u32).collect();
                            let mut g1 = vec![];
                            for _ in 0..q[0] {
                                let (g2, c2, d2) = pass(&c, &dd);
                                if g1.is_empty() {
                                    g1 = g2.clone()
                                }
                                g.iter_mut().for_each(|k| *k = g2[*k as usize]);
                                c = c2;
                                dd = d2
                            }
                            let model = knob("MODEL", 0.0);
                            let floor = knob("FLOOR", 0.53);
                            let p = pmat(&g, c.height());
                            if model == 1.0 {
                                let a = &fine;
                                let n = a.height();
                                let inner: Vec<f64> = (0..n)
                                    .map(|i| a.entries(i).filter(|e| e.0 != i && g[e.0] == g[i]).map(|e| -e.1).sum())
                                    .collect();
                                let beta = knob("B", 1.0);
                                let mix = knob("MIX", 0.0);
                                let d = &d;
                                let gamma = knob("G", 0.0);
                                let mix2 = knob("MIX2", 1.0);
                                let (mut cq, mut op, mut oa) = (vec![0.0; n], vec![0.0; n], vec![0.0; n]);
                                for i in 0..n {
                                    op[g1[i] as usize] += d[i] - inner[i];
                                    oa[g[i] as usize] += d[i] - inner[i];
                                    for (j, v) in a.entries(i) {
                                        if g[j] == g[i] && g1[j] != g1[i] {
                                            cq[g1[i] as usize] -= v
                                        }
                                    }
                                }
                                let second = |k: usize| {
                                    let p = g1[k] as usize;
                                    if cq[p] > 0.0 {
                                        gamma
                                            * (2.0 * (1.0 - op[p] / oa[g[k] as usize]) / cq[p])
                                                .min(mix2 / (d[k] - inner[k]))
                                    } else {
                                        0.0
                                    }
                                };
                                let mut e = Csr::new(n);
                                for i in 0..n {
                                    let mut s: f64 = a.row(i).1.iter().sum();
                                    for (j, v) in a.entries(i) {
                                        if g[j] != g[i] {
                                            let c = -v;
                                            let res = |k: usize| {
                                                if inner[k] > 0.0 {
                                                    (beta / (inner[k] + mix * (d[k] - 2.0 * inner[k]).max(0.0)))
                                                        .max(second(k))
                                                } else {
                                                    0.0
                                                }
                                            };
                                            let c2 = (1.0 / (1.0 / c + res(i) + res(j))).max(c * floor);
                                            s += c2;
                                            e.push(j as u32, -c2)
                                        }
                                    }
                                    e.push(i as u32, s);
                                    e.end_row()
                                }
                                c = rap(&e, &p);
                            } else {
                                let full = rap(&fine, &p);
                                let mut e = Csr::new(c.height());
                                for k in 0..c.height() {
                                    let mut s: f64 = full.row(k).1.iter().sum();
                                    for (l, v) in full.entries(k) {
                                        if l != k {
                                            let c2 = if model == 2.0 {
                                                -v * floor
                                            } else {
                                                (-c.entries(k).find(|e| e.0 == l).unwrap().1).max(-v * floor)
                                            };
                                            s += c2;
                                            e.push(l as u32, -c2)
                                        }
                                    }
                                    e.push(k as u32, s);
                                    e.end_row()
                                }
                                c = e;
                            }
                            ls.push(Lv {
                                order: colours(&fine),
                                a: fine,
                                d,
                                p: pmat(&g, c.height()),
                                sw: q[1],
                                cy: q[2],
                                om: knob("OM", 1.0),
                            });
                        }
                        info = format!(
                            "1/{:.0} {:.0}",
                            n as f64 / c.height() as f64,
                            c.view().nonzeros() as f64 / c.height() as f64
                        );
                        let mut mg = Multigrid::knowing(c.view(), true);
                        Box::new(move |r, x| {
                            let z = cyc(&ls, &c, &mut mg, r);
                            x.iter_mut().zip(z).for_each(|(x, z)| *x += z)
                        })
                    } else {
                        let (p, c) = if mode == "agg" {
                            let kappa = knob("KAPPA", 8.0);
                            let (g1, m1) = pair(&a, &d, kappa);
                            let p1 = pmat(&g1, m1);
                            let a1 = rap(&a, &p1);
                            let mut d1 = vec![0.0; m1];
                            p1.view().add_transposed(&d, &mut d1);
                            let (g2, m2) = pair(&a1, &d1, kappa);
                            let g: Vec<u32> = g1.iter().map(|&k| g2[k as usize]).collect();
                            let p = pmat(&g, m2);
                            // resistances
                            let inner: Vec<f64> = (0..n)
                                .map(|i| a.entries(i).filter(|e| e.0 != i && g[e.0] == g[i]).map(|e| -e.1).sum())
                                .collect();
                            let beta = knob("BETA", 1.0);
                            let mut e = Csr::new(n);
                            for i in 0..n {
                                let mut s: f64 = a.row(i).1.iter().sum();
                                for (j, v) in a.entries(i) {
                                    if g[j] != g[i] {
                                        let c = -v;
                                        let res = |k: usize| {
                                            if inner[k] > 0.0 { beta / (inner[k] + knob_need(0.0)) } else { 0.0 }
                                        };
                                        let c2 = (1.0 / (1.0 / c + res(i) + res(j))).max(c / 1.9);
                                        s += c2;
                                        e.push(j as u32, -c2)
                                    }
                                }
                                e.push(i as u32, s);
                                e.end_row()
                            }
                            let c = rap(&e, &p);
                            (p, c)
                        } else {
                            let p = aggressive(&a, &d);
                            let c = rap(&a, &p);
                            (p, c)
                        };
                        let full = c.view().nonzeros();
                        let c = if knob("THIN", 0.0) > 0.0 { thinned(c.view()) } else { c };
                        info = format!(
                            "1/{:.1} p{:.1} {:.0}>{:.0}",
                            n as f64 / p.width as f64,
                            p.view().nonzeros() as f64 / n as f64,
                            full as f64 / p.width as f64,
                            c.view().nonzeros() as f64 / p.width as f64
                        );
                        let mut mg = Multigrid::knowing(c.view(), true);
                        let (a, d, order) = (&a, &d, &order);
                        let (sw, cy, om, sc) =
                            (knob("SW", 2.0) as usize, knob("CY", 1.0) as usize, knob("OM", 1.0), knob("SC", 1.0));
                        Box::new(move |r, x| {
                            let mut rc = vec![0.0; p.width];
                            p.view().add_transposed(r, &mut rc);
                            let (mut zc, mut t) = (vec![0.0; p.width], rc.clone());
                            for _ in 0..cy {
                                c.view().residual(&rc, &zc, &mut t);
                                mg.correct(&t, &mut zc)
                            }
                            let mut z = vec![0.0; n];
                            p.view().multiply(&zc, &mut z);
                            z.iter_mut().for_each(|z| *z *= sc);
                            for _ in 0..sw {
                                gs(a, d, order, r, &mut z, om)
                            }
                            x.iter_mut().zip(z).for_each(|(x, z)| *x += z);
                        })
                    };
                    let (mut x, mut r) = (vec![0.0; n], vec![0.0; n]);
                    let norm = |v: &[f64]| v.iter().map(|x| x * x).sum::<f64>().sqrt();
                    let t = Instant::now();
                    let (mut z0, mut z1) = (vec![0.0; n], vec![0.0; n]);
                    let count = (0..60)
                        .find(|_| {
                            a.view().residual(&b, &x, &mut r);
                            norm(&r) < 1e-8 * norm(&b) || {
                                let old = x.clone();
                                cycle(&r, &mut x);
                                z0 = std::mem::replace(&mut z1, x.iter().zip(old).map(|(a, b)| a - b).collect());
                                false
                            }
                        })
                        .unwrap_or(99);
                    let rate = z0.iter().zip(&z1).map(|(a, b)| a * b).sum::<f64>() / norm(&z0).powi(2);
                    if knob("V", 0.0) > 0.0 {
                        format!(
                            "{} {count} {:.0}ns ({info})\n",
                            &name.rsplit('/').next().unwrap()[..4],
                            t.elapsed().as_secs_f64() * 1e9 / (n * count) as f64
                        )
                    } else {
                        format!("{count} {rate:+.2}")
                    }
                })
            })
            .collect::<Vec<_>>()
            .into_iter()
            .map(|h| h.join().unwrap())
            .collect()
    });
    println!("{}", out.join(" | "));
}
