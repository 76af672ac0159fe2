//! Moving units to their homes when they may go, and writing out each host's duties with the blobs that they need.

use freewheel_iteration::UnitId;

use super::{Lead, cast::Cast, plan::Plan};
use crate::{
    BlobName, DatasetId, WorkerId,
    notice::{Duty, Guessing, Mirror, Orders, Standby, TrackOrder, Work},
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
            cast.plan_calls(orders.tracks[track].march.clone(), &self.site);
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
    /// Between runs a move costs no sweeps. Within one, a unit waits for its [standby](super::standbys), unless the worker is
    /// leaving, late by the price of a move, or [stranded](Self::is_stranded). So a sick disk does not spoil a snapshot that
    /// others can store.
    fn may_move_from(&self, host: WorkerId, cast: &Cast, post: &Post) -> bool {
        // Until the next run begins, a standby can be set up at the unit's home.
        let can_wait =
            cast.can_have_warm_standbys() && !self.members.has_guests() && !self.members.aside.contains_key(&host);
        let is_free = if cast.work.running { self.begins(&cast.work) } else { !can_wait };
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
        let mut forcings = Vec::from_iter(order.march.iter().flat_map(|it| &it.steps).map(|step| step.rhs));
        forcings.dedup();
        let were_hot = std::mem::take(&mut cast.hot);
        for (unit, place) in places {
            // A set-up that is only kept for the next job must not hold up a drain, if there is no room for it elsewhere.
            if let Some(part) = cast.parts.get_mut(&unit).filter(|_| place.is_cramped && !running) {
                part.host.take_if(|host| self.members.usable_host(*host).is_none());
            }
            let home = if place.is_cramped { cast.host_of(unit).or(place.refuge) } else { place.home };
            let Some(home) = home else { continue };
            let blob = |dataset| blob_of(unit, dataset, orders, post);
            let rows = blob(run.rows);
            let lacks = |worker, name: &BlobName| !self.has(worker, *name);
            // Rows with no copy left will never get there. Between jobs they must not keep a worker from draining.
            let is_hopeless = |rows: &BlobName| !running && self.census.holders(*rows).next().is_none();
            let home_is_ready = !rows.iter().any(|rows| lacks(home, rows) && !is_hopeless(rows));
            let has_caught_up = were_hot.get(&unit) == Some(&home) && cast.has_caught_up(unit, home, post);
            let may_leave = |host| {
                has_caught_up || rows.iter().any(|rows| lacks(host, rows)) || self.may_move_from(host, cast, post)
            };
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

            let mirror = match cast.lent_to {
                Some(_) => self.mirror_for(host, cast, unit),
                None => Mirror::among(if host == home { place.mirror } else { Some(home) }),
            };
            // Right-hand sides are made from the rows, and never by a guest.
            let maker = self.members.has_guests().then(|| self.place_of_data(cast, unit).home).flatten();
            let provide_rows = |worker, plan: &mut Plan| {
                rows.filter(|rows| lacks(worker, rows)).inspect(|&rows| self.provide(worker, rows, true, plan));
            };
            [home, host].into_iter().for_each(|worker| provide_rows(worker, plan));
            let duty = Duty { tenure, mirror, ..self.equip(host, unit, late, order, blob, plan) };
            let own_forcings = forcings.iter().copied().filter_map(blob);
            own_forcings
                .clone()
                .filter(|name| lacks(host, name))
                .for_each(|name| self.provide(host, name, false, plan));
            let assignment = plan.assignment(host, order.work);
            assignment.duties.insert(unit, duty);
            assignment.march.clone_from(&order.march);
            assignment.forcings.extend(own_forcings);
            maker.into_iter().for_each(|maker| provide_rows(maker, plan));

            let is_on_its_way = host != home && rows.is_some() && home_is_ready;
            if is_on_its_way
                && self.relief.has_sent(unit, &order.work)
                && joined_underway
                && cast.can_have_standbys()
                && cast.is_worth_moving(unit, were_hot.get(&unit) == Some(&home), post)
            {
                let duty = self.equip(home, unit, true, order, blob, plan);
                plan.stand_by(order.work, unit, host, (home, Standby::Hot), duty);
                cast.hot.insert(unit, home);
            }
        }
    }

    /// Names the blobs that a unit needs, and has the worker sent the vectors that it lacks.
    fn equip(
        &self,
        worker: WorkerId,
        unit: UnitId,
        late: bool,
        order: &TrackOrder,
        blob: impl Fn(DatasetId) -> Option<BlobName> + Copy,
        plan: &mut Plan,
    ) -> Duty {
        let Work { run, running, .. } = order.work;
        let is_held = |&name: &_| self.census.holders(name).next().is_some();
        let guess = match &order.guessing {
            Guessing::Loose { checkpoint } => {
                [checkpoint.filter(|_| late), run.guess].into_iter().flatten().filter_map(blob).find(is_held)
            }
            Guessing::Strict { gaps } => run.guess.and_then(blob).filter(|name| !gaps.contains(&name.block)),
        };
        let guess = guess.or(order.last_resort.and_then(blob));
        // Until it is pinned, the right-hand side is whichever has been made.
        let made = |block| Some(BlobName { dataset: run.rhs, block, hash: self.census.made_hash(run.rhs, block)? });
        let (is_rhs_pinned, rhs) = (blob(run.rhs).is_some(), blob(run.rhs).or_else(|| made(unit.block()?)));
        let levels = run.guess.and_then(blob).filter(|&name| late && Some(name) != guess).filter(is_held);
        let (centre, past) = (run.centre().map_or(levels, blob), run.past.or(run.sent_past).and_then(blob));
        let sums_before = run.sums_before().and_then(blob);
        let vectors = [past, guess, centre, sums_before].into_iter().flatten().filter(|_| running);
        for name in rhs.into_iter().chain(vectors).filter(|&name| !self.has(worker, name)) {
            self.provide(worker, name, false, plan);
        }
        let [rows, rhs] = [blob(run.rows), rhs].map(|name| name.map(|name| name.hash));
        Duty { late, rows, rhs, is_rhs_pinned, past, sums_before, guess, centre, ..Duty::default() }
    }
}

/// A block's part of a dataset that is in the orders, and pinned.
pub(super) fn blob_of(unit: UnitId, dataset: DatasetId, orders: &Orders, post: &Post) -> Option<BlobName> {
    let block = unit.block().filter(|_| orders.datasets.contains_key(&dataset))?;
    Some(BlobName { dataset, block, hash: *post.library.manifests.get(&dataset)?.get(block.index())? })
}
