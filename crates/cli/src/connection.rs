//! Finding the cluster: by flags, by its file, or as `cluster up` left it.

use std::{env, fs, path::PathBuf, time::Duration};

use freewheel_api::{Access, Client};
use serde::{Deserialize, Serialize};

use crate::{
    cluster_file::ClusterFile,
    exit::{Context, Failure, Result},
};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// The file that describes the sites [default: the cluster that `cluster up` started]
    #[arg(long, env = "FREEWHEEL_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The site in that file whose workers to ask first
    #[arg(long, env = "FREEWHEEL_SITE", value_name = "SITE")]
    near: Option<String>,
    /// Workers to ask, the nearest first
    #[arg(long, env = "FREEWHEEL_API", value_name = "URL,..", value_delimiter = ',')]
    api: Vec<String>,
    /// A folder with the cluster's authority.pem and token
    #[arg(long, env = "FREEWHEEL_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// How long to go on trying when nothing gets through
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    patience: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Address {
    pub api: Vec<String>,
    pub credentials: PathBuf,
}

impl Connection {
    pub fn client(&self) -> Result<Client> {
        Ok(self.address()?.client()?.with_patience(self.patience))
    }

    pub fn address(&self) -> Result<Address> {
        let file = self.cluster.as_deref().map(ClusterFile::read).transpose()?;
        let described =
            file.map(|file| Address { api: file.apis(self.near.as_deref()), credentials: file.credentials });
        match (self.api.clone(), self.credentials.clone(), described.or_else(Address::remembered)) {
            (api, Some(credentials), _) if !api.is_empty() => Ok(Address { api, credentials }),
            (api, credentials, Some(known)) => Ok(Address {
                api: if api.is_empty() { known.api } else { api },
                credentials: credentials.unwrap_or(known.credentials),
            }),
            _ => Err(Failure::bad_input(
                "no cluster is known; give --cluster, or --api and --credentials, or start one with `freewheel cluster up`",
            )),
        }
    }
}

impl Address {
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(self.api.clone(), &Access::load(&self.credentials)?))
    }

    pub fn remembered() -> Option<Self> {
        serde_json::from_slice(&fs::read(Self::file()).ok()?).ok().filter(|address: &Self| !address.api.is_empty())
    }

    pub fn remember(&self) -> Result<()> {
        let json = serde_json::to_vec_pretty(self).trying_to("write the cluster's address")?;
        let written = fs::create_dir_all(home()).and_then(|()| fs::write(Self::file(), json));
        written.trying_to(format_args!("write {}", Self::file().display()))
    }

    pub fn forget() -> Result<()> {
        fs::remove_file(Self::file()).trying_to(format_args!("remove {}", Self::file().display()))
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
