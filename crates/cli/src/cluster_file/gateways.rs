//! What the cluster file says of gateways, and of whom each lets others reach.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use freewheel_node::{
    Credentials,
    gateways::{GatewayMap, Targets, alias, inside, is_alias},
};
use serde::Deserialize;
use tokio::time::timeout;

use super::{ClusterFile, Site, names::choose};
use crate::exit::{Failure, Result};

/// Many firewalls drop a site's calls to its own public address, so a first start often waits this long.
const OWNERS_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Gateway {
    /// The host and port at which other sites reach it.
    public: String,
    /// Those on which it listens, if a firewall translates them.
    listen: Option<String>,
}

impl Gateway {
    fn listen(&self) -> &str {
        self.listen.as_ref().unwrap_or(&self.public)
    }
}

impl Site {
    fn hosts(&self) -> impl Iterator<Item = &String> {
        self.machines.values().chain(&self.etcd)
    }
}

fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_name = !host.is_empty() && host.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it));
    let port = port.parse().ok().filter(|&port| port != 0 && (is_name || address.parse::<SocketAddr>().is_ok()))?;
    Some((host.trim_matches(['[', ']']), port))
}

/// What the whole cluster calls an address of a site: its alias, if the site has gateways.
pub fn known_as(gateways: &GatewayMap, site: &str, address: SocketAddr) -> Result<SocketAddr> {
    match address.ip() {
        _ if !gateways.sites.contains_key(site) => Ok(address),
        IpAddr::V4(ip) => Ok((alias(site, ip), address.port()).into()),
        IpAddr::V6(ip) => Err(Failure::bad_input(needs_ipv4(site, &ip.to_string()))),
    }
}

/// For a process that is about to listen at an alias for the first time. If it has been told the wrong site, it would
/// take the place of the machine that has the same private address there.
pub async fn check_is_ours(address: SocketAddr, gateways: &GatewayMap, credentials: &Credentials) -> Result<()> {
    let Some(site) = gateways.home.as_ref().filter(|_| is_alias(address)) else { return Ok(()) };
    let from_outside = credentials.clone().through(&GatewayMap { home: None, ..gateways.clone() });
    let call = async || timeout(OWNERS_TIME, from_outside.routes().connect(address)).await?.map(drop);
    let is_refusal = |error: std::io::Error| error.kind() == std::io::ErrorKind::ConnectionRefused;
    let mut sign = "another machine answers";
    if let Err(error) = call().await {
        // A machine that refuses the call even while this one listens is another.
        let listener = tokio::net::TcpListener::bind(inside(address)).await;
        if !(is_refusal(error) && listener.is_ok() && call().await.is_err_and(is_refusal)) {
            return Ok(());
        }
        sign = "another machine, or a firewall, refuses the gateway's calls";
    }
    Err(Failure::bad_input(format!(
        "{sign} at {} in {site}; --site or FREEWHEEL_SITE must be the site that this one is in",
        inside(address)
    )))
}

fn needs_ipv4(site: &str, host: &str) -> String {
    format!("site {site} has gateways, so its machines and its etcd must be given by IPv4 address, and {host} is none")
}

fn no_site(name: &str) -> Failure {
    Failure::bad_input(format!("the cluster file has no site {name}"))
}

impl ClusterFile {
    pub(super) fn check_gateways(&self) -> std::result::Result<(), String> {
        let (mut public, mut aliases) = (BTreeSet::new(), BTreeSet::new());
        for (name, site) in &self.sites {
            if !site.gateways.is_empty() && !aliases.insert(alias(name, Ipv4Addr::UNSPECIFIED)) {
                return Err(format!("the name of site {name} has the same hash as another's; choose another"));
            }
            // A private name means nothing at another site, or something else.
            let mut hosts = site.hosts().filter(|_| !site.gateways.is_empty());
            if let Some(host) = hosts.find(|host| host.parse::<Ipv4Addr>().is_err()) {
                return Err(needs_ipv4(name, host));
            }
            let is_open = |it: &&Site| it.gateways.is_empty() && !site.gateways.is_empty();
            let open = BTreeSet::from_iter(self.sites.values().filter(is_open).flat_map(Site::hosts));
            if let Some(host) = site.hosts().find(|host| open.contains(host)) {
                return Err(format!(
                    "site {name} shares the address {host} with a site that has no gateways; give that some"
                ));
            }
            if site.slots == 0 || u32::from(self.port) + 2 * u32::from(site.slots) > 1 << 16 {
                return Err(format!("there are no ports for {} slots at site {name}", site.slots));
            }
            for (name, gateway) in &site.gateways {
                if let Some(bad) = [&gateway.public, gateway.listen()].iter().find(|it| host_and_port(it).is_none()) {
                    return Err(format!(
                        "gateway {name} needs a host and a port, as in \"192.0.2.1:7443\", not {bad:?}"
                    ));
                }
                if !public.insert(&gateway.public) {
                    return Err(format!("gateway {name} shares its public address and port with another"));
                }
            }
        }
        Ok(())
    }

    /// For a process in the site `home`, or in none.
    pub fn gateways(&self, home: Option<&str>) -> Result<GatewayMap> {
        let sites = self.sites.iter().filter(|(_, site)| !site.gateways.is_empty());
        let sites =
            sites.map(|(name, site)| (name.clone(), site.gateways.values().map(|it| it.public.clone()).collect()));
        let map = GatewayMap { home: home.map(String::from), sites: sites.collect() };
        match home {
            _ if map.is_empty() => Ok(GatewayMap::default()),
            Some(home) if !self.sites.contains_key(home) => Err(no_site(home)),
            _ => Ok(map),
        }
    }

