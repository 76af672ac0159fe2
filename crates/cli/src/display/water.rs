//! Heads and water budgets.

use freewheel_api::json::{Budget, Heads, ZoneBudget};

use super::table::table;

pub fn budget(budget: &Budget) -> String {
    balance("  BOUNDARY", budget, Vec::new())
}

pub fn zone_budgets(budgets: &[ZoneBudget]) -> String {
    let of_zone = |ZoneBudget { zone, boundaries, zones }: &ZoneBudget| {
        let others = zones.iter().map(|(other, flow)| (format!("zone {other}"), flow.inflow, flow.outflow));
        balance(&format!("  ZONE {zone}"), boundaries, others.collect())
    };
    Vec::from_iter(budgets.iter().map(of_zone)).join("\n")
}

fn balance(title: &str, Budget(lines): &Budget, others: Vec<(String, f64, f64)>) -> String {
    let flows = lines.values().map(|it| (it.inflow, it.outflow)).chain(others.iter().map(|it| (it.1, it.2)));
    let (inflow, outflow) = flows.fold((0.0, 0.0), |sum, flow| (sum.0 + flow.0, sum.1 + flow.1));
    let rows = lines.iter().flat_map(|(kind, line)| {
        let systems = line
            .systems
            .iter()
            .map(|it| (format!("  {}", it.name.replace(char::is_control, " ")), it.inflow, it.outflow));
        [(kind.to_string(), line.inflow, line.outflow)].into_iter().chain(systems)
    });
    let row = |(kind, inflow, outflow)| [format!("  {kind}"), format!("{inflow:.6e}"), format!("{outflow:.6e}")];
    table([title, ">INFLOW", ">OUTFLOW"], rows.chain(others).chain([("all".into(), inflow, outflow)]).map(row))
}

pub fn heads(Heads { y, x, layer, name, head, .. }: &Heads) -> String {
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
