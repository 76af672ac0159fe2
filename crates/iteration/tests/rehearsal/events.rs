//! What happens as simulated time passes: steps begin and end, and updates cross the links.

use freewheel_iteration::{Channel, Claim, Payload, Readiness, UnitId, Update, next_turn};
use rayon::prelude::*;

use super::{Member, Rehearsal, links::Edge};

/// How long a stale unit rests between its steps, as under the protocol.
const REST_S: f64 = 0.025;

pub(super) enum Event {
    Finished(UnitId),
    Wake(usize),
    Arrived(Edge, Payload),
    LinkFree(u16, u16),
}

impl Rehearsal {
    pub fn run_for(&mut self, seconds: f64) {
        let end = self.now + seconds;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 as f64 <= end * 1e9) {
            let ((nanoseconds, _), event) = next.remove_entry();
            self.now = self.now.max(nanoseconds as f64 / 1e9);
            self.handle(event);
        }
        self.now = end;
    }

    pub(super) fn at(&mut self, seconds: f64, event: Event) {
        self.events_made += 1;
        self.events.insert((((seconds * 1e9) as u64).saturating_add(2), self.events_made), event);
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Finished(from) => {
                if self.members[&from].owed_since.is_some() {
                    self.make_steps();
                }
                let member = self.members.get_mut(&from).unwrap();
                let worker = member.worker;
                for Update { peer, channel, payload } in std::mem::take(&mut member.pending) {
                    let edge = Edge { from, to: peer, channel };
                    self.newest.insert(edge, payload.clone());
                    self.send(edge, payload);
                }
                self.workers[worker].is_busy = false;
                self.work(worker);
            }
            Event::Wake(worker) => self.work(worker),
            Event::Arrived(Edge { from, to, channel }, payload) => {
                let member = self.members.get_mut(&to).unwrap();
                member.receive(Update { peer: from, channel, payload });
                let worker = member.worker;
                self.work(worker);
            }
            Event::LinkFree(from, to) => {
                if let Some((edge, payload, bytes)) = self.links.between(from, to).next() {
                    let sent = self.now + bytes as f64 * 8e-6 / self.fleet.mbit_s;
                    self.at(sent, Event::LinkFree(from, to));
                    self.at(sent + self.fleet.delay_s, Event::Arrived(edge, payload));
                }
            }
        }
    }

    pub(super) fn send(&mut self, edge: Edge, payload: Payload) {
        let (from, to) = (self.members[&edge.from].role.site, self.members[&edge.to].role.site);
        if from == to || self.staging.prices.is_some() && matches!(edge.channel, Channel::Setup(_)) {
            self.at(self.now + 0.0003, Event::Arrived(edge, payload));
        } else if self.links.between(from, to).offer(edge, payload) {
            self.at(self.now, Event::LinkFree(from, to));
        }
    }

    pub(super) fn make_steps(&mut self) {
        let mut owing: Vec<Member> = self.owing.drain(..).filter_map(|id| self.members.remove(&id)).collect();
        owing.par_iter_mut().for_each(|member| _ = member.make_step());
        self.members.extend(owing.into_iter().map(|member| (member.role.unit, member)));
    }

    /// Starts the step that does most good, if the worker is free.
    fn work(&mut self, index: usize) {
        let (worker, now) = (&mut self.workers[index], self.now);
        if worker.is_busy {
            return;
        }
        let readiness = |member: &mut Member| match member.readiness(self.ample) {
            _ if now < member.paused_until => Readiness::Blocked,
            Readiness::Urgent if worker.credit_s < 0.0 => Readiness::Fresh,
            Readiness::Stale if now < member.rests_until => Readiness::Blocked,
            readiness => readiness,
        };
        let all = Vec::from_iter(worker.units.iter().map(|id| (*id, readiness(self.members.get_mut(id).unwrap()))));
        let Some(best) = all.iter().map(|it| it.1).max().filter(|&best| best != Readiness::Blocked) else { return };
        let claim = |member: &Member| Claim {
            rounds_waited: (worker.steps + 1 - member.turn) as f64 / worker.units.len() as f64,
            residual_squared: member.claim_squared.filter(|_| best == Readiness::Fresh),
        };
        let claims = all.iter().filter(|it| it.1 == best).map(|&(id, _)| (id, claim(&self.members[&id])));
        let id = next_turn(&Vec::from_iter(claims)).expect("some unit is ready");
        worker.steps += 1;
        let member = self.members.get_mut(&id).unwrap();
        (member.owed_since, member.turn) = (Some(now), worker.steps);
        let chance = self.events_made.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        let seconds = if let Some(prices) = self.staging.prices {
            self.owing.push(id);
            prices.of_step(member, chance as f64 / f64::from(u32::MAX)) + self.staging.try_set_up(member)
        } else if let Some(row_s) = self.fleet.row_s.filter(|_| id.tier == 0 || !self.fleet.times_upper) {
            self.owing.push(id);
            row_s * member.role.weight * if id.tier == 0 { 1.0 } else { 0.5 }
        } else {
            member.make_step()
        };
        worker.credit_s = (worker.credit_s + if id.tier == 0 { seconds } else { -seconds }).clamp(-0.05, 0.05);
        let is_stalled = chance.is_multiple_of(100);
        let end = now + 20e-6 + seconds * worker.slowdown + if is_stalled { self.fleet.stall_s } else { 0.0 };
        (worker.is_busy, member.rests_until) = (true, end + REST_S);
        self.at(end, Event::Finished(id));
        self.at(end + REST_S, Event::Wake(index));
    }
}
