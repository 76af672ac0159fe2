//! Finding the cluster: by flags, by its file, or as `cluster up` left it.

use std::{
    env, fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use freewheel_api::{Access, Client};
use freewheel_model::{Draft, create_folder};
use freewheel_node::gateways::GatewayMap;
use serde::{Deserialize, Serialize};

use crate::{
    cluster_file::ClusterFile,
    exit::{Context, Failure, Result},
    local_cluster::is_anothers,
};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// The file that describes the sites [env: FREEWHEEL_CLUSTER] [default: the cluster that `cluster up` started]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The site in that file whose workers to ask first. If it has gateways, this computer must be inside it
    #[arg(long, env = "FREEWHEEL_SITE", value_name = "SITE")]
    near: Option<String>,
    /// Workers to ask, the nearest first [env: FREEWHEEL_API]
    #[arg(long, value_name = "URL,..", value_delimiter = ',')]
    api: Vec<String>,
    /// A folder with the cluster's authority.pem and token [env: FREEWHEEL_CREDENTIALS]
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// As `freewheel address` printed them, for the Python package
    #[arg(long, hide = true, requires = "api", value_parser = |text: &str| serde_json::from_str::<GatewayMap>(text))]
    gateways: Option<GatewayMap>,
    /// How long to go on trying when nothing gets through
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    patience: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Address {
    pub api: Vec<String>,
    pub credentials: PathBuf,
    #[serde(default, skip_serializing_if = "GatewayMap::is_empty")]
    pub gateways: GatewayMap,
}

impl Connection {
    pub fn client(&self) -> Result<Client> {
        Ok(self.address()?.client()?.with_patience(self.patience).awaiting_moves(|why| crate::display::warn(why)))
    }

    /// Any flag outranks every variable, and those outrank what `cluster up` left. Each fills in only what is still open.
    pub fn address(&self) -> Result<Address> {
        let flags =
            Naming { cluster: self.cluster.clone(), api: self.api.clone(), credentials: self.credentials.clone() };
        let (mut api, mut credentials, mut gateways) = (None, None, self.gateways.clone());
        for naming in [flags, Naming::from_variables(), Naming::remembered()] {
            let named = naming.resolve(self.near.as_deref())?;
            (api, credentials, gateways) =
                (api.or(named.api), credentials.or(named.credentials), gateways.or(named.gateways));
            if let (Some(api), Some(credentials)) = (api.clone(), credentials.clone()) {
                return Ok(Address { api, credentials, gateways: gateways.unwrap_or_default() });
            }
        }
        Address::check_is_ours()?;
        Err(Failure::bad_input(
            "no cluster is known; give --cluster, or --api and --credentials, or start one with `freewheel cluster up`",
        ))
    }
}

/// What the sources of one rank say of the cluster.
#[derive(Default)]
struct Naming {
    cluster: Option<PathBuf>,
    api: Vec<String>,
    credentials: Option<PathBuf>,
}

/// The parts of an [`Address`] that they give.
struct Named {
    api: Option<Vec<String>>,
    credentials: Option<PathBuf>,
    gateways: Option<GatewayMap>,
}

impl Naming {
    fn from_variables() -> Self {
        let variable = |name| env::var_os(name).filter(|value| !value.is_empty());
        let api = variable("FREEWHEEL_API").map(|list| list.to_string_lossy().split(',').map(String::from).collect());
        Self {
            cluster: variable("FREEWHEEL_CLUSTER").map(PathBuf::from),
            api: api.unwrap_or_default(),
            credentials: variable("FREEWHEEL_CREDENTIALS").map(PathBuf::from),
        }
    }

    fn remembered() -> Self {
        let named = |Address { api, credentials, .. }| Self { cluster: None, api, credentials: Some(credentials) };
        Address::remembered().map(named).unwrap_or_default()
    }

    /// Beside a file, the others may choose among its workers, or name a copy of its credentials.
    fn resolve(self, near: Option<&str>) -> Result<Named> {
        let api = Some(self.api).filter(|api| !api.is_empty());
        let Some(path) = self.cluster else { return Ok(Named { api, credentials: self.credentials, gateways: None }) };
        let file = ClusterFile::read(&path)?;
        let (listed, gateways) = (file.apis(near)?, Some(file.gateways(near)?));
        if let (Some(api), Some(credentials)) = (&api, &self.credentials) {
            let authority = |folder: &Path| fs::read(folder.join("authority.pem")).ok();
            let is_listed = api.iter().all(|url| listed.iter().any(|it| it == url.trim_end_matches('/')));
            if !is_listed && authority(credentials).is_some_and(|own| Some(own) != authority(&file.credentials)) {
                return Err(Failure::bad_input(format!(
                    "two clusters are named, one by {} and another by {} with {}; give only the file, or only those two",
                    path.display(),
                    api.join(","),
                    credentials.display()
                )));
            }
        }
        Ok(Named { api: api.or(Some(listed)), credentials: self.credentials.or(Some(file.credentials)), gateways })
    }
}

impl Address {
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(self.api.clone(), &self.access()?))
    }

    pub fn access(&self) -> Result<Access> {
        Ok(Access::through(&self.credentials, &self.gateways)?)
    }

    pub fn remembered() -> Option<Self> {
        Self::read().filter(|address| !address.api.is_empty())
    }

    /// What is left once it has been [forgotten](Self::forget).
    pub fn forgotten() -> Option<Self> {
        Self::read().filter(|address| address.api.is_empty())
    }

    fn read() -> Option<Self> {
        if !Self::is_of_the_homes_owner() {
            Self::check_is_ours().ok()?;
        }
        serde_json::from_slice(&fs::read(Self::file()).ok()?).ok()
    }

    /// Whoever made the file chooses where models are sent and whose answers are believed, or by a link what is written over.
    pub fn check_is_ours() -> Result<()> {
        let advice =
            "set FREEWHEEL_HOME to a folder that is yours alone, or name the cluster with --api and --credentials";
        match is_anothers(&Self::file()) {
            true => Err(Failure::bad_input(format!("{} belongs to another user; {advice}", Self::file().display()))),
            false => Ok(()),
        }
    }

    /// As under `sudo -E`, or in a container that has mounted a user's home. Whoever runs in a home trusts its owner already.
    fn is_of_the_homes_owner() -> bool {
        let owner = |found: io::Result<fs::Metadata>| found.ok().map(|found| found.uid());
        let of_home = env::home_dir().and_then(|home| owner(home.metadata()));
        [Self::file().symlink_metadata(), Self::file().metadata()].into_iter().all(|it| owner(it) == of_home)
    }

    pub fn remember(&self) -> Result<()> {
        Self::check_is_ours()?;
        let json = serde_json::to_vec_pretty(self).trying_to("write the cluster's address")?;
        create_folder(&home(), 0o777).trying_to(format_args!("create {}", home().display()))?;
        Draft::write(&Self::file(), &json).trying_to("write the cluster's address")
    }

    /// No client goes there any more, but the operator's commands still find the folder.
    pub fn forget(self) -> Result<()> {
        // A cluster must be able to stop on a full disk.
        Self { api: Vec::new(), ..self }
            .remember()
            .or_else(|_| fs::remove_file(Self::file()).trying_to(format_args!("remove {}", Self::file().display())))
    }

    fn file() -> PathBuf {
        home().join("connection.json")
    }
}

pub fn home() -> PathBuf {
    env::var_os("FREEWHEEL_HOME").map_or_else(|| env::home_dir().unwrap_or_default().join(".freewheel"), PathBuf::from)
}

pub fn seconds(text: &str) -> std::result::Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..1e9).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds, such as 30")
}
