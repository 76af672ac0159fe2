//! Hearing of the members of any series in order, as they end.

use std::collections::VecDeque;

use tokio::task::JoinSet;

use super::{Call, Client, collecting::Bookmark};
use crate::{
    Error, ErrorKind, Result,
    json::{BatchMember, Collected, Discard, Extract, Members, MembersWanted, SimulationState},
};

const MOST_DISCARDS_AT_ONCE: usize = 8;

pub(super) struct Follower<'a> {
    client: &'a Client,
    series: u64,
    /// As of the latest news.
    pub attempt: u32,
    pub state: SimulationState,
    pub obstacle: Option<Error>,
    /// The place of the next member.
    pub index: u32,
    pub ready: VecDeque<Option<BatchMember>>,
    pub bookmark: Bookmark,
    discards: JoinSet<Result<()>>,
    /// An embedded worker has no server to do its chores.
    _chores: JoinSet<()>,
}

impl Client {
    pub(super) fn follower(&self, series: u64, attempt: u32, bookmark: Bookmark) -> Follower<'_> {
        let _chores = JoinSet::from_iter(self.shared.chores.as_ref().map(|chores| chores(self.clone())));
        let (state, (ready, discards)) = (SimulationState::Running, Default::default());
        Follower { client: self, series, attempt, state, obstacle: None, index: 0, ready, bookmark, discards, _chores }
    }
}

impl Follower<'_> {
    /// Waits for the next member. It has no job if the series ended before its turn.
    pub async fn next(&mut self) -> Result<Option<BatchMember>> {
        while self.ready.is_empty() && (self.listen().await? || self.state == SimulationState::Running) {}
        self.index += 1;
        Ok(self.ready.pop_front().flatten())
    }

    /// Returns whether there were any members.
    async fn listen(&mut self) -> Result<bool> {
        let wanted = MembersWanted { attempt: self.attempt, from: self.index };
        let news: Members =
            self.client.ask(Call::get(format!("/v1/series/{}/members", self.series)).query(wanted)).await?;
        (self.attempt, self.state, self.obstacle, self.ready) =
            (news.attempt, news.state, news.obstacle, news.members.into());
        Ok(!self.ready.is_empty())
    }

    /// It is done while later members are read.
    pub async fn discard(&mut self, index: u32, job: u64, extract: Option<Extract>) -> Result<()> {
        self.await_discards(MOST_DISCARDS_AT_ONCE - 1).await?;
        // Nobody can come back to an embedded worker.
        let (client, extract) = (self.client.clone(), extract.filter(|_| !self.client.is_embedded()));
        let discard = Discard { job, extract, reader: self.bookmark.reader_past(index) };
        let call = Call::post(format!("/v1/series/{}/members/{index}/discard", self.series), &discard);
        self.discards.spawn(async move { client.ask(call).await });
        Ok(())
    }

    pub async fn await_discards(&mut self, most_left: usize) -> Result<()> {
        while self.discards.len() > most_left {
            self.discards.join_next().await.expect("there is one").map_err(Error::unavailable)??;
        }
        Ok(())
    }

    /// A series ends a moment after its last member. Until then it cannot be deleted or run again, nor can its start be deleted.
    pub async fn await_end(&mut self) -> Result<()> {
        self.await_discards(0).await?;
        let attempt = self.attempt;
        self.index = u32::MAX;
        while (self.attempt, self.state) == (attempt, SimulationState::Running) {
            match self.listen().await {
                // A batch goes with the last of its jobs.
                Err(Error { kind: ErrorKind::NotFound, .. }) => break,
                heard => heard?,
            };
        }
        self.attempt = attempt;
        Ok(())
    }

    pub async fn say_collected(self, discards: bool) -> Result<()> {
        let collected = Collected { attempt: self.attempt, discards };
        self.client.ask(Call::post(format!("/v1/series/{}/collected", self.series), &collected)).await
    }
}
