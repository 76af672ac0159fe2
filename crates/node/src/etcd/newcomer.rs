//! How a member with an empty folder comes by an etcd: it joins the one that is running, or founds one with other newcomers.
//!
//! It never just starts. It may have voted before it lost its disk, and the members that are silent may have old folders.
//! Each etcd is founded with a random *token*, from which etcd derives its ids. So no member of an earlier one gets in.
//!
//! Newcomers greet each other at their ports for peers. The first by name among a majority draws the token, and each passes
//! it on. Each holds only one token, and starts with it only once a majority hold it. Any other joins their etcd later.
//! It has the token in its folder before it tells of it, since the other may start with it at once.
//!
//! Members whose folders are [copies](super::copied) meet in the same way, to learn whether they are most of etcd.

use std::{
    collections::BTreeSet,
    fs, io,
    net::SocketAddr,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use freewheel_model::Hash;
use freewheel_protocol::Transaction;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{Entrance, Member, Records, copied, member::STATE, messages::MemberList, replace_member, roll_call};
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
    let (listener, meeting) = Meeting::open(credentials, newcomer, Some(folder)).await?;
    let was_a_member = fs::read_dir(folder).into_iter().flatten().flatten().any(|it| copied::is_set_aside(&it));
    tokio::select! {
        never = meeting.listen(&listener) => match never {},
        admitted = meeting.attend(members, newcomer, was_a_member, tell) => admitted,
    }
}

/// For a member whose folder is a copy, which must not vote. Once the others work without it, the copy is set aside, and
/// the member is a newcomer. If instead most members have copies, etcd as a whole was put back, and they start on those.
/// Of `all` the members, only these have an address just now.
pub async fn hold_back_a_copy(
    credentials: &Credentials,
    members: &[Member],
    all: usize,
    own: &Member,
    folder: &Path,
    tell: impl Fn(&str),
) -> Result<()> {
    // Nothing is then committed, and nobody elected, without every member.
    if all < 3 {
        return Ok(());
    }
    let others = Vec::from_iter(members.iter().filter(|&member| member != own));
    let etcd = Records::new(credentials, &Vec::from_iter(others.iter().map(|member| member.client)), "");
    let read = Transaction { reads: vec![super::identity::KEY.into()], ..Transaction::default() };
    let (listener, meeting) = Meeting::open(credentials, own, None).await?;
    let the_others_work = async {
        while etcd.attempt(&read).await.is_err() {
            sleep(PAUSE * QUIET_ROUNDS).await;
        }
    };
    let most_have_copies = async {
        for round in 1_u32.. {
            meeting.go_round(all, &others).await;
            if meeting.token_of_most(all).is_some() {
                meeting.greet(&others).await;
                break;
            } else if round == QUIET_ROUNDS {
                tell(&format!(
                    "{} is a copy, and may lack what this member has voted for, so it joins once the others are a majority \
                     without it. If they are lost, stop every member, move their folders away, start them empty, and run \
                     `freewheel restore`. Only if this member has not run since the copy was made, as after a move to \
                     another disk, remove {} and start it again",
                    folder.display(),
                    copied::stamp_in(folder).display()
                ));
            }
            sleep(PAUSE * round.min(QUIET_ROUNDS)).await;
        }
    };
    tokio::select! {
        never = meeting.listen(&listener) => match never {},
        () = most_have_copies => return Ok(()),
        () = the_others_work => {}
    }
    // etcd adds no member while another is down, so two that were set aside would wait for each other. It follows their leader.
    let clients = Vec::from_iter(others.iter().map(|member| member.client));
    if all > 3 && roll_call::call(credentials, &clients).await.len() < all - 1 {
        return Ok(());
    }
    // It may be the others that have lost their folders, and this the last copy.
    super::check_returner(credentials, members, own, folder).await?;
    if copied::lacks_room_for_another(folder) {
        tell(
            "this member's folder is a copy, and its disk has no room for a second, so it follows the others as it is",
        );
        return Ok(());
    }
    let aside = copied::set_aside(folder).trying_to(format_args!("write to {}", folder.display()))?;
    tell(&format!("this member's folder was a copy, so it joins etcd anew. The copy is kept as {}", aside.display()));
    Ok(())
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
    #[serde(default)]
    has_a_copy: bool,
}

struct State {
    own: Greeting,
    /// Whether one whose name comes before its own has been heard in this round.
    is_outranked: bool,
    /// Where the token has yet to be written.
    token_file: Option<PathBuf>,
    /// Whether the token is from an earlier start, which ended before etcd had begun.
    is_resuming: bool,
}

impl State {
    /// What it may tell another.
    fn greeting(&mut self) -> io::Result<String> {
        if let (Some(token), Some(path)) = (self.own.token, &self.token_file) {
            let folder = path.parent().expect("it is in a folder");
            freewheel_model::create_folder(folder, 0o700)?;
            fs::write(path, token.to_string())?;
            path.ancestors().take(2).try_for_each(|it| fs::File::open(it)?.sync_all())?;
            self.token_file = None;
        }
        Ok(serde_json::to_string(&self.own)? + "\n")
    }
}

