//! What cannot be vouched for on an aquifer that formats 2 to 4 assembled. Its stored results stay as they are.

use freewheel_certificate::Residual;
use freewheel_model::kind::groundwater::FaceRule;

use crate::{Catalog, Difference, ModelId, ModelRecord};

impl Catalog {
    /// Whether its rows are of such a format, or were edited or copied from some that are.
    pub(crate) fn has_early_rows(&self, model: &ModelRecord) -> bool {
        let is_edited = |it| matches!(it, Difference::Edited | Difference::Stepped | Difference::Wells);
        let edit = model.derivation.as_ref().filter(|it| is_edited(it.difference) && it.parent < model.id);
        model.face_rule == FaceRule::Uncapped
            || model.is_from_early_rows
            || edit.and_then(|it| self.models.get(&it.parent)).is_some_and(|parent| self.has_early_rows(parent))
    }

    /// Why no job on this model may be certified or, given an answer's residual, why that one may not.
    pub(crate) fn flaw_of_early_rows(&self, id: ModelId, answer: Option<&Residual>) -> Option<String> {
        let (model, layout) = (self.models.get(&id).filter(|it| self.has_early_rows(it))?, self.layouts.get(&id)?);
        let has_free_water =
            answer.map(Residual::levels).is_some_and(|it| it.has_free_hollow || it.has_unmarked_island);
        let flaw = if layout.is_aquifer && layout.nonlinear.is_some() {
            "may have dropped a face, or let a dry cell give water"
        } else if has_free_water && (layout.is_aquifer || layout.origin.is_some()) {
            "did not keep the initial heads at which its islands and hollows stand"
        } else {
            return None;
        };
        let how = if layout.is_aquifer { "under another name" } else { "again" };
        let name = model.source();
        Some(format!("{name} was stored under format 4 or earlier, which {flaw}; load it {how}, and submit a new job"))
    }
}
