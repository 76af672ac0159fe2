//! Each part of a store that is written by site names the sites of all parts. So the same sites write every state, and go on with
//! it in a later run, whichever are away by then.

use freewheel_model::Result;
use serde_json::{Value, json};

use super::{DESCRIPTION, Export, claim::Claim};
use crate::location::{Location, SCAFFOLDING};

/// With a claim's marker, it names the file that has them while the store is unfinished.
const FILE: &str = "-at";
/// It has them from then on.
pub(super) const ATTRIBUTE: &str = "freewheel_sites";

impl Export {
    /// Those that the part at this place names. None if nothing has been begun here.
    pub fn recorded_sites(&self) -> Result<Vec<String>> {
        let Some(location) = Location::if_present(&self.store)? else { return Ok(Vec::new()) };
        let file = location.top()?.files.into_iter().find(|it| it.starts_with(SCAFFOLDING) && it.ends_with(FILE));
        let sites = match file.map(|file| location.read(&file)).transpose()?.flatten() {
            Some(text) => serde_json::from_slice(&text).ok(),
            None => location.read(DESCRIPTION)?.and_then(|root| {
                let root: Value = serde_json::from_slice(&root).ok()?;
                serde_json::from_str(root["attributes"][ATTRIBUTE].as_str()?).ok()
            }),
        };
        Ok(sites.unwrap_or_default())
    }

    pub(super) fn record_sites(&self, claim: &Claim) -> Result<()> {
        let (location, file) = (&claim.location, claim.marker() + FILE);
        if self.is_by_site
            && location.size(&file)?.is_none()
            && !location.write_while(&file, json!(self.sites).to_string(), || claim.stands())?
        {
            location.remove(&file)?;
        }
        Ok(())
    }
}
