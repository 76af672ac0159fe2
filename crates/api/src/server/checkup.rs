//! A worker's examination of its own machine, as the API tells it.

use std::time::SystemTime;

use freewheel_node::gateways::Knock;

use crate::json::{Checkup, Disk, EtcdMember, SiteGateway};

pub(super) fn told(checkup: freewheel_node::Checkup) -> Checkup {
    let freewheel_node::Checkup { cluster, disk, speed, out_of_reach, certificate_lasts, etcd, .. } = checkup;
    let members = etcd.into_iter().map(|(address, read)| EtcdMember {
        address: address.to_string(),
        read_s: read.as_ref().ok().map(|took| took.as_secs_f64()),
        trouble: read.err(),
    });
    let gateway = |Knock { site, address, trouble }| SiteGateway { site, address, trouble };
    Checkup {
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
        gateways: checkup.gateways.into_iter().map(gateway).collect(),
        etcd: members.collect(),
        etcd_is_full: checkup.etcd_is_full,
        etcd_is_half_full: checkup.etcd_is_half_full,
    }
}
