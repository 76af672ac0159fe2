//! One worker's examination of its own machine.

use std::time::SystemTime;

use freewheel_node::gateways::Knock;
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

impl From<Knock> for SiteGateway {
    fn from(Knock { site, address, trouble }: Knock) -> Self {
        Self { site, address, trouble }
    }
}

impl From<freewheel_node::Checkup> for Checkup {
    fn from(checkup: freewheel_node::Checkup) -> Self {
        let freewheel_node::Checkup { cluster, disk, speed, out_of_reach, certificate_lasts, etcd, .. } = checkup;
        let members = etcd.into_iter().map(|(address, read)| EtcdMember {
            address: address.to_string(),
            read_s: read.as_ref().ok().map(|took| took.as_secs_f64()),
            trouble: read.err(),
        });
        Self {
            version: env!("CARGO_PKG_VERSION").into(),
            cluster: cluster.to_string(),
            clock_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
            certificate_lasts,
            disk_trouble: disk.as_ref().err().map(ToString::to_string),
            passed_over: disk.iter().flat_map(|it| &it.passed_over).map(|it| it.display().to_string()).collect(),
            disk: disk.ok().map(|disk| Disk {
                free_bytes: disk.free_bytes,
                total_bytes: disk.total_bytes,
                sync_s: disk.sync.as_secs_f64(),
            }),
            speed,
            out_of_reach: out_of_reach.iter().map(ToString::to_string).collect(),
            gateways: checkup.gateways.into_iter().map(Into::into).collect(),
            etcd: members.collect(),
            etcd_is_full: checkup.etcd_is_full,
            etcd_is_half_full: checkup.etcd_is_half_full,
        }
    }
}
