//! The guests' certificate. The authority does not sign it, so neither etcd nor any client accepts it: only workers do,
//! among themselves, and only if they have it in their folders.

use std::{io::Write, path::Path};

use freewheel_model::FileSet;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};

use super::{Credentials, WORKER_NAME, issuing::new_key, random};
use crate::{Error, Result, error::Context};

const CERTIFICATE: &str = "guest.pem";
const KEY: &str = "guest.key";

impl Credentials {
    /// Adds it, and its key, to a cluster's credentials.
    pub fn create_for_guests(folder: &Path) -> Result<()> {
        let files = issue().trying_to("make the guests' certificate")?;
        let writing = format!("write the guests' credentials in {}", folder.display());
        let set = FileSet::begin(folder).trying_to(&writing)?;
        if let Some(name) = [CERTIFICATE, KEY].iter().find(|name| folder.join(name).symlink_metadata().is_ok()) {
            let folder = folder.display();
            return Err(Error::Invalid(format!(
                "{folder} already holds {name}; to replace it, first remove {CERTIFICATE} and {KEY}"
            )));
        }
        let mut drafts = Vec::new();
        for (name, text) in files {
            let draft = set.secret(name).trying_to(&writing)?;
            draft.file().write_all(text.as_bytes()).trying_to(&writing)?;
            drafts.push((name, Some(draft)));
        }
        set.finish(drafts).trying_to(&writing)
    }

    /// A guest has no token.
    pub fn load_as_guest(folder: &Path) -> Result<Self> {
        Self::trusting_guests(folder, "guest")
    }

    /// For a worker's connections to its peers, and for no others.
    pub(crate) fn among_peers(&self) -> Result<Self> {
        if self.folder.join(CERTIFICATE).symlink_metadata().is_err() {
            return Ok(self.clone());
        }
        let Self { client, peer_server, .. } = Self::trusting_guests(&self.folder, "worker")?;
        Ok(Self { client, peer_server, ..self.clone() })
    }

    fn trusting_guests(folder: &Path, role: &str) -> Result<Self> {
        let reading = |name: &str| format!("read the cluster's credentials from {}", folder.join(name).display());
        let certificate = |name: &str| CertificateDer::from_pem_file(folder.join(name)).trying_to(reading(name));
        let (authority, own, key) =
            (certificate("authority.pem")?, certificate(&format!("{role}.pem"))?, format!("{role}.key"));
        let key = PrivateKeyDer::from_pem_file(folder.join(&key)).trying_to(reading(&key))?;
        Self::configure(folder, authority, Some(certificate(CERTIFICATE)?), own, key, String::new())
            .trying_to(format_args!("use the credentials in {}", folder.display()))
    }
}

/// The certificate comes last, as the sign that both are there.
fn issue() -> Result<[(&'static str, String); 2], rcgen::Error> {
    let mut guest = CertificateParams::new([WORKER_NAME.into()])?;
    guest.distinguished_name.push(DnType::CommonName, format!("Freewheel guests {:.8}", random()));
    guest.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = new_key()?;
    Ok([(KEY, key.serialize_pem()), (CERTIFICATE, guest.self_signed(&key)?.pem())])
}
