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

mod downward;
mod upward;

use std::sync::Arc;

pub(crate) use downward::*;
use freewheel_model::Layout;
use serde::{Deserialize, Serialize};
pub(crate) use upward::*;

use crate::{DatasetId, Manifest, ModelId, worker::Directory};

macro_rules! notices {
    ($($variant:ident $field:ident: $content:ty,)*) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        pub(crate) enum Notice {
            $($variant($content),)*
            Layout(ModelId, Arc<Layout>),
            Manifest(DatasetId, Manifest),
        }

        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub(crate) enum Topic {
            $($variant,)*
            Layout(ModelId),
            Manifest(DatasetId),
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
                    Self::Manifest(dataset, _) => Topic::Manifest(*dataset),
                }
            }

            /// Layouts and manifests never change, so it does not matter who told them.
            pub fn file(self, heard: &mut Heard, library: &mut Library) {
                match self {
                    $(Self::$variant(content) => heard.$field = Some(content),)*
                    Self::Layout(model, layout) => library.shelve_layout(model, layout),
                    Self::Manifest(dataset, manifest) => drop(library.manifests.insert(dataset, manifest)),
                }
            }
        }
    };
}

notices! {
    Greeting greeting: Directory,
    Orders orders: Arc<Orders>,
    Bulletin bulletin: Arc<Bulletin>,
    Routes routes: Arc<Routes>,
    Briefing briefing: Arc<Briefing>,
    Profile profile: Arc<Profile>,
    Holdings holdings: Holdings,
    Pulse pulse: Pulse,
    Tallied tallied: Arc<Tallied>,
    SiteState site_state: Arc<SiteState>,
    SitePulse site_pulse: Progress,
}

/// The layouts and manifests that this worker has been told.
#[derive(Debug, Default)]
pub(crate) struct Library {
    pub layouts: std::collections::BTreeMap<ModelId, Arc<Layout>>,
    pub manifests: std::collections::BTreeMap<DatasetId, Manifest>,
}

impl Library {
    fn shelve_layout(&mut self, model: ModelId, layout: Arc<Layout>) {
        if !self.layouts.contains_key(&model) && layout.validate().is_ok() {
            self.layouts.insert(model, layout);
        }
    }

    pub fn discard_dead(&mut self, live: &Live) {
        self.layouts.retain(|model, _| !live.is_dead(model.0));
        self.manifests.retain(|dataset, _| !live.is_dead(dataset.0));
    }
}
