//! The way from this process to any address of its cluster.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};
use tokio::{task::JoinSet, time::timeout};

use super::{
    Wire,
    aliases::{self, SiteTag},
    heads::Pass,
    site::Site,
};
use crate::transport::{Patience, first_to_connect};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// What a process is told of a cluster's gateways.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GatewayMap {
    /// The site that the process is in, if any.
    pub home: Option<String>,
    /// The public host and port of each gateway, by site.
    pub sites: BTreeMap<String, Vec<String>>,
}

impl GatewayMap {
    pub fn is_empty(&self) -> bool {
        self.sites.is_empty()
    }
}

#[derive(Clone, Default)]
pub struct Routes {
    home: Option<SiteTag>,
    others: Arc<HashMap<SiteTag, Arc<Site>>>,
    pub(super) pass: Pass,
}

/// How a call to one gateway went.
pub struct Knock {
    pub site: String,
    pub address: String,
    pub trouble: Option<String>,
}

impl Routes {
    /// `authority` is the hash of the cluster's certificate.
    pub fn new(GatewayMap { home, sites }: &GatewayMap, authority: Hash) -> Self {
        let pass = Pass::of(authority);
        let others = sites.iter().filter(|&(name, gateways)| Some(name) != home.as_ref() && !gateways.is_empty());
        let others = others.map(|(name, gateways)| (SiteTag::of(name), Arc::new(Site::new(name, gateways, pass))));
        Self { home: home.as_deref().map(SiteTag::of), others: Arc::new(others.collect()), pass }
    }

    /// Where to connect for this address, unless that takes a gateway.
    pub fn direct(&self, address: SocketAddr) -> Option<SocketAddr> {
        aliases::split(address).map_or(Some(address), |(site, inside)| (Some(site) == self.home).then_some(inside))
    }

    pub async fn connect(&self, address: SocketAddr) -> io::Result<Wire> {
        self.connect_with(address, Patience::Usual).await
    }

    pub(crate) async fn connect_with(&self, address: SocketAddr, patience: Patience) -> io::Result<Wire> {
        if let Some(address) = self.direct(address) {
            return timeout(CONNECT_TIMEOUT, first_to_connect(address)).await?.map(Wire::from);
        }
        let site = aliases::split(address).and_then(|(site, _)| self.others.get(&site));
        let unknown = || io::Error::other("its site has gateways; give --cluster, with a file that names them");
        timeout(CONNECT_TIMEOUT, site.ok_or_else(unknown)?.tunnel(address, patience)).await?
    }

    /// Tries every gateway of the other sites.
    pub(crate) async fn knock(&self, limit: Duration) -> Vec<Knock> {
        let knock = async move |site: Arc<Site>, at: usize| {
            let answer = timeout(limit, site.pulse(at)).await.unwrap_or_else(|late| Err(late.into()));
            let trouble = answer.err().map(|error| error.to_string());
            Knock { site: site.name.clone(), address: site.gateways[at].address.clone(), trouble }
        };
        let all = self.others.values().flat_map(|site| (0..site.gateways.len()).map(move |at| (site.clone(), at)));
        JoinSet::from_iter(all.map(|(site, at)| async move { knock(site, at).await })).join_all().await
    }
}