#[derive(Clone)]
struct Meeting {
    credentials: Credentials,
    state: Arc<Mutex<State>>,
}

impl Meeting {
    /// Of newcomers, or without an `empty_folder` of members that have copies.
    async fn open(credentials: &Credentials, own: &Member, empty_folder: Option<&Path>) -> Result<(TcpListener, Self)> {
        let address = inside(own.client);
        drop(TcpListener::bind(address).await.trying_to(format_args!("listen on {address}"))?);
        let address = inside(own.peer);
        let listener = TcpListener::bind(address).await.trying_to(format_args!("listen on {address}"))?;
        let token_file = empty_folder.map(|folder| folder.join(STATE).join("token"));
        // Once etcd has begun, this member may have voted under that token.
        let unused = token_file.as_ref().filter(|path| !path.with_file_name("snap").exists());
        let token = unused.and_then(|path| fs::read_to_string(path).ok()?.parse().ok());
        let holders = BTreeSet::from_iter(token.map(|_| own.name.clone()));
        let own = Greeting { name: own.name.clone(), token, holders, has_a_copy: empty_folder.is_none() };
        let state = State { own, is_outranked: false, token_file, is_resuming: token.is_some() };
        Ok((listener, Self { credentials: credentials.clone(), state: Arc::new(Mutex::new(state)) }))
    }

    /// Greets the others, and draws a token if that falls to this member.
    async fn go_round(&self, members: usize, others: &[&Member]) {
        self.state.lock().unwrap().is_outranked = false;
        let is_a_majority = 1 + self.greet(others).await > members / 2;
        let State { own, is_outranked, .. } = &mut *self.state.lock().unwrap();
        if is_a_majority && !*is_outranked && own.token.is_none() {
            (own.token, own.holders) = (Some(random()), [own.name.clone()].into());
        }
    }

    /// One that `was_a_member` may have been stopped between removing itself and adding itself anew.
    async fn attend(
        &self,
        members: &[Member],
        own: &Member,
        was_a_member: bool,
        tell: impl Fn(&str),
    ) -> Result<(Entrance, Vec<Member>)> {
        let others = Vec::from_iter(members.iter().filter(|&member| member != own));
        let clients = Vec::from_iter(others.iter().map(|member| member.client));
        let (mut rounds, mut told) = (0, String::new());
        loop {
            let answers = roll_call::call(&self.credentials, &clients).await;
            if answers.is_empty() {
                self.go_round(members.len(), &others).await;
            }
            if let Some(token) = self.token_of_most(members.len()) {
                self.greet(&others).await;
                return Ok((Entrance::Founding(token), members.to_vec()));
            }

            roll_call::check_are_one(&answers)?;
            let without_it = answers.iter().find(|(_, list)| !list.has(own));
            if let Some((other, _)) = without_it.filter(|_| !was_a_member) {
                return Err(no_member(*other, own));
            }
            let is_silent = |list: &MemberList, it: &Member| list.has(it) && !answers.contains_key(&it.client);
            let why = match answers.values().next() {
                None => {
                    "waiting for etcd's other members: a new etcd begins once most of them have started empty".into()
                }
                Some(list) if without_it.is_none() && !answers.values().any(|list| list.has_started(own)) => {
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

    fn token_of_most(&self, members: usize) -> Option<Hash> {
        let state = self.state.lock().unwrap();
        state.own.token.filter(|_| state.own.holders.len() > members / 2)
    }

    /// Returns how many have answered.
    async fn greet(&self, others: &[&Member]) -> usize {
        let call = |other: &&Member| {
            // The client's address is the one that leads through gateways.
            let (meeting, address) = (self.clone(), (other.client.ip(), other.peer.port()).into());
            let name = other.name.clone();
            timeout(PATIENCE, async move {
                let (dialer, is_resuming) = (meeting.credentials.dialer(), meeting.state.lock().unwrap().is_resuming);
                // That one has started on this member's word, and lacks a majority without it.
                if is_resuming && transport::dial(&dialer, address, Credentials::etcd_name()).await.is_ok() {
                    meeting.state.lock().unwrap().own.holders.insert(name);
                    return Ok(());
                }
                let mut stream = transport::dial(&dialer, address, Credentials::server_name()).await?;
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
        let own = self.state.lock().unwrap().greeting()?;
        stream.write_all(own.as_bytes()).await?;
        stream.flush().await
    }

    async fn hear(&self, stream: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut line = String::new();
        BufReader::new(stream.take(LONGEST_GREETING)).read_line(&mut line).await?;
        let (other, mut state) = (serde_json::from_str::<Greeting>(&line)?, self.state.lock().unwrap());
        if other.has_a_copy != state.own.has_a_copy {
            return Err(io::ErrorKind::InvalidData.into());
        }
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
