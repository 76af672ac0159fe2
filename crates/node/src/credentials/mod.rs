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
//! | `guest.pem` | guests, and the workers of their sites |
//! | `guest.key` | guests |
//! | `token` | workers, and clients of the API |

mod guests;
mod issuing;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use freewheel_model::Hash;
use rustls::{
    ClientConfig, CommonState, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};

use crate::{
    Error, Result,
    error::Context,
    gateways::{GatewayMap, Routes},
    transport::Dialer,
};

const WORKER_NAME: &str = "worker.freewheel.internal";
const ETCD_NAME: &str = "etcd.freewheel.internal";

#[derive(Clone)]
pub struct Credentials {
    folder: PathBuf,
    authority: Hash,
    token: String,
    client: Arc<ClientConfig>,
    certificate: CertificateDer<'static>,
    /// Accepts only what the authority has signed.
    members: Arc<dyn ClientCertVerifier>,
    peer_server: Arc<ServerConfig>,
    api_server: Arc<ServerConfig>,
    routes: Routes,
}

impl Credentials {
    pub fn load(folder: &Path) -> Result<Self> {
        let reading = |name| format!("read the cluster's credentials from {}", folder.join(name).display());
        let certificate = |name| CertificateDer::from_pem_file(folder.join(name)).trying_to(reading(name));
        let (authority, worker) = (certificate("authority.pem")?, certificate("worker.pem")?);
        let key = PrivateKeyDer::from_pem_file(folder.join("worker.key")).trying_to(reading("worker.key"))?;
        let token = fs::read_to_string(folder.join("token")).trying_to(reading("token"))?.trim().to_owned();
        if token.is_empty() {
            return Err(Error::Invalid(format!("the API token in {} is empty", folder.display())));
        }
        Self::configure(folder, authority, None, worker, key, token)
            .trying_to(format_args!("use the credentials in {}", folder.display()))
    }

    fn configure(
        folder: &Path,
        authority: CertificateDer<'static>,
        guests: Option<CertificateDer<'static>>,
        worker: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
        token: String,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let mut roots = RootCertStore::empty();
        roots.add(authority.clone())?;
        let provider = Arc::new(provider());
        let verifier_of = |roots| WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
        let members = verifier_of(Arc::new(roots.clone()))?;
        guests.map_or(Ok(()), |guests| roots.add(guests))?;
        let roots = Arc::new(roots);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![worker.clone()], key.clone_key())?;
        // Resuming would shorten a later handshake. That gain was not measured, no page of the journal says why it is
        // off, and nothing turns it on.
        client.resumption = Resumption::disabled();

        let server = |verifier| -> Result<_, rustls::Error> {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![worker.clone()], key.clone_key())?;
            server.send_tls13_tickets = 0;
            Ok(Arc::new(server))
        };
        Ok(Self {
            folder: std::path::absolute(folder)?,
            authority: Hash::of(&authority),
            token,
            client: Arc::new(client),
            peer_server: server(verifier_of(roots)?)?,
            api_server: server(WebPkiClientVerifier::no_client_auth())?,
            certificate: worker,
            members,
            routes: Routes::default(),
        })
    }

    /// Has every call that is made with these credentials go through the gateways that it needs.
    pub fn through(self, gateways: &GatewayMap) -> Self {
        Self { routes: Routes::new(gateways, self.authority), ..self }
    }

    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    pub(crate) fn dialer(&self) -> Dialer {
        Dialer { tls: self.client().into(), routes: self.routes.clone() }
    }

    /// The hash of the authority's certificate, for a gateway, which has no other file.
    pub fn authority_in(folder: &Path) -> Result<Hash> {
        let path = folder.join("authority.pem");
        Ok(Hash::of(&CertificateDer::from_pem_file(&path).trying_to(format_args!("read {}", path.display()))?))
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
        self.members.verify_client_cert(&self.certificate, &[], then).is_ok()
    }

    /// Whether a peer that was let in is only a guest. It may show the guests' certificate, or any that their key has signed.
    pub(crate) fn is_a_guest(&self, peer: &CommonState) -> bool {
        let shown = peer.peer_certificates().and_then(<[_]>::split_first);
        shown.is_none_or(|(own, chain)| self.members.verify_client_cert(own, chain, UnixTime::now()).is_err())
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
/// The key exchanges are named too, since a job begins with a handshake for each neighbour, and these are cheap.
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
