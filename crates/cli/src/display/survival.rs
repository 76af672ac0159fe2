//! What a result would survive, and what has yet to be copied off its site.

use freewheel_api::json::Survival;
use indicatif::DecimalBytes;

use super::many;

/// A line about the one result that was asked for.
pub fn survival(survival: Option<&Survival>) -> String {
    let Some((all, result)) = survival.and_then(|all| Some((all, all.results.first()?))) else { return String::new() };
    let is_waiting = all.copies_off_site && result.counted && !result.site_with_equations && all.backlog_bytes > 0;
    let backlog =
        is_waiting.then(|| format!(" The backlog between sites is about {}.", DecimalBytes(all.backlog_bytes)));
    let reprieve = match result.awaits_replacement {
        true => "It is to be deleted, but stays until the results that replace it would survive all that it would.\n",
        false => "",
    };
    format!("Its result {}.{}\n{reprieve}", result.outlook(), backlog.unwrap_or_default())
}

/// What is waiting to leave its site, if anything is.
pub fn backlog(all: &Survival) -> Option<String> {
    let waiting = Vec::from_iter(all.results.iter().filter(|it| it.readable && !it.site_with_equations));
    let nights = waiting.iter().filter(|result| result.night).count();
    (all.copies_off_site && all.backlog_bytes > 0 && !waiting.is_empty()).then(|| {
        format!(
            "the backlog between sites is about {}, for {} and then {}",
            DecimalBytes(all.backlog_bytes),
            many(nights as u64, "night"),
            many((waiting.len() - nights) as u64, "other result")
        )
    })
}
