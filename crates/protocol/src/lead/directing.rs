//! Moving units to their homes when they may go, and writing out each host's duties with the blobs that they need.

use freewheel_iteration::UnitId;

use super::{Lead, cast::Cast, plan::Plan};
use crate::{
    BlobName, DatasetId, WorkerId,
    notice::{Duty, Guessing, Mirror, Orders, TrackOrder, Work},
    post::Post,
};

/// The units that have been given a new host in the middle of their runs, and one worker that any of them left.
#[derive(Default)]
struct Moves {
    count: usize,
    left: Option<WorkerId>,
}

impl Lead {
    pub(super) fn direct(&mut self, orders: &Orders, post: &Post, plan: &mut Plan) {
        let (mut casts, mut moves) = (std::mem::take(&mut self.casts), Moves::default());
        for (track, cast) in &mut casts {
            self.direct_cast(cast, &orders.tracks[track], orders, post, plan, &mut moves);
        }
        self.casts = casts;
        self.relief.givers.clear();
        let Moves { count: moved @ 1.., left } = moves else { return };
        if left.is_some_and(|host| self.lateness.stragglers.contains(&host)) {
            self.lateness.handle_move();
        }
        let sick = left.and_then(|host| self.members.aside.get_key_value(&host));
        let news = match (self.lately_lost.take(), sick) {
            (Some(lost), _) => format!("moved {moved} of site {}'s units after losing worker {lost}", self.site),
            // These go one by one as their rows arrive. Said in the same words each time, they make one event.
            (None, Some((sick, ailment))) => format!("moved the units of worker {sick}, since {ailment}"),
            (None, None) => format!("moved some of site {}'s units to even out the load", self.site),
        };
        self.upset(news);
    }

    /// The one rule for when a worker's units may leave it: when it would cost less than waiting for that worker.
    ///
    /// Between runs a move costs no sweeps. Within one, the worker must be leaving, or be late by the price of a move, or be
    /// [stranded](Self::is_stranded). So a sick disk does not spoil a snapshot that others can store.
    fn may_move_from(&self, host: WorkerId, work: &Work, post: &Post) -> bool {
        let is_free = !work.running || self.begins(work);
        let is_leaving = self.members.usable_host(host).is_none();
        let is_late = self.lateness.stragglers.contains(&host) || self.relief.givers.contains(&host);
        is_free || is_leaving || is_late || self.is_stranded(host, post)
    }

    /// Whether this is the first plan in which a run is running.
    fn begins(&self, work: &Work) -> bool {
        self.planned.as_ref().is_some_and(|planned| !planned.works().any(|it| it.running && it.run.run == work.run.run))
    }

