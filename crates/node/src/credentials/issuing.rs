//! Making a new authority, and the certificates that it signs.

use std::{
    io::Write,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::Path,
};

use freewheel_model::{FileSet, create_folder};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};

use super::{Credentials, ETCD_NAME, WORKER_NAME, random};
use crate::{Error, Result, error::Context};

impl Credentials {
    /// Makes a new authority. `hosts` are the addresses of etcd's members, which check each other's, and any at which
    /// other programs will call the API.
    pub fn create(folder: &Path, hosts: &[IpAddr]) -> Result<Self> {
        let files = issue(hosts).trying_to("make certificates")?;
        create_folder(folder, 0o700).trying_to(format_args!("create {}", folder.display()))?;
        let writing = format!("write the credentials in {}", folder.display());
        let set = FileSet::begin(folder).trying_to(&writing)?;
        let is_there = |name: &str| folder.join(name).symlink_metadata().is_ok();
        if let Some((name, _)) = files.iter().rev().find(|(name, _)| is_there(name)) {
            let advice = match is_there("authority.pem") {
                true => "use them, or another folder",
                false => "without authority.pem they are no whole set, so remove them, or use another folder",
            };
            let folder = folder.display();
            return Err(Error::Invalid(format!("{folder} already holds credentials, such as {name}; {advice}")));
        }
        let mut drafts = Vec::new();
        for (name, text) in &files {
            let draft = set.secret(name).trying_to(&writing)?;
            draft.file().write_all(text.as_bytes()).trying_to(&writing)?;
            drafts.push((name.as_str(), Some(draft)));
        }
        set.finish(drafts).trying_to(&writing)?;
        Self::load(folder)
    }
}

/// The name and text of each file. The authority's certificate comes last, as the sign that the set is whole.
fn issue(hosts: &[IpAddr]) -> Result<Vec<(String, String)>, rcgen::Error> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, format!("Freewheel cluster {:.8}", random()));
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::DigitalSignature];
    let key = new_key()?;
    let certificate = authority.self_signed(&key)?;
    let mut files = vec![("token".into(), format!("{}\n", random())), ("authority.key".into(), key.serialize_pem())];
    let issuer = Issuer::new(authority, key);

    let loopback = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
    for (role, name) in [("worker", WORKER_NAME), ("etcd", ETCD_NAME)] {
        let addresses = hosts.iter().chain(&loopback).map(IpAddr::to_string);
        let names: Vec<_> = [name.into(), "localhost".into()].into_iter().chain(addresses).collect();
        let mut member = CertificateParams::new(names)?;
        member.distinguished_name.push(DnType::CommonName, role);
        member.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        member.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        member.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        files.push((format!("{role}.pem"), member.signed_by(&key, &issuer)?.pem()));
        files.push((format!("{role}.key"), key.serialize_pem()));
    }
    files.push(("authority.pem".into(), certificate.pem()));
    Ok(files)
}

/// The library's default, P-384, makes a handshake ten times as dear, and a job begins with one for each neighbour.
pub(super) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
