//! Values that belong to a numbered round, for the methods whose units move in step.
//!
//! A value ends in its round's number, and odd and even rounds have channels of their own. A round ends with a sum over
//! everybody, so nobody gets two ahead, and no value that is still wanted is ever replaced.

use std::collections::BTreeMap;

use freewheel_model::Slab;

use crate::{Channel, Payload, UnitId, Update, channels::FIRST_OF_ROUNDS};

/// One of the things that a unit says to another in a round.
#[derive(Clone, Copy)]
pub(crate) struct Topic(pub u8);

#[derive(Default)]
pub(crate) struct Rounds {
    number: u32,
    heard: BTreeMap<(UnitId, Channel), Slab<f64>>,
}

impl Rounds {
    pub fn advance(&mut self) {
        self.number = self.number.wrapping_add(1);
    }

    pub fn receive(&mut self, update: Update) {
        if let Payload::Values(values) = update.payload {
            self.heard.insert((update.peer, update.channel), values);
        }
    }

    pub fn say(&self, peer: UnitId, topic: Topic, values: impl IntoIterator<Item = f64>) -> Update {
        Update::values(peer, self.channel(topic), Vec::from_iter(values.into_iter().chain([self.number.into()])))
    }

    pub fn get(&self, peer: UnitId, topic: Topic) -> Option<&[f64]> {
        let (&number, values) = self.heard.get(&(peer, self.channel(topic)))?.split_last()?;
        (number == f64::from(self.number)).then_some(values)
    }

    /// Whether somebody is two ahead after all. Then this unit has taken the place of one that was lost.
    pub fn is_left_behind(&self) -> bool {
        self.heard.values().any(|values| values.last() >= Some(&(f64::from(self.number) + 2.0)))
    }

    pub fn has_all(&self, peers: impl IntoIterator<Item = UnitId>, topic: Topic) -> bool {
        peers.into_iter().all(|peer| self.get(peer, topic).is_some())
    }

    /// Adds what the peers said, and a unit's `own` terms, in order of id, so that every top gets the same bits.
    pub fn sum(&self, peers: &[UnitId], topic: Topic, own: Option<(UnitId, &[f64])>) -> Vec<f64> {
        let heard = peers.iter().filter_map(|&peer| Some((peer, self.get(peer, topic)?)));
        let terms: BTreeMap<UnitId, &[f64]> = heard.chain(own).collect();
        let length = terms.values().map(|terms| terms.len()).min().unwrap_or(0);
        (0..length).map(|k| terms.values().map(|terms| terms[k]).sum()).collect()
    }

    fn channel(&self, Topic(topic): Topic) -> Channel {
        Channel::Start(FIRST_OF_ROUNDS + 2 * topic + (self.number % 2) as u8)
    }
}
