//! What the three roles tell each other.
//!
//! A notice is a state, never a command: "these are your units", not "start this unit". The newest one on each topic
//! stands until it is replaced, and is told again to a peer that has restarted. So no role handles messages. Each looks
//! at the notices that stand, and says what should stand in turn.
//!
//! ```text
//!   coordinator ── Orders, Layout, Manifest ──▶ lead ── Bulletin, Routes, Briefing, Layout ──▶ host
//!               ◀── SiteState, SitePulse ──────      ◀── Profile, Holdings, Pulse, Tallied ───
//! ```

mod archive;
mod ballots;
mod downward;
mod march;
mod routes;
mod spares;
mod upward;

use std::{collections::BTreeMap, sync::Arc};

pub(crate) use archive::*;
pub(crate) use ballots::*;
use bytes::Bytes;
pub(crate) use downward::*;
use freewheel_model::Layout;
pub(crate) use march::*;
pub(crate) use routes::*;
use serde::{Deserialize, Serialize};
pub(crate) use spares::*;
pub(crate) use upward::*;

use crate::{
    BlobName, CommissionId, DatasetId, Delta, Deltas, MakingId, MakingOutcome, Manifest, ModelId, Term,
    worker::Directory,
};

/// A longer recipe gives way to the orders on a link.
const LONG_RECIPE_BYTES: usize = 16 << 10;

macro_rules! notices {
    ($($variant:ident $field:ident: $content:ty,)*) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        pub(crate) enum Notice {
            $($variant($content),)*
            /// It is needed `since` that number was given out: its own, or the next as it was woken from its rest.
            Layout { model: ModelId, since: u64, layout: Arc<Layout> },
            /// It is needed `since` that number was given out: its own, or that of a job which starts from the archive.
            Manifest { dataset: DatasetId, since: u64, manifest: Manifest },
            Recipe { making: MakingId, recipe: Bytes },
            Delta(Arc<Delta>),
        }

        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub(crate) enum Topic {
            $($variant,)*
            Layout(ModelId, u64),
            Manifest(DatasetId, u64),
            Recipe { making: MakingId, is_long: bool },
            /// Versions take these places in turn, so that no more can pile up for a peer that is away.
            Delta(u64),
        }

        /// The notices that stand from one peer.
        #[derive(Debug, Default)]
        pub(crate) struct Heard {
            $(pub $field: Option<$content>,)*
        }

        impl Notice {
            pub fn topic(&self) -> Topic {
                match self {
                    $(Self::$variant(_) => Topic::$variant,)*
                    Self::Layout { model, since, .. } => Topic::Layout(*model, *since),
                    Self::Manifest { dataset, since, .. } => Topic::Manifest(*dataset, *since),
                    Self::Recipe { making, recipe } => Topic::Recipe { making: *making, is_long: recipe.len() > LONG_RECIPE_BYTES },
                    Self::Delta(delta) => Topic::Delta(delta.to.version % Deltas::MOST),
                }
            }

            /// Layouts, manifests and recipes never change, so it does not matter who told them.
            pub fn file(self, heard: &mut Heard, library: &mut Library) {
                match self {
                    $(Self::$variant(content) => heard.$field = Some(content),)*
                    Self::Layout { model, since, layout } => library.shelve_layout(model, since, layout),
                    Self::Manifest { dataset, since, manifest } => library.shelve_manifest(dataset, since, manifest),
                    Self::Recipe { making, recipe } => drop(library.recipes.insert(making, recipe)),
                    Self::Delta(delta) => library.deltas.insert(delta),
                }
            }
        }
    };
}

notices! {
    Greeting greeting: Directory,
    Site site: String,
    Orders orders: Arc<Orders>,
    Archive archive: Arc<Archive>,
    Bulletin bulletin: Arc<Bulletin>,
    Routes routes: Arc<SiteRoutes>,
    Briefing briefing: Arc<Briefing>,
    Profile profile: Arc<Profile>,
    Holdings holdings: Holdings,
    Pulse pulse: Pulse,
    Tallied tallied: Arc<[Tallied]>,
    // The time steps that need no more sweeps at a host, or at a site, and those that a lead has called.
    Ready ready: RunsByTrack,
    SiteReady site_ready: RunsByTrack,
    Called called: RunsByTrack,
    Commissions commissions: Arc<BTreeMap<CommissionId, CommissionState>>,
    Witnessed witnessed: Witnessed,
    Replicate replicate: Term,
    Replicated replicated: Replicated,
    SiteWitnessed site_witnessed: SiteWitnessed,
    SiteRoster site_roster: crate::SiteRoster,
    Electorate electorate: Electorate,
    Rolls rolls: Rolls,
    Ballot ballot: Ballot,
    SiteBallots site_ballots: Arc<SiteBallots>,
    Recalled recalled: BTreeMap<BlobName, Manifest>,
    Trade trade: Arc<Trade>,
    Covers covers: Arc<Covers>,
    SiteState site_state: Arc<SiteState>,
    SiteMade site_made: Arc<BTreeMap<MakingId, MakingOutcome>>,
    SitePulse site_pulse: Arc<[Progress]>,
    // A guest says this in place of a profile, so that nothing which looks for members can take it for one.
    Guest guest: Arc<Profile>,
    GuestList guest_list: Arc<GuestList>,
}

impl Topic {
    /// Whether a notice on it can have only one content.
    pub fn is_immutable(self) -> bool {
        matches!(self, Self::Layout(..) | Self::Manifest(..) | Self::Recipe { .. })
    }
}

/// The layouts, manifests, recipes and deltas that this worker has been told.
#[derive(Debug, Default)]
pub(crate) struct Library {
    pub layouts: BTreeMap<ModelId, Arc<Layout>>,
    pub manifests: BTreeMap<DatasetId, Manifest>,
    /// By the number of each of those.
    needed_since: BTreeMap<u64, u64>,
    pub recipes: BTreeMap<MakingId, Bytes>,
    pub deltas: Deltas,
}

impl Library {
    fn shelve_layout(&mut self, model: ModelId, since: u64, layout: Arc<Layout>) {
        self.note_need(model.0, since);
        if !self.layouts.contains_key(&model) && layout.validate().is_ok() {
            self.layouts.insert(model, layout);
        }
    }

    fn shelve_manifest(&mut self, dataset: DatasetId, since: u64, manifest: Manifest) {
        self.manifests.insert(dataset, manifest);
        self.note_need(dataset.0, since);
    }

    fn note_need(&mut self, number: u64, since: u64) {
        let latest = self.needed_since.entry(number).or_default();
        *latest = since.max(*latest);
    }

    /// To pass a layout on.
    pub fn notice_of(&self, model: ModelId) -> Option<Notice> {
        Some(Notice::Layout {
            model,
            since: *self.needed_since.get(&model.0)?,
            layout: self.layouts.get(&model)?.clone(),
        })
    }

    pub fn discard_dead(&mut self, live: &Live) {
        self.needed_since.retain(|&number, since| !live.is_done_with(number, *since));
        self.recipes.retain(|making, _| !live.omits(making.0));
        self.layouts.retain(|model, _| self.needed_since.contains_key(&model.0));
        self.manifests.retain(|dataset, _| self.needed_since.contains_key(&dataset.0));
    }
}