    /// The site, name and listening address of the named gateway, or else of the one whose address this computer has.
    pub fn gateway(&self, site: Option<&str>, name: Option<&str>) -> Result<(&str, &str, SocketAddr)> {
        let sites = self.sites.iter().filter(|(it, _)| site.is_none_or(|site| site == *it));
        let choices = Vec::from_iter(sites.flat_map(|(site, it)| {
            it.gateways.iter().map(move |(name, gateway)| {
                let (host, port) = host_and_port(gateway.listen()).expect("it has been checked");
                (&**name, host, (&**site, &**name, host, port))
            })
        }));
        if choices.is_empty() {
            return Err(Failure::bad_input(format!(
                "the cluster file has no [sites.{}.gateways]",
                site.unwrap_or("SITE")
            )));
        }
        let (site, name, host, port) = choose(choices.into_iter(), name, "name")?;
        Ok((site, name, (self.resolve(host)?, port).into()))
    }

    /// All that a site's gateways connect callers to: its workers' ports, and those of its member of etcd.
    pub fn targets(&self, name: &str) -> Result<Targets> {
        let (site, gateways) = (self.sites.get(name).ok_or_else(|| no_site(name))?, self.gateways(None)?);
        let workers = site.machines.values().map(|host| (host, self.port..=self.port + 2 * (site.slots - 1) + 1));
        let mut targets = Targets::new();
        for (host, ports) in workers.chain(site.etcd.iter().map(|host| (host, self.etcd_port..=self.etcd_port + 1))) {
            let ip = self.resolve(host)?;
            for port in ports {
                targets.insert(known_as(&gateways, name, (ip, port).into())?, (ip, port).into());
            }
        }
        Ok(targets)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    /// Both sites have the same addresses, which are this computer's.
    const FILE: &str = r#"
        credentials = "keys"
        data = "data"
        [sites.east]
        etcd = "127.0.0.2"
        machines = { east1 = "127.0.0.1" }
        gateways.east-door = { public = "203.0.113.1:7443", listen = "127.0.0.3:7443" }
        [sites.west]
        etcd = "127.0.0.2"
        slots = 2
        machines = { west1 = "127.0.0.1" }
        gateways.west-door = { public = "door.west.example:443", listen = "127.0.0.3:7443" }
    "#;

    fn parse(text: &str) -> std::result::Result<ClusterFile, String> {
        ClusterFile::parse(text, Path::new(""))
    }

    #[test]
    fn sites_with_the_same_addresses_are_told_apart_by_name() {
        let file = parse(FILE).unwrap();
        assert!(file.whereabouts(None, None, 0).is_err() && file.gateway(None, None).is_err());
        assert_eq!(file.whereabouts(Some("west"), None, 0).unwrap().machine, "west1");
        assert_eq!(file.gateway(Some("west"), None).unwrap().1, "west-door");
        assert_eq!(BTreeSet::from_iter(file.apis(None).unwrap()).len(), 2);
        let [east, west] = &file.members().unwrap()[..] else { panic!() };
        assert!(east.client != west.client && east.peer != west.peer);
        assert!(file.addresses().unwrap().contains(&east.peer.ip()));
        assert!(file.gateways(Some("wets")).unwrap_err().error.message.contains("no site wets"));
    }

    #[test]
    fn a_member_of_etcd_with_an_address_of_its_own_keeps_it_among_its_peers() {
        let members = parse(&FILE.replacen("127.0.0.2", "127.0.0.4", 1)).unwrap().members().unwrap();
        assert_eq!(members[0].peer.to_string(), "127.0.0.4:2380");
    }

    #[test]
    fn a_gateway_leads_only_to_the_ports_of_its_own_sites_members() {
        let file = parse(FILE).unwrap();
        let (east, west) = (file.targets("east").unwrap(), file.targets("west").unwrap());
        let inside = BTreeSet::from_iter(east.values().map(ToString::to_string));
        assert!(inside.iter().eq(["127.0.0.1:7700", "127.0.0.1:7701", "127.0.0.2:2379", "127.0.0.2:2380"]));
        assert!(west.len() == 6 && west.keys().all(|asked| !east.contains_key(asked)));
        assert!(file.whereabouts(Some("west"), None, 1).is_ok());
        assert!(file.whereabouts(Some("east"), None, 1).unwrap_err().error.message.contains("slots = 2"));
    }

    #[test]
    fn flawed_gateways_are_refused() {
        for (from, to, mention) in [
            ("203.0.113.1:7443", "203.0.113.1", "a host and a port"),
            ("203.0.113.1:7443", "https://203.0.113.1:7443", "a host and a port"),
            ("127.0.0.3:7443", "127.0.0.3:0", "a host and a port"),
            ("door.west.example:443", "203.0.113.1:7443", "shares its public address"),
            ("127.0.0.1", "node1", "by IPv4 address"),
            ("gateways.west", "# ", "a site that has no gateways"),
            ("slots = 2", "slots = 0", "no ports"),
            ("slots = 2", "slots = 40000", "no ports"),
            ("gateways.", "# ", "shares its name or address"),
        ] {
            assert!(parse(&FILE.replace(from, to)).unwrap_err().contains(mention), "{to}");
        }
    }
}
