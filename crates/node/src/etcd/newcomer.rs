//! How a member with an empty folder comes by an etcd: it joins the one that is running, or founds one with other newcomers.
//!
//! It never just starts. It may have voted before it lost its disk, and the members that are silent may have old folders.
//! Each etcd is founded with a random *token*, from which etcd derives its ids. So no member of an earlier one gets in.
//!
//! Newcomers greet each other at their ports for peers. The first by name among a majority draws the token, and each passes
//! it on. Each holds only one token, and starts with it only once a majority hold it. Any other joins their etcd later.

use std::{
    collections::BTreeSet,
    fs, io,
    net::SocketAddr,
    os::unix::fs::DirBuilderExt,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{Entrance, Member, messages::MemberList, replace_member, roll_call};
use crate::{Credentials, Error, Result, credentials::random, error::Context, gateways::inside, transport};

const PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_GREETING: u64 = 4096;
/// The pause between rounds grows by this much, for so many rounds. It then says what it is waiting for.
const PAUSE: Duration = Duration::from_millis(50);
const QUIET_ROUNDS: u32 = 12;

/// Waits until the newcomer can start. Returns how, and the members that its etcd has. `tell` hears why it waits.
pub async fn admit_newcomer(
    credentials: &Credentials,
    members: &[Member],
    newcomer: &Member,
    folder: &Path,
    tell: impl Fn(&str),
) -> Result<(Entrance, Vec<Member>)> {
    // Others count on one that has greeted them, so it must be able to start.
    try_out(folder).trying_to(format_args!("write to {}", folder.display()))?;
    let address = inside(newcomer.client);
    drop(TcpListener::bind(address).await.trying_to(format_args!("listen on {address}"))?);
    let address = inside(newcomer.peer);
    let listener = TcpListener::bind(address).await.trying_to(format_args!("listen on {address}"))?;
    let state = State {
        own: Greeting { name: newcomer.name.clone(), token: None, holders: BTreeSet::new() },
        is_outranked: false,
    };
    let meeting = Meeting { credentials: credentials.clone(), state: Arc::new(Mutex::new(state)) };
    tokio::select! {
        never = meeting.listen(&listener) => match never {},
        admitted = meeting.attend(members, newcomer, tell) => admitted,
    }
}

fn try_out(folder: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let probe = folder.join(".touch");
    let written = fs::write(&probe, [0]);
    written.and(fs::remove_file(probe))
}

#[derive(Serialize, Deserialize)]
struct Greeting {
    name: String,
    token: Option<Hash>,
    /// The members that are known to hold that token.
    holders: BTreeSet<String>,
}

struct State {
    own: Greeting,
    /// Whether one whose name comes before its own has been heard in this round.
    is_outranked: bool,
}

#[derive(Clone)]
struct Meeting {
    credentials: Credentials,
    state: Arc<Mutex<State>>,
}

impl Meeting {
    async fn attend(&self, members: &[Member], own: &Member, tell: impl Fn(&str)) -> Result<(Entrance, Vec<Member>)> {
        let others = Vec::from_iter(members.iter().filter(|&member| member != own));
        let clients = Vec::from_iter(others.iter().map(|member| member.client));
        let (mut rounds, mut told) = (0, String::new());
        loop {
            let answers = roll_call::call(&self.credentials, &clients).await;
            if answers.is_empty() {
                self.state.lock().unwrap().is_outranked = false;
                let is_a_majority = 1 + self.greet(&others).await > members.len() / 2;
                let mut state = self.state.lock().unwrap();
                if is_a_majority && !state.is_outranked && state.own.token.is_none() {
                    (state.own.token, state.own.holders) = (Some(random()), [own.name.clone()].into());
                }
            }
            if let Some(token) = self.token_of_most(members) {
                self.greet(&others).await;
                return Ok((Entrance::Founding(token), members.to_vec()));
            }

            roll_call::check_are_one(&answers)?;
            if let Some((other, _)) = answers.iter().find(|(_, list)| !list.has(own)) {
                return Err(no_member(*other, own));
            }
            let is_silent = |list: &MemberList, it: &Member| list.has(it) && !answers.contains_key(&it.client);
            let why = match answers.values().next() {
                None => {
                    "waiting for etcd's other members: a new etcd begins once most of them have started empty".into()
                }
                Some(list) if !answers.values().any(|list| list.has_started(own)) => {
                    return Ok((Entrance::Joining, list.described_by(members)));
                }
                // etcd would remove this member, and then refuse to add it.
                Some(list) => match others.iter().find(|it| is_silent(list, it)) {
                    Some(silent) => waiting_for(silent),
                    None => {
                        return Ok((Entrance::Joining, replace_member(&self.credentials, members, own, &[]).await?));
                    }
                },
            };
            rounds = QUIET_ROUNDS.min(rounds + 1);
            if rounds == QUIET_ROUNDS && told != why {
                told = why;
                tell(&told);
            }
            sleep(PAUSE * rounds).await;
        }
    }

    fn token_of_most(&self, members: &[Member]) -> Option<Hash> {
        let state = self.state.lock().unwrap();
        state.own.token.filter(|_| state.own.holders.len() > members.len() / 2)
    }

    /// Returns how many have answered.
    async fn greet(&self, others: &[&Member]) -> usize {
        let call = |other: &&Member| {
            // The client's address is the one that leads through gateways.
            let (meeting, address) = (self.clone(), (other.client.ip(), other.peer.port()).into());
            timeout(PATIENCE, async move {
                let mut stream =
                    transport::dial(&meeting.credentials.dialer(), address, Credentials::server_name()).await?;
                meeting.speak(&mut stream).await?;
                meeting.hear(&mut stream).await
            })
        };
        let calls = JoinSet::from_iter(others.iter().map(call)).join_all().await;
        calls.into_iter().flatten().flatten().count()
    }

    async fn listen(&self, listener: &TcpListener) -> std::convert::Infallible {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(PAUSE).await;
                continue;
            };
            let (meeting, tls) = (self.clone(), TlsAcceptor::from(self.credentials.peer_server()));
            tokio::spawn(timeout(PATIENCE, async move {
                let mut stream = tls.accept(stream).await?;
                // In this order, so that it draws no token after telling one that outranks it that it has none.
                meeting.hear(&mut stream).await?;
                meeting.speak(&mut stream).await
            }));
        }
    }

    async fn speak(&self, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        let own = serde_json::to_string(&self.state.lock().unwrap().own)? + "\n";
        stream.write_all(own.as_bytes()).await?;
        stream.flush().await
    }

    async fn hear(&self, stream: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut line = String::new();
        BufReader::new(stream.take(LONGEST_GREETING)).read_line(&mut line).await?;
        let (other, mut state) = (serde_json::from_str::<Greeting>(&line)?, self.state.lock().unwrap());
        state.is_outranked |= other.name < state.own.name;
        let own = &mut state.own;
        if other.token.is_some_and(|token| *own.token.get_or_insert(token) == token) {
            own.holders.extend(other.holders.into_iter().chain([own.name.clone()]));
        }
        Ok(())
    }
}

fn waiting_for(Member { name, .. }: &Member) -> String {
    format!(
        "this member has lost its folder, and joins etcd anew once {name} answers. If that one is lost too, but most are \
         running, start this one with --replace. If most are lost, stop every member, move their folders away, start them \
         empty, and run `freewheel restore`"
    )
}

fn no_member(other: SocketAddr, Member { name, peer, .. }: &Member) -> Error {
    Error::Invalid(format!(
        "the etcd at {other} is running, and has no member at {peer}, so this one could found a second cluster beside it; \
         take the `etcd` line of site {name} out of the cluster file. Its workers will use the members that there are. If \
         `freewheel restore` has removed it, or its replacement was interrupted, start it once with --replace instead"
    ))
}
