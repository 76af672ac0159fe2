//! One worker's examination of its own machine.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Examination {
    /// The ids of other workers to which it should try to connect, with commas between.
    #[serde(default)]
    pub peers: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Checkup {
    pub version: String,
    /// The identity of its cluster. Workers that differ in this share no models or jobs.
    pub cluster: String,
    /// Its clock, in seconds since 1970. Only certificates and logs depend on it.
    pub clock_s: f64,
    /// Whether its certificate will still be valid in 30 days.
    pub certificate_lasts: bool,
    pub disk: Option<Disk>,
    /// Why nothing can be written to its data folder.
    pub disk_trouble: Option<String>,
    /// Its files with changes of the catalog that a restore has left out.
    #[serde(default)]
    pub passed_over: Vec<String>,
    /// How fast it can compute just now. Only ratios between workers mean anything.
    pub speed: f64,
    /// Those of the `peers` to which it could not connect.
    pub out_of_reach: Vec<String>,
    /// The gateways of the other sites.
    #[serde(default)]
    pub gateways: Vec<SiteGateway>,
    /// The members that it was told of, the nearest first.
    pub etcd: Vec<EtcdMember>,
    /// Whether etcd has reached its quota, and takes no write.
    pub etcd_is_full: bool,
    /// Whether etcd holds so much that new work is refused.
    #[serde(default)]
    pub etcd_is_half_full: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Disk {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// The seconds that it took to write and sync one small file.
    pub sync_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EtcdMember {
    pub address: String,
    /// The seconds that it took to connect and make a linearizable read.
    pub read_s: Option<f64>,
    pub trouble: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SiteGateway {
    pub site: String,
    /// Its public host and port.
    pub address: String,
    /// Why it does not answer this worker.
    pub trouble: Option<String>,
}
