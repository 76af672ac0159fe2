//! Finding the addresses of the cluster file's hosts.
//!
//! A name may have none for a while, as at a boot, or for good, with its site. Neither is a flaw of the file, so neither
//! is bad input, after which systemd would start nothing again.

use std::{
    net::{IpAddr, TcpListener, ToSocketAddrs},
    thread,
};

use super::ClusterFile;
use crate::exit::{Failure, Result};

/// A lost site's name server keeps each question waiting for many seconds.
const LOOKUPS_AT_ONCE: usize = 128;

impl ClusterFile {
    pub(super) fn resolve(&self, host: &str) -> Result<IpAddr> {
        let ip = resolve(host)?;
        let mut hosts = self.etcd_hosts().map(|(_, host)| host).chain(self.machines().map(|(.., host)| host));
        let is_a_name = host.parse::<IpAddr>().is_err();
        if is_a_name && ip.is_loopback() && hosts.any(|other| resolve(other).is_ok_and(|ip| !ip.is_loopback())) {
            return Err(Failure::failed(format!(
                "{host} is {ip} on this computer, where no other machine can reach it; give it its true address in \
                 /etc/hosts, or write that address in the cluster file"
            )));
        }
        Ok(ip)
    }

    pub(super) fn resolve_all(&self, hosts: &[&str]) -> Vec<Result<IpAddr>> {
        side_by_side(hosts, |host| self.resolve(host))
    }
}

pub(super) fn resolve(host: &str) -> Result<IpAddr> {
    let found = (host, 0).to_socket_addrs().into_iter().flatten().map(|it| it.ip()).min_by_key(IpAddr::is_loopback);
    found.ok_or_else(|| Failure::failed(format!("the cluster file names {host}, which has no address")))
}

/// From (name, address, choice): the one with this name, or else the only one whose address is ours.
pub(super) fn choose<'a, T>(
    choices: impl Iterator<Item = (&'a str, &'a str, T)>,
    named: Option<&str>,
    what: &str,
) -> Result<T> {
    let (places, choices): (Vec<_>, Vec<_>) = choices.map(|(name, host, choice)| ((name, host), choice)).unzip();
    let is_ours = |host| resolve(host).is_ok_and(|ip| TcpListener::bind((ip, 0)).is_ok());
    let fits = side_by_side(&places, |&(name, host)| named.map_or_else(|| is_ours(host), |named| named == name));
    let mut found = choices.into_iter().zip(fits).filter_map(|(choice, fits)| fits.then_some(choice));
    let unclear = format!("this computer's addresses do not pick out one {what}; give --{what}");
    match (found.next(), found.next(), named) {
        (Some(choice), None, _) => Ok(choice),
        (_, _, Some(name)) => Err(Failure::bad_input(format!("the cluster file has no place for {what} {name}"))),
        (None, ..) => Err(Failure::failed(format!("{unclear}, or start this again when the network is up"))),
        _ => Err(Failure::bad_input(unclear)),
    }
}

fn side_by_side<T: Sync, U: Send>(items: &[T], look_up: impl Fn(&T) -> U + Sync) -> Vec<U> {
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(LOOKUPS_AT_ONCE).max(1));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(|| Vec::from_iter(share.iter().map(&look_up)))));
        threads.into_iter().flat_map(|thread| thread.join().expect("a lookup does not panic")).collect()
    })
}
