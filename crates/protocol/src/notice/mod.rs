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
mod downward;
mod spares;
mod upward;

use std::{collections::BTreeMap, sync::Arc};

pub(crate) use archive::*;
pub(crate) use downward::*;
use freewheel_model::Layout;
use serde::{Deserialize, Serialize};
pub(crate) use spares::*;
pub(crate) use upward::*;

use crate::{BlobName, DatasetId, Delta, Deltas, Manifest, ModelId, Term, TrackId, worker::Directory};

macro_rules! notices {
    ($($variant:ident $field:ident: $content:ty,)*) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        pub(crate) enum Notice {
            $($variant($content),)*
            Layout(ModelId, Arc<Layout>),
            /// It is needed `since` that number was given out: its own, or that of a job which starts from the archive.
            Manifest { dataset: DatasetId, since: u64, manifest: Manifest },
            Delta(Arc<Delta>),
        }

        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub(crate) enum Topic {
            $($variant,)*
            Layout(ModelId),
            Manifest(DatasetId, u64),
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
                    Self::Layout(model, _) => Topic::Layout(*model),
                    Self::Manifest { dataset, since, .. } => Topic::Manifest(*dataset, *since),
                    Self::Delta(delta) => Topic::Delta(delta.to.version % Deltas::MOST),
                }
            }

            /// Layouts and manifests never change, so it does not matter who told them.
            pub fn file(self, heard: &mut Heard, library: &mut Library) {
                match self {
                    $(Self::$variant(content) => heard.$field = Some(content),)*
                    Self::Layout(model, layout) => library.shelve_layout(model, layout),
                    Self::Manifest { dataset, since, manifest } => library.shelve_manifest(dataset, since, manifest),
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
    Routes routes: Arc<BTreeMap<TrackId, Routes>>,
    Briefing briefing: Arc<Briefing>,
    Profile profile: Arc<Profile>,
    Holdings holdings: Holdings,
    Pulse pulse: Pulse,
    Tallied tallied: Arc<[Tallied]>,
    Witnessed witnessed: Witnessed,
    Replicate replicate: Term,
    Replicated replicated: Replicated,
    SiteWitnessed site_witnessed: SiteWitnessed,
    SiteSynced site_synced: SiteSynced,
    Recalled recalled: BTreeMap<BlobName, Manifest>,
    Trade trade: Arc<Trade>,
    Covers covers: Arc<Covers>,
    SiteState site_state: Arc<SiteState>,
    SitePulse site_pulse: Arc<[Progress]>,
    // A guest says this in place of a profile, so that nothing which looks for members can take it for one.
    Guest guest: Arc<Profile>,
    GuestList guest_list: Arc<GuestList>,
}

/// The layouts, manifests and deltas that this worker has been told.
#[derive(Debug, Default)]
pub(crate) struct Library {
    pub layouts: BTreeMap<ModelId, Arc<Layout>>,
    pub manifests: BTreeMap<DatasetId, Manifest>,
    needed_since: BTreeMap<DatasetId, u64>,
    pub deltas: Deltas,
}

impl Library {
    fn shelve_layout(&mut self, model: ModelId, layout: Arc<Layout>) {
        if !self.layouts.contains_key(&model) && layout.validate().is_ok() {
            self.layouts.insert(model, layout);
        }
    }

    fn shelve_manifest(&mut self, dataset: DatasetId, since: u64, manifest: Manifest) {
        self.manifests.insert(dataset, manifest);
        let latest = self.needed_since.entry(dataset).or_default();
        *latest = since.max(*latest);
    }

    pub fn discard_dead(&mut self, live: &Live) {
        self.layouts.retain(|model, _| !live.omits(model.0));
        self.needed_since.retain(|&dataset, since| !live.is_done_with(dataset, *since));
        self.manifests.retain(|dataset, _| self.needed_since.contains_key(dataset));
    }
}
