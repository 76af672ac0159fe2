//! Heads and water budgets.

use freewheel_api::json::{Budget, Heads};

use super::table::table;

pub fn budget(Budget(flows): &Budget) -> String {
    let (inflow, outflow) = flows.values().fold((0.0, 0.0), |sum, flow| (sum.0 + flow.inflow, sum.1 + flow.outflow));
    let rows = flows.iter().map(|(kind, flow)| (kind.to_string(), flow.inflow, flow.outflow));
    let row = |(kind, inflow, outflow)| [format!("  {kind}"), format!("{inflow:.6e}"), format!("{outflow:.6e}")];
    table(["  BOUNDARY", ">INFLOW", ">OUTFLOW"], rows.chain([("all".into(), inflow, outflow)]).map(row))
}

pub fn heads(Heads { y, x, layer, name, head }: &Heads) -> String {
    let is_window = name.is_empty();
    let row = |(at, head): (usize, &Option<f64>)| {
        let (place, depth) = (at / layer.len(), at % layer.len());
        let [row, column, depth] = if is_window { [place / x.len(), place % x.len(), depth] } else { [at; 3] };
        let head = head.map_or("inactive".into(), |head| format!("{head:.6}"));
        [x[column].to_string(), y[row].to_string(), layer[depth].to_string(), head]
    };
    let rows = head.iter().enumerate().map(row);
    if name.iter().all(Option::is_none) {
        return table([">X", ">Y", ">LAYER", ">HEAD"], rows);
    }
    let names = name.iter().map(|name| name.as_deref().unwrap_or_default().replace(char::is_control, " "));
    table(
        ["NAME", ">X", ">Y", ">LAYER", ">HEAD"],
        names.zip(rows).map(|(name, [x, y, layer, head])| [name, x, y, layer, head]),
    )
}
