//! The one file that describes a cluster's sites. Workers, members of etcd and clients all find their places in it.

mod gateways;
mod names;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
};

use freewheel_layered::Places;
use freewheel_node::{etcd::Member, gateways::GatewayMap};
pub use gateways::{check_is_ours, known_as};
use names::choose;
use serde::Deserialize;

use crate::exit::{Failure, Result};

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// This and `data` are taken from the file's own folder, unless they are absolute.
    pub credentials: PathBuf,
    data: PathBuf,
    /// The worker in slot `n` of a machine takes ports `port + 2n` and `port + 2n + 1`, the second for its API.
    #[serde(default = "port::<7700>")]
    port: u16,
    /// The port on which etcd answers workers. Its members talk to each other on the next.
    #[serde(default = "port::<2379>")]
    etcd_port: u16,
    /// The most that copies of results may take of each link between sites.
    off_site_mbit: Option<f64>,
    /// Where the workers read and write stores for named users.
    #[serde(default)]
    users: Places,
    sites: BTreeMap<String, Site>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Site {
    /// The address of its member of etcd, if it has one.
    etcd: Option<String>,
    /// The server at which its workers find `s3://` stores.
    s3_endpoint: Option<String>,
    /// Addresses, by name.
    #[serde(default)]
    machines: BTreeMap<String, String>,
    /// The names of the machines that can fail together, by the name of their rack.
    #[serde(default)]
    racks: BTreeMap<String, Vec<String>>,
    /// By name. If it has any, other sites come in only through them.
    #[serde(default)]
    gateways: BTreeMap<String, gateways::Gateway>,
    /// To how many workers on each machine they lead.
    #[serde(default = "port::<1>")]
    slots: u16,
}

impl Site {
    fn rack_of(&self, machine: &str) -> Option<&String> {
        self.racks.iter().find(|(_, machines)| machines.iter().any(|it| it == machine)).map(|(rack, _)| rack)
    }

    /// A machine that was left out, or misspelt, would be taken to fail apart from its neighbours.
    fn check_racks(&self, site: &str) -> std::result::Result<(), String> {
        let mut racked = BTreeMap::new();
        for (rack, machine) in self.racks.iter().flat_map(|(rack, all)| all.iter().map(move |it| (rack, it))) {
            if !self.machines.contains_key(machine) {
                return Err(format!("rack {rack} names {machine}, which is not among the machines of site {site}"));
            }
            if let Some(other) = racked.insert(machine, rack).filter(|&other| other != rack) {
                return Err(format!("machine {machine} is in two racks, {other} and {rack}"));
            }
        }
        match self.machines.keys().find(|machine| !racked.is_empty() && !racked.contains_key(machine)) {
            Some(machine) => {
                Err(format!("machine {machine} is in no rack; give one to every machine of {site}, or to none"))
            }
            None => Ok(()),
        }
    }
}

fn port<const PORT: u16>() -> u16 {
    PORT
}

/// Where one worker belongs.
#[derive(Debug, PartialEq)]
pub struct Whereabouts {
    pub site: String,
    pub machine: String,
    pub has_etcd_at_its_site: bool,
    pub rack: Option<String>,
    pub off_site_mbit: Option<f64>,
    pub data: PathBuf,
    pub listen: SocketAddr,
    pub api_listen: SocketAddr,
    /// The addresses of etcd's members, that of its own site first.
    pub etcd: Vec<SocketAddr>,
    /// Why some member is not among those.
    pub unknown_member: Option<String>,
    pub credentials: PathBuf,
    pub s3_endpoint: Option<String>,
    pub places: Places,
    pub gateways: GatewayMap,
}

