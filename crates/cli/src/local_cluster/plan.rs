//! Who runs where in a local cluster. It is fixed once made, because etcd's members remember their addresses.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::Path,
};

use freewheel_model::Draft;
use freewheel_node::etcd::Member;
use serde::{Deserialize, Serialize};

use crate::exit::{Context, Failure, Result};

pub const FILE: &str = "cluster.json";
/// Below those that the kernel gives to outgoing connections, so that they are still free after a restart.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// One for each site, in order.
    pub members: Vec<Member>,
    pub workers: Vec<Worker>,
}

#[derive(Serialize, Deserialize)]
pub struct Worker {
    pub site: usize,
    pub machine: String,
    pub listen: SocketAddr,
    pub api: SocketAddr,
}

impl Plan {
    pub fn load(folder: &Path) -> Result<Option<Self>> {
        let (path, reading) = (folder.join(FILE), format!("read {}", folder.join(FILE).display()));
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => serde_json::from_slice(&bytes.trying_to(&reading)?).trying_to(&reading),
        }
    }

    pub fn load_or_make(folder: &Path, sites: Option<u16>, workers: Option<u16>, port: Option<u16>) -> Result<Self> {
        let Some(plan) = Self::load(folder)? else {
            let sites = sites.unwrap_or(workers.map_or(3, |workers| (workers / 2).min(3)));
            let plan = Self::make(sites, workers.unwrap_or(2 * sites), port)?;
            let json = serde_json::to_vec_pretty(&plan).expect("a plan has a JSON form");
            return Draft::write(&folder.join(FILE), &json).trying_to("write the cluster's plan").map(|()| plan);
        };
        let had = (plan.members.len() as u16, plan.workers.len() as u16, plan.members[0].client.port());
        if (sites.unwrap_or(had.0), workers.unwrap_or(had.1), port.unwrap_or(had.2)) != had {
            return Err(Failure::bad_input(format!(
                "{} has a cluster with --sites {} --workers {} --port {}; leave those out, or give another --dir",
                folder.display(),
                had.0,
                had.1,
                had.2
            )));
        }
        Ok(plan)
    }

    fn make(sites: u16, workers: u16, port: Option<u16>) -> Result<Self> {
        if workers < 2 * sites {
            let advice = format!("two copies need two workers at each site; give --workers {} or more", 2 * sites);
            return Err(Failure::bad_input(advice));
        }
        let (at, needed) = (|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)), 2 * (sites + workers));
        let are_free = |first: &u16| {
            first.checked_add(needed).is_some_and(|end| (*first..end).all(|port| TcpListener::bind(at(port)).is_ok()))
        };
        // Clusters that start at the same moment look in different places.
        let candidates: Vec<_> = port.map_or_else(|| PORTS.step_by(needed.into()).collect(), |port| vec![port]);
        let (before, after) = candidates.split_at(std::process::id() as usize % candidates.len());
        let first = after.iter().chain(before).copied().find(are_free);
        let first = first
            .ok_or_else(|| Failure::failed(format!("{needed} free ports in a row are needed; give another --port")))?;

        let pair = |index: u16| (at(first + 2 * index), at(first + 2 * index + 1));
        let member = |site| Member { name: format!("etcd{site}"), client: pair(site).0, peer: pair(site).1 };
        let worker = |index: u16| {
            let (listen, api) = pair(sites + index);
            let site = usize::from(index) * usize::from(sites) / usize::from(workers);
            Worker { site, machine: format!("worker{index}"), listen, api }
        };
        Ok(Self { members: (0..sites).map(member).collect(), workers: (0..workers).map(worker).collect() })
    }

    pub fn apis(&self) -> Vec<String> {
        self.workers.iter().map(|worker| format!("https://{}", worker.api)).collect()
    }

    pub fn arguments(&self, worker: &Worker, data: &Path, credentials: &Path) -> Vec<String> {
        let mut etcd: Vec<_> = self.members.iter().map(|member| member.client.to_string()).collect();
        etcd.rotate_left(worker.site);
        vec![
            "worker".into(),
            format!("--site=site{}", worker.site),
            format!("--machine={}", worker.machine),
            format!("--data={}", data.display()),
            format!("--listen={}", worker.listen),
            format!("--api-listen={}", worker.api),
            format!("--etcd={}", etcd.join(",")),
            format!("--credentials={}", credentials.display()),
        ]
    }
}
