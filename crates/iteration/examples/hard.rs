use freewheel_iteration::Continuation;
use freewheel_model::{*, groundwater::Unstructured};
use rayon::prelude::*;
fn main() {
    let dirs: Vec<String> = std::env::args().skip(1).collect();
    let out: Vec<_> = dirs.par_iter().map(|d| {
        let aq = Unstructured::open(d.as_ref()).unwrap();
        let input = aq.system().unwrap().cut(&Cutting { blocks: Some(1), ..Cutting::default() }).unwrap();
        let parts = input.parts().unwrap();
        let (patch, b) = (&parts.patches[0], &parts.rhs[0]);
        let seed: u64 = d.rsplit('/').next().unwrap()[..5].parse().unwrap();
        let mut x: Vec<f64> = (0..patch.own_rows()).map(|i| if seed % 2 == 0 { aq.initial_heads()[patch.ids[i] as usize] } else { patch.nonlinear_row(i).map_or(0.0, |(k, r)| k.start(r)) }).collect();
        let mut c = Continuation::new();
        while c.its < std::env::var("MAX").map_or(1500, |it| it.parse().unwrap()) {
            let (r, floor) = c.step(patch, b, &mut x);
            if r <= 2.0 * floor { return (d, true, c.its); }
        }
        (d, false, c.its)
    }).collect();
    let mut its: Vec<_> = out.iter().filter(|o| o.1).map(|o| o.2).collect(); its.sort();
    let bad: Vec<_> = out.iter().filter(|o| !o.1).map(|o| { let n = o.0.rsplit('/').next().unwrap(); format!("{}{}", n[..5].parse::<u32>().unwrap(), &n[6..7]) }).collect();
    let q = |p: f64| its.get((its.len() as f64 * p) as usize).copied().unwrap_or(0);
    println!("miss {} its {} {} {} : {}", bad.len(), q(0.5), q(0.9), q(0.99), bad[..bad.len().min(200)].join(" "));
}
