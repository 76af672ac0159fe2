//! The models and options that a layered model cannot express. Those that concern only output are never looked at.

use super::{Model, Refusals};
use crate::{Result, library::Variables};

/// Integers that MODFLOW leaves at 0 unless the model has the thing named.
const BEYOND_US: [(&str, &str); 16] = [
    ("INBUY", "the package BUY"),
    ("INCSUB", "the package CSUB"),
    ("INGNC", "the package GNC"),
    ("INMVR", "the package MVR"),
    ("INVSC", "the package VSC"),
    ("NPF/IXT3D", "XT3D in NPF"),
    ("NPF/ICELLAVG", "ALTERNATIVE_CELL_AVERAGING in NPF"),
    ("NPF/IVARCV", "VARIABLECV in NPF"),
    ("NPF/ITHICKSTRT", "THICKSTRT in NPF"),
    ("NPF/IANGLE2", "ANGLE2 in NPF"),
    ("NPF/IANGLE3", "ANGLE3 in NPF"),
    ("NPF/IHIGHCELLSAT", "HIGHEST_CELL_SATURATION in NPF"),
    ("NPF/INTVK", "TVK6 in NPF"),
    ("STO/INTVS", "TVS6 in STO"),
    ("STO/ICONF_SS", "SS_CONFINED_ONLY in STO"),
    ("STO/IORIG_SS", "DEV_ORIGINAL_SPECIFIC_STORAGE in STO"),
];

pub(super) fn the_flow_model<'a>(variables: &'a Variables, refusals: &mut Refusals) -> Result<Model<'a>> {
    // Every kind of model has a grid, and only a flow model has NPF.
    let names = Vec::from_iter(variables.owners_of("/DIS/NODESUSER").filter(|name| !name.contains('/')));
    let model = Model { variables, name: names.first().copied().unwrap_or_default() };
    if names.len() != 1 || !model.has("NPF/K11") {
        refusals.add(format!("anything but a single flow model, and this simulation has {}", names.join(", ")));
        refusals.check()?;
    }
    Ok(model)
}

pub(super) fn check_options(model: Model, refusals: &mut Refusals) {
    BEYOND_US.iter().filter(|(flag, _)| model.integer(flag) != 0).for_each(|(_, name)| refusals.add(*name));
    if model.integer("NPF/IPERCHED") != 0 && may_be_perched(model).unwrap_or(true) {
        refusals.add("PERCHED in NPF, with a convertible cell beneath another");
    }
    if model.variables.value("TDIS/INATS").unwrap_or(0) != 0 {
        refusals.add("ATS6 in TDIS");
    }
    if model.variables.value("__INPUT__/SIM/NUMEXCHANGES").unwrap_or(0) != 0
        || model.variables.owners_of("/NODEM1").any(|it| !it.contains('/'))
    {
        refusals.add("an exchange");
    }
}

/// `PERCHED` acts only on the top of a convertible cell.
fn may_be_perched(model: Model) -> Result<bool> {
    let [starts, neighbours, faces, kinds, types] =
        ["CON/IA", "CON/JA", "CON/JAS", "CON/IHC", "NPF/ICELLTYPE"].map(|it| model.array::<i32>(it));
    let (starts, neighbours, faces, kinds) = (starts?, neighbours?, faces?, kinds?);
    let is_covered = |node: usize| {
        let mut entries = starts[node] as usize..starts[node + 1] as usize - 1;
        entries.any(|at| neighbours[at] as usize <= node && kinds[faces[at] as usize - 1] == 0)
    };
    Ok(types?.into_iter().enumerate().any(|(node, kind)| kind != 0 && is_covered(node)))
}