impl ClusterFile {
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).map_err(|why| why.to_string());
        let file = text.and_then(|text| Self::parse(&text, path.parent().unwrap_or(Path::new(""))));
        file.map_err(|why| Failure::bad_input(format!("{}: {}", path.display(), why.trim_end())))
    }

    fn parse(text: &str, folder: &Path) -> std::result::Result<Self, String> {
        let file: Self = toml::from_str(text).map_err(|why| why.to_string())?;
        let (mut names, mut hosts) = (BTreeSet::new(), BTreeSet::new());
        let network = |site| Some(site).filter(|&site: &&str| !file.sites[site].gateways.is_empty());
        if let Some((_, name, _)) =
            file.machines().find(|&(site, name, host)| !names.insert(name) || !hosts.insert((network(site), host)))
        {
            return Err(format!(
                "machine {name} shares its name or address with another, so their copies are not apart"
            ));
        }
        if names.is_empty() || file.sites.values().all(|site| site.etcd.is_none()) {
            return Err(
                "a cluster needs machines, and `etcd = \"ADDRESS\"` at one site at least, or better three".into()
            );
        }
        file.sites.iter().try_for_each(|(name, site)| site.check_racks(name))?;
        if file.off_site_mbit.is_some_and(|rate| !(rate.is_finite() && rate >= 0.0)) {
            return Err("off_site_mbit must be 0 or more".into());
        }
        if [file.port, file.etcd_port].iter().any(|port| !(1..u16::MAX).contains(port)) {
            return Err("ports must be from 1 to 65534".into());
        }
        file.check_gateways()?;
        Ok(Self { credentials: folder.join(file.credentials), data: folder.join(file.data), ..file })
    }

    /// Each one's site, name and address.
    pub fn machines(&self) -> impl Iterator<Item = (&str, &str, &str)> {
        self.sites.iter().flat_map(|(site, it)| it.machines.iter().map(move |(name, host)| (&**site, &**name, &**host)))
    }

    /// Where a worker belongs: on the named machine, or else on the one whose address this computer has. Only
    /// sites with gateways can share an address, and then `home` says which is meant.
    pub fn whereabouts(&self, home: Option<&str>, machine: Option<&str>, slot: u16) -> Result<Whereabouts> {
        let home = self.gateways(home)?.home;
        let choices = self.machines().filter(|(site, ..)| home.as_ref().is_none_or(|home| home == site));
        let choices = choices.map(|(site, name, host)| (name, host, (site, name, host)));
        let (site, machine, host) = choose(choices, machine, "machine")?;
        let port = slot.checked_mul(2).and_then(|offset| self.port.checked_add(offset)).filter(|&port| port < u16::MAX);
        let (ip, port) =
            (self.resolve(host)?, port.ok_or(Failure::bad_input(format!("there is no port for slot {slot}")))?);
        if !self.sites[site].gateways.is_empty() && slot >= self.sites[site].slots {
            let advice = format!("give that site `slots = {}` in the cluster file", slot + 1);
            return Err(Failure::bad_input(format!("the gateways of {site} do not lead to slot {slot}; {advice}")));
        }
        let (mut members, unknown_member) = self.known_members()?;
        members.sort_by_key(|member| member.name != site);
        Ok(Whereabouts {
            site: site.into(),
            machine: machine.into(),
            has_etcd_at_its_site: self.sites[site].etcd.is_some(),
            rack: self.sites[site].rack_of(machine).cloned(),
            off_site_mbit: self.off_site_mbit,
            data: self.data.join(machine).join(slot.to_string()),
            listen: (ip, port).into(),
            api_listen: (ip, port + 1).into(),
            etcd: members.iter().map(|member| member.client).collect(),
            unknown_member,
            credentials: self.credentials.clone(),
            s3_endpoint: self.sites[site].s3_endpoint.clone(),
            places: self.users.clone(),
            gateways: self.gateways(Some(site))?,
        })
    }

    /// Where the first worker of each of a site's machines listens for others, as far as that is known.
    pub fn workers_at(&self, site: Option<&str>) -> Result<Vec<SocketAddr>> {
        let staffed =
            Vec::from_iter(self.sites.iter().filter(|(_, it)| !it.machines.is_empty()).map(|(name, _)| &**name));
        let site = site.or((staffed.len() == 1).then(|| staffed[0])).filter(|site| staffed.contains(site));
        let site =
            site.ok_or_else(|| Failure::bad_input(format!("give --site, with one of {}", staffed.join(", "))))?;
        let mut found = self.resolve_all(&Vec::from_iter(self.sites[site].machines.values().map(String::as_str)));
        if found.iter().any(Result::is_ok) {
            found.retain(Result::is_ok);
        }
        found.into_iter().map(|ip| Ok((ip?, self.port).into())).collect()
    }

    /// The members of etcd. Each is named after its site.
    pub fn members(&self) -> Result<Vec<Member>> {
        self.look_up_members()?.into_iter().collect()
    }

    /// Those that have an address, if they are a majority, and why some other has none. Its name may have gone with its site.
    pub fn known_members(&self) -> Result<(Vec<Member>, Option<String>)> {
        let (known, unknown): (Vec<_>, Vec<_>) = self.look_up_members()?.into_iter().partition(Result::is_ok);
        let is_a_majority = known.len() > unknown.len();
        match unknown.into_iter().find_map(Result::err) {
            Some(failure) if !is_a_majority => Err(failure),
            failure => Ok((known.into_iter().flatten().collect(), failure.map(|it| it.error.message))),
        }
    }

    fn look_up_members(&self) -> Result<Vec<Result<Member>>> {
        let (gateways, (sites, hosts)): (_, (Vec<_>, Vec<_>)) = (self.gateways(None)?, self.etcd_hosts().unzip());
        let found = self.resolve_all(&hosts);
        let ips = Vec::from_iter(found.iter().flatten().copied());
        let member = |site: &str, ip: IpAddr| {
            let client = known_as(&gateways, site, (ip, self.etcd_port).into())?;
            // etcd has stored its peers' addresses, so they stay the same when a site is put behind gateways.
            let is_shared = ips.iter().filter(|&&other| other == ip).count() > 1;
            let peer = (if is_shared { client.ip() } else { ip }, self.etcd_port + 1).into();
            Ok(Member { name: site.into(), client, peer })
        };
        Ok(sites.into_iter().zip(found).map(|(site, ip)| member(site, ip?)).collect())
    }

    /// The member of the named site, or else the one whose address this computer has, and its folder.
    pub fn member(&self, site: Option<&str>) -> Result<(Member, PathBuf)> {
        let choices = self.etcd_hosts().zip(self.look_up_members()?).map(|((site, host), member)| (site, host, member));
        let member = choose(choices, site, "site")??;
        let folder = self.data.join(format!("etcd-{}", member.name));
        Ok((member, folder))
    }

    pub fn etcd_hosts(&self) -> impl Iterator<Item = (&str, &str)> {
        self.sites.iter().filter_map(|(name, site)| Some((&**name, site.etcd.as_deref()?)))
    }

    /// Every address that certificates must be good for.
    pub fn addresses(&self) -> Result<Vec<IpAddr>> {
        let hosts = self.etcd_hosts().map(|(_, host)| host).chain(self.machines().map(|(.., host)| host));
        let peers = self.members()?.into_iter().map(|member| Ok(member.peer.ip()));
        Ok(Vec::from_iter(hosts.map(|host| self.resolve(host)).chain(peers).collect::<Result<BTreeSet<_>>>()?))
    }

    /// The API of each machine's first worker, those at the site `near` first.
    pub fn apis(&self, near: Option<&str>) -> Result<Vec<String>> {
        let (mut machines, gateways) = (Vec::from_iter(self.machines()), self.gateways(None)?);
        machines.sort_by_key(|&(site, ..)| Some(site) != near);
        let url = |(site, _, host): (_, _, &str)| match host.parse::<IpAddr>() {
            Ok(ip) => Ok(format!("https://{}", known_as(&gateways, site, (ip, self.port + 1).into())?)),
            Err(_) => Ok(format!("https://{host}:{}", self.port + 1)),
        };
        machines.into_iter().map(url).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 203.0.113.0/24 is reserved for examples, so only `here` is this computer.
    const FILE: &str = r#"
        credentials = "keys"
        data = "/var/data"
        off_site_mbit = 80
        [sites.east]
        etcd = "203.0.113.1"
        machines = { far = "203.0.113.2" }
        [sites.west]
        etcd = "203.0.113.3"
        s3_endpoint = "https://203.0.113.4:9000"
        machines = { here = "127.0.0.1" }
        racks = { top = ["here"] }
    "#;

    #[test]
    fn a_worker_finds_its_machine_by_address_and_asks_its_own_sites_etcd_first() {
        let file = ClusterFile::parse(FILE, Path::new("/etc")).unwrap();
        let at = |address: &str| address.parse().unwrap();
        let expected = Whereabouts {
            site: "west".into(),
            machine: "here".into(),
            has_etcd_at_its_site: true,
            rack: Some("top".into()),
            off_site_mbit: Some(80.0),
            data: "/var/data/here/3".into(),
            listen: at("127.0.0.1:7706"),
            api_listen: at("127.0.0.1:7707"),
            etcd: vec![at("203.0.113.3:2379"), at("203.0.113.1:2379")],
            unknown_member: None,
            credentials: "/etc/keys".into(),
            s3_endpoint: Some("https://203.0.113.4:9000".into()),
            places: Places::default(),
            gateways: GatewayMap::default(),
        };
        assert_eq!(file.whereabouts(None, None, 3).unwrap(), expected);
        assert_eq!(file.apis(Some("west")).unwrap(), ["https://127.0.0.1:7701", "https://203.0.113.2:7701"]);
        assert!(
            file.whereabouts(None, Some("nowhere"), 0).is_err()
                && file.whereabouts(None, None, 40_000).is_err()
                && file.member(None).is_err()
        );
    }

    #[test]
    fn one_machine_under_two_names_or_a_misspelt_key_is_refused() {
        for (from, to, mention) in
            [("203.0.113.2", "127.0.0.1", "here"), ("far", "here", "here"), ("data =", "date =", "date")]
        {
            assert!(ClusterFile::parse(&FILE.replace(from, to), Path::new("")).unwrap_err().contains(mention));
        }
    }

    #[test]
    fn racks_must_have_each_of_their_sites_machines_once() {
        for (from, to, mention) in [
            (r#"["here"]"#, r#"["far"]"#, "not among the machines of site west"),
            (r#"["here"]"#, r#"["here"], low = ["here"]"#, "in two racks"),
            ("{ here =", r#"{ there = "203.0.113.9", here ="#, "there is in no rack"),
            ("= 80", "= -1", "0 or more"),
        ] {
            assert!(ClusterFile::parse(&FILE.replace(from, to), Path::new("")).unwrap_err().contains(mention));
        }
    }

    #[test]
    fn the_example_is_a_cluster_of_three_sites() {
        let file = ClusterFile::parse(include_str!("../../../deploy/cluster.toml"), Path::new("")).unwrap();
        assert_eq!(file.members().unwrap().len(), 3);
    }
}
