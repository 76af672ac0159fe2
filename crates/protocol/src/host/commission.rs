//! Having the driver make the right-hand side of a job that is [anticipated](crate::Request::Anticipate).

use super::Host;
use crate::{BlobName, Commission, Output, Time, worker::Outputs};

impl Host {
    /// It asks once, and not for blocks that it has taken over, since the recipe may be what killed their last host.
    /// Whatever is left is made when the client asks for it.
    pub(super) fn commission(&mut self, out: &mut Outputs) {
        self.commissioned.retain(|dataset| !self.briefing.live.omits(dataset.0));
        for assignment in self.briefing.tracks.values().filter(|it| it.work.running) {
            let dataset = assignment.work.run.rhs;
            let Some(recipe) = self.briefing.recipes.get(&dataset) else { continue };
            let duties = assignment.duties.iter().filter(|(_, duty)| !duty.late && duty.rhs.is_none());
            let blocks = Vec::from_iter(duties.filter_map(|(unit, duty)| Some((unit.block()?, duty.mirror.first()))));
            if self.commissioned.insert(dataset) && !blocks.is_empty() {
                out.push(Output::Commission(Commission { recipe: recipe.clone(), dataset, blocks }));
            }
        }
    }

    pub(super) fn note_commissioned(&mut self, now: Time, name: BlobName) {
        if self.commissioned.contains(&name.dataset) {
            self.made.insert((name.dataset, name.block), (Some(name), now));
        }
    }
}