    /// Moves each unit to its home once it may and that has its rows.
    fn direct_cast(
        &self,
        cast: &mut Cast,
        order: &TrackOrder,
        orders: &Orders,
        post: &Post,
        plan: &mut Plan,
        moves: &mut Moves,
    ) {
        let Work { run, running, snapshot, .. } = order.work;
        let joined_underway = order.underway || self.inherited.contains(&run.run);
        let is_in_upheaval =
            cast.is_in_upheaval && self.members.has_guests() && snapshot.is_none_or(|it| !it.is_pressing);
        let places: Vec<(UnitId, _)> = cast.placement.units.iter().map(|(&unit, &place)| (unit, place)).collect();
        for (unit, place) in places {
            // A set-up that is only kept for the next job must not hold up a drain, if there is no room for it elsewhere.
            if let Some(part) = cast.parts.get_mut(&unit).filter(|_| place.is_cramped && !running) {
                part.host.take_if(|host| self.members.usable_host(*host).is_none());
            }
            let home = if place.is_cramped { cast.host_of(unit).or(place.refuge) } else { place.home };
            let Some(home) = home else { continue };
            let blob = |dataset: DatasetId| {
                let block = unit.block().filter(|_| orders.datasets.contains_key(&dataset))?;
                Some(BlobName { dataset, block, hash: *post.library.manifests.get(&dataset)?.get(block.index())? })
            };
            let (rows, rhs) = (blob(run.rows), blob(run.rhs));
            let lacks = |worker, name: &BlobName| !self.has(worker, *name);
            // Rows with no copy left will never get there. Between jobs they must not keep a worker from draining.
            let is_hopeless = |rows: &BlobName| !running && self.census.holders(*rows).next().is_none();
            let home_is_ready = !rows.iter().any(|rows| lacks(home, rows) && !is_hopeless(rows));
            let may_leave =
                |host| rows.iter().any(|rows| lacks(host, rows)) || self.may_move_from(host, &order.work, post);
            // To wait for the rows is then quicker than to begin without the guests.
            let goes_to_guests = is_in_upheaval && (home_is_ready || running && self.begins(&order.work));
            let must_leave = |host| host != home && (goes_to_guests || home_is_ready && may_leave(host));

            let part = cast.parts.get(&unit).copied();
            if part.and_then(|part| part.host).is_none_or(must_leave) {
                let late = part.is_some_and(|part| part.hosted_in == run.run) || joined_underway;
                cast.assign(unit, home, late);
                if late && running {
                    (moves.count, moves.left) = (moves.count + 1, moves.left.or(part.and_then(|part| part.host)));
                }
            }
            let part = cast.parts.get_mut(&unit).expect("it has a host now");
            part.hosted_in = run.run;
            let (host, tenure, late) =
                (part.host.expect("it has a host now"), part.tenure, part.late_in == Some(run.run));

            let guess = match &order.guessing {
                Guessing::Loose { checkpoint } => {
                    let mut guesses = [checkpoint.filter(|_| late), run.guess].into_iter().flatten().filter_map(blob);
                    guesses.find(|&name| self.census.holders(name).next().is_some())
                }
                Guessing::Strict { gaps } => run.guess.and_then(blob).filter(|name| !gaps.contains(&name.block)),
            };
            let guess = guess.or(order.last_resort.and_then(blob));
            // Until it is pinned, the right-hand side is whichever has been made.
            let made = |block| Some(BlobName { dataset: run.rhs, block, hash: self.census.made_hash(run.rhs, block)? });
            let (is_rhs_pinned, rhs) = (rhs.is_some(), rhs.or_else(|| made(unit.block()?)));
            let is_held = |&name: &_| self.census.holders(name).next().is_some();
            let levels = run.guess.and_then(blob).filter(|&name| late && Some(name) != guess).filter(is_held);
            let (centre, past) = (run.centre().map_or(levels, blob), run.past.or(run.sent_past).and_then(blob));
            let next_rhs = snapshot.and_then(|snapshot| blob(snapshot.sequel?.rhs));
            let vectors = [past, guess, centre, next_rhs].map(|vector| (host, vector.filter(|_| running)));
            // Right-hand sides are made from the rows, and never by a guest.
            let maker = self.members.has_guests().then(|| Some((self.place_of_data(cast, unit).home?, rows))).flatten();
            for (worker, name) in [(home, rows), (host, rows), (host, rhs)].into_iter().chain(vectors).chain(maker) {
                if let Some(name) = name.filter(|name| lacks(worker, name)) {
                    self.provide(worker, name, Some(name) == rows, plan);
                }
            }
            let [rows, rhs, next_rhs] = [rows, rhs, next_rhs].map(|name| name.map(|name| name.hash));
            let mirror = match cast.lent_to {
                Some(_) => self.mirror_for(host, cast, unit),
                None => Mirror::among(if host == home { place.mirror } else { Some(home) }),
            };
            plan.duties(host, order.work)
                .insert(unit, Duty { tenure, late, rows, rhs, is_rhs_pinned, next_rhs, past, guess, centre, mirror });
        }
    }
}
