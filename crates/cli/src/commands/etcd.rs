//! Running a member of etcd as Freewheel needs it: with mutual TLS, and with limits that its records fit.

use std::{
    env, fs,
    net::Ipv4Addr,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process,
};

use freewheel_node::{
    Credentials,
    etcd::{
        Entrance, Member, SpentAnchors, admit_newcomer, check_returner, check_version, has_run_in, hold_back_a_copy,
        is_a_copy, is_set_aside, make_room, replace_member, skip_san_flag,
    },
    gateways::{Forwarder, inside},
};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    cluster_file::{ClusterFile, check_is_ours},
    display::{self, Output},
    exit::{Context, Exit, Failure, Result},
};

/// Run one site's member of etcd
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel etcd --cluster /etc/freewheel/cluster.toml
  freewheel etcd --cluster /etc/freewheel/cluster.toml --replace     If it says so
  freewheel etcd --cluster /etc/freewheel/cluster.toml --make-room   If it is full

On an empty folder it joins the running etcd, or founds one with other empty members.
The process becomes etcd, which must be installed. In a cluster with gateways it stays beside etcd,
and takes its calls to the other members through them.")]
pub struct Etcd {
    /// The file that describes the sites
    #[arg(long, env = "FREEWHEEL_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// Whose member to run [default: $FREEWHEEL_SITE if there are gateways, or the one with this computer's address]
    #[arg(long)]
    site: Option<String>,
    /// Join as a new member, in place of one whose disk was lost or rolled back. The others must be running
    #[arg(long)]
    replace: bool,
    /// Start nothing, but bring back an etcd that is full. Every member must be running
    #[arg(long, conflicts_with_all = ["replace", "site"])]
    make_room: bool,
}

impl Etcd {
    pub async fn run(self, output: Output) -> Result {
        let file = ClusterFile::read(&self.cluster)?;
        let variable = env::var("FREEWHEEL_SITE").ok().filter(|site| !site.is_empty());
        let gateways = file.gateways(self.site.as_deref().or(variable.as_deref()))?;
        if self.make_room {
            let members = Vec::from_iter(file.members()?.iter().map(|member| member.client));
            let was_full = make_room(&Credentials::load(&file.credentials)?.through(&gateways), &members).await?;
            let news = if was_full { "etcd takes writes again." } else { "etcd is not full, so nothing was done." };
            output.result(&json!({ "was_full": was_full }), || display::done(news));
            return Ok(Exit::Done);
        }
        let (member, folder) = file.member(self.site.or(gateways.home).as_deref())?;
        let gateways = file.gateways(Some(&member.name))?;
        let (program, credentials) = (find_etcd()?, Credentials::load(&file.credentials)?.through(&gateways));
        let spent = SpentAnchors::new(&credentials, &member, &folder);
        if has_run_in(&folder)
            && let Err(error) = spent.expose_an_old_folder()
        {
            return Err(Failure::failed(format!("cannot write to {}: {error}", folder.display())));
        }
        if !self.replace && has_run_in(&folder) && is_a_copy(&folder) {
            let (members, all) = (file.known_members()?.0, file.etcd_hosts().count());
            hold_back_a_copy(&credentials, &members, all, &member, &folder, |why| display::warn(why)).await?;
        }
        let is_new = !has_run_in(&folder);
        // One that has run before has its peers in its folder.
        let members = if is_new { file.members()? } else { file.known_members()?.0 };
        if is_new {
            check_is_ours(member.client, &gateways, &credentials).await?;
        }
        let (entrance, members) = if self.replace {
            // The folder may be a new disk of its own.
            let is_harmless = |entry: &fs::DirEntry| is_set_aside(entry) || entry.file_name() == "lost+found";
            if fs::read_dir(&folder).is_ok_and(|mut entries| !entries.all(|it| it.as_ref().is_ok_and(is_harmless))) {
                let folder = folder.display();
                return Err(Failure::bad_input(format!(
                    "{folder} is not empty; stop that member and move it away first"
                )));
            }
            (Entrance::Joining, replace_member(&credentials, &members, &member, &[]).await?)
        } else if is_new {
            admit_newcomer(&credentials, &members, &member, &folder, |why| display::warn(why)).await?
        } else {
            check_returner(&credentials, &members, &member, &folder).await?;
            (Entrance::Joining, members)
        };
        if let Err(error) = spent.begin_a_run() {
            display::warn(format!("cannot write to {}: {error}", folder.display()));
        }
        let arguments = member.arguments(&members, &folder, &credentials, entrance);
        let mut etcd = process::Command::new(&program);
        // A proxy for the object store is no way to its peers, nor to its own port.
        etcd.args(arguments).env("NO_PROXY", "*");
        if !gateways.is_empty() {
            return escort(etcd, &member, &members, &credentials).await;
        }
        Err(etcd.exec()).trying_to(format_args!("run {}", program.display()))
    }
}

