//! A cluster's own certificate authority, and what it signs.
//!
//! Holding a certificate from the authority is what makes a machine a member. Workers share one certificate and dial
//! each other by one name, so that adding a machine needs no visit to the authority.
//!
//! | File | Who needs it |
//! | --- | --- |
//! | `authority.pem` | everyone |
//! | `authority.key` | nobody, until another certificate is to be signed |
//! | `worker.pem`, `worker.key` | workers |
//! | `etcd.pem`, `etcd.key` | etcd's members |
//! | `token` | workers, and clients of the API |

use std::{
    fs,
    io::Write,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use freewheel_model::Hash;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};

use crate::{Error, Result, error::Context};

const WORKER_NAME: &str = "worker.freewheel.internal";
const ETCD_NAME: &str = "etcd.freewheel.internal";

#[derive(Clone)]
pub struct Credentials {
    folder: PathBuf,
    authority: Hash,
    token: String,
    client: Arc<ClientConfig>,
    certificate: CertificateDer<'static>,
    verifier: Arc<dyn ClientCertVerifier>,
    peer_server: Arc<ServerConfig>,
    api_server: Arc<ServerConfig>,
}

impl Credentials {
    /// Makes a new authority. `hosts` are the addresses of etcd's members, which check each other's, and any at which
    /// other programs will call the API.
    pub fn create(folder: &Path, hosts: &[IpAddr]) -> Result<Self> {
        if folder.join("authority.pem").exists() {
            let folder = folder.display();
            return Err(Error::Invalid(format!("{folder} already holds credentials; use them, or another folder")));
        }
        let files = issue(hosts).trying_to("make certificates")?;
        let mut private = fs::DirBuilder::new();
        private.recursive(true).mode(0o700).create(folder).trying_to(format_args!("create {}", folder.display()))?;
        for (name, text) in files {
            let path = folder.join(name);
            let file = fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(&path);
            let written = file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()));
            written.trying_to(format_args!("write {}", path.display()))?;
        }
        Self::load(folder)
    }

    pub fn load(folder: &Path) -> Result<Self> {
        let reading = |name| format!("read the cluster's credentials from {}", folder.join(name).display());
        let certificate = |name| CertificateDer::from_pem_file(folder.join(name)).trying_to(reading(name));
        let (authority, worker) = (certificate("authority.pem")?, certificate("worker.pem")?);
        let key = PrivateKeyDer::from_pem_file(folder.join("worker.key")).trying_to(reading("worker.key"))?;
        let token = fs::read_to_string(folder.join("token")).trying_to(reading("token"))?.trim().to_owned();
        if token.is_empty() {
            return Err(Error::Invalid(format!("the API token in {} is empty", folder.display())));
        }
        Self::configure(folder, authority, worker, key, token)
            .trying_to(format_args!("use the credentials in {}", folder.display()))
    }

    fn configure(
        folder: &Path,
        authority: CertificateDer<'static>,
        worker: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
        token: String,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let mut roots = RootCertStore::empty();
        roots.add(authority.clone())?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![worker.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();

        let server = |verifier| -> Result<_, rustls::Error> {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![worker.clone()], key.clone_key())?;
            server.send_tls13_tickets = 0;
            Ok(Arc::new(server))
        };
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        Ok(Self {
            folder: std::path::absolute(folder)?,
            authority: Hash::of(&authority),
            token,
            client: Arc::new(client),
            peer_server: server(verifier.clone())?,
            api_server: server(WebPkiClientVerifier::no_client_auth())?,
            certificate: worker,
            verifier,
        })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// What clients of the API must present.
    pub fn token(&self) -> &str {
        &self.token
    }

    /// Trusts the cluster's authority alone, and presents the workers' certificate.
    pub fn client(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }

    /// Asks for no certificate: the API has its token.
    pub fn api_server(&self) -> Arc<ServerConfig> {
        self.api_server.clone()
    }

    /// The name by which to dial any worker, wherever it is.
    pub fn server_name() -> ServerName<'static> {
        WORKER_NAME.try_into().expect("the name is well formed")
    }

    /// Whether the other workers will still accept this one's certificate so long from now.
    pub(crate) fn lasts(&self, time: Duration) -> bool {
        let then = UnixTime::since_unix_epoch(Duration::from_secs(UnixTime::now().as_secs()) + time);
        self.verifier.verify_client_cert(&self.certificate, &[], then).is_ok()
    }

    pub(crate) fn etcd_name() -> ServerName<'static> {
        ETCD_NAME.try_into().expect("the name is well formed")
    }

    pub(crate) fn peer_server(&self) -> Arc<ServerConfig> {
        self.peer_server.clone()
    }

    pub(crate) fn authority(&self) -> Hash {
        self.authority
    }
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Credentials({})", self.folder.display())
    }
}

/// AES-128 first: it is the cheapest where there are AES instructions, and every stored byte passes through it.
/// The key exchange is named for the same reason as the keys are: see [`new_key`].
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
pub fn provider() -> CryptoProvider {
    let cipher_suites =
        vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256, ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    CryptoProvider {
        cipher_suites,
        kx_groups: vec![ring::kx_group::X25519, ring::kx_group::SECP256R1],
        ..ring::default_provider()
    }
}

/// 256 bits that nobody can guess.
pub(crate) fn random() -> Hash {
    let mut bytes = [0; 32];
    provider().secure_random.fill(&mut bytes).expect("the system has a source of randomness");
    Hash(bytes)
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
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
