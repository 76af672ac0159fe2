//! What a user needs to get into a cluster.

use std::{fs, path::Path, sync::Arc};

use freewheel_model::Hash;
use freewheel_node::{
    Credentials,
    gateways::{GatewayMap, Routes},
};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};

use crate::{Error, Result};

/// Whom to trust, and the token.
#[derive(Clone)]
pub struct Access {
    pub(super) tls: Arc<ClientConfig>,
    pub(super) routes: Routes,
    token: String,
    pub(super) is_a_workers: bool,
}

impl Access {
    /// Reads `authority.pem` and `token` from a credentials folder.
    pub fn load(folder: &Path) -> Result<Self> {
        Self::through(folder, &GatewayMap::default())
    }

    /// The same, for a cluster that may have gateways.
    pub fn through(folder: &Path, gateways: &GatewayMap) -> Result<Self> {
        let unreadable = |file: &str, why: &dyn std::fmt::Display| {
            let path = folder.join(file);
            Error::invalid(format!("{}: {why}; name the folder that `freewheel authority` made", path.display()))
        };
        let token = fs::read_to_string(folder.join("token")).map_err(|why| unreadable("token", &why))?;
        let authority = CertificateDer::from_pem_file(folder.join("authority.pem"));
        let authority = authority.map_err(|why| unreadable("authority.pem", &why))?;
        let routes = Routes::new(gateways, Hash::of(&authority));
        let mut roots = RootCertStore::empty();
        roots.add(authority).map_err(|why| unreadable("authority.pem", &why))?;
        let tls = ClientConfig::builder_with_provider(Arc::new(freewheel_node::tls_provider()))
            .with_safe_default_protocol_versions()
            .expect("ring has the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { tls: Arc::new(tls), routes, token: token.trim().into(), is_a_workers: false })
    }

    /// The address at which a program that knows nothing of gateways can call this API from here, if there is one.
    pub fn direct_url(&self, api: &str) -> Option<String> {
        match api.trim_start_matches("https://").parse() {
            Ok(address) => Some(format!("https://{}", self.routes.direct(address)?)),
            Err(_) => Some(api.into()),
        }
    }

    pub fn token(&self) -> &str {
        &self.token
    }
}

impl From<&Credentials> for Access {
    fn from(credentials: &Credentials) -> Self {
        Self {
            tls: credentials.client(),
            routes: credentials.routes().clone(),
            token: credentials.token().into(),
            is_a_workers: true,
        }
    }
}