/// Runs etcd as a child, with this process as its proxy. It knows of one proxy for all of its peers, and of no spare.
async fn escort(mut etcd: process::Command, member: &Member, members: &[Member], credentials: &Credentials) -> Result {
    let peers = members.iter().map(|it| (it.peer, (it.client.ip(), it.peer.port()).into())).collect();
    let proxy = Forwarder::bind((Ipv4Addr::LOCALHOST, 0).into(), credentials.routes().clone(), peers);
    let proxy = proxy.trying_to("listen for etcd's calls")?;
    etcd.env("HTTPS_PROXY", proxy.proxy_url()).env("NO_PROXY", inside(member.client).ip().to_string());
    // A peer still needs its certificate, but calls from the address of a gateway or a firewall, which that does not name.
    etcd.arg(skip_san_flag(&version_of(Path::new(etcd.get_program()))?.unwrap_or_default()));
    // SAFETY: between the fork and the exec it makes one system call, and touches no memory.
    unsafe { etcd.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    let mut terminate = signal(SignalKind::terminate()).trying_to("listen for SIGTERM")?;
    let mut changes = signal(SignalKind::child()).trying_to("listen for SIGCHLD")?;
    let mut child = etcd.spawn().trying_to(format_args!("run {}", etcd.get_program().display()))?;
    freewheel_node::wake_promptly();
    tokio::spawn(proxy.serve());
    let mut is_stopping = false;
    loop {
        match child.try_wait().trying_to("wait for etcd")? {
            Some(status) if status.success() || is_stopping => return Ok(Exit::Done),
            Some(status) => return Err(Failure::failed(format!("etcd has ended, with {status}"))),
            None => tokio::select! {
                _ = changes.recv() => {}
                _ = terminate.recv() => is_stopping = kill_process(Pid::from_child(&child), Signal::TERM).is_ok(),
            },
        }
    }
}

/// Looks for etcd on the path, and then where `make tools` puts it.
pub fn find_etcd() -> Result<PathBuf> {
    check_quota()?;
    let checkout = env::current_exe().ok().and_then(|program| tools_of_checkout(&program));
    let path = env::var_os("PATH").unwrap_or_default();
    let found = env::split_paths(&path).chain(checkout).map(|folder| folder.join("etcd")).find(|etcd| etcd.is_file());
    let etcd =
        found.ok_or(Failure::failed("etcd is not on the path; install Debian's etcd-server, or run `make tools`"))?;
    version_of(&etcd)?.as_deref().map_or(Ok(()), check_version)?;
    Ok(etcd)
}

fn version_of(etcd: &Path) -> Result<Option<String>> {
    let said =
        process::Command::new(etcd).arg("--version").output().trying_to(format_args!("run {}", etcd.display()))?;
    Ok(String::from_utf8_lossy(&said.stdout).lines().find_map(|it| Some(it.strip_prefix("etcd Version: ")?.into())))
}

/// One write may have megabytes, so a smaller quota can fill before new work is refused, and nothing can then be deleted.
fn check_quota() -> Result<()> {
    const LEAST_BYTES: u64 = 16 << 20;
    match env::var("ETCD_QUOTA_BACKEND_BYTES").ok().and_then(|text| text.parse().ok()) {
        Some(bytes @ 1..LEAST_BYTES) => Err(Failure::bad_input(format!(
            "ETCD_QUOTA_BACKEND_BYTES is {bytes}, which a few requests could fill; make it {LEAST_BYTES} or more, or unset it"
        ))),
        _ => Ok(()),
    }
}

/// Only if the program lies in a checkout's `target`, and the tools are its owner's. Three folders above an installed
/// program may be one where anybody can plant an `etcd`.
fn tools_of_checkout(program: &Path) -> Option<PathBuf> {
    let (root, owner) = (program.ancestors().nth(3)?, program.metadata().ok()?.uid());
    let is_owners = |name| root.join(name).symlink_metadata().is_ok_and(|found| found.uid() == owner);
    let names = ["Cargo.toml", ".tools", ".tools/usr", ".tools/usr/bin", ".tools/usr/bin/etcd"];
    names.into_iter().all(is_owners).then(|| root.join(".tools/usr/bin"))
}
