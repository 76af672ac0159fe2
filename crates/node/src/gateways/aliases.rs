//! An *alias* is a private IPv6 address that holds a hash of a site's name, and an IPv4 address within that site.
//!
//! No packet is ever sent to one. Workers are stored under theirs, so this form must never change.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use freewheel_model::Hash;

const PREFIX: u128 = 0xfd66_7765 << 96;
const SITE_BITS: u128 = (u32::MAX as u128) << 64;

/// What the aliases of one site have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SiteTag(u32);

impl SiteTag {
    pub fn of(site: &str) -> Self {
        Self(u32::from_be_bytes(Hash::of(site.as_bytes()).0.as_chunks().0[0]))
    }
}

pub fn alias(site: &str, address: Ipv4Addr) -> IpAddr {
    Ipv6Addr::from(PREFIX | u128::from(SiteTag::of(site).0) << 64 | u128::from(address.to_bits())).into()
}

/// An alias's site, and the address there.
pub fn split(address: SocketAddr) -> Option<(SiteTag, SocketAddr)> {
    let IpAddr::V6(ip) = address.ip() else { return None };
    let bits = ip.to_bits();
    (bits & !SITE_BITS & !u128::from(u32::MAX) == PREFIX)
        .then(|| (SiteTag((bits >> 64) as u32), (Ipv4Addr::from(bits as u32), address.port()).into()))
}

pub fn is_alias(address: SocketAddr) -> bool {
    split(address).is_some()
}

/// An address as its own site has it.
pub fn inside(address: SocketAddr) -> SocketAddr {
    split(address).map_or(address, |(_, inside)| inside)
}
