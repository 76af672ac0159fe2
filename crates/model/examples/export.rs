//! Writes a gallery model as `A.npz` and `b.npy`.
//!
//!     cargo run --release --example export -- ragged:side=500 FOLDER

use std::{env, error::Error, thread};

use freewheel_model::Gallery;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [model, folder] = &arguments[..] else { return Err("usage: export MODEL FOLDER".into()) };
    Ok(model.parse::<Gallery>()?.system(thread::available_parallelism()?.get())?.save(folder)?)
}
