//! Spreading a stored vector from each block's own rows over its neighbours' patches, before a run proper can begin.

use freewheel_model::{Patch, Slab};

use crate::{
    Channel, Payload, Update,
    channels::SPREAD,
    guess::{guess_for, is_guess, take_guess},
    patches::neighbour_index,
};

pub(crate) struct Spread {
    channel: Channel,
    pub own: Vec<f64>,
    has_spoken: bool,
    borders: Vec<Option<Slab<f64>>>,
    /// The newest of what has come meanwhile on each other channel.
    others: Vec<Update>,
}

impl Default for Spread {
    fn default() -> Self {
        Self { channel: SPREAD, own: Vec::new(), has_spoken: false, borders: Vec::new(), others: Vec::new() }
    }
}

impl Spread {
    pub fn new(patch: &Patch, own: Vec<f64>) -> Self {
        Self::on(SPREAD, patch, own)
    }

    pub fn on(channel: Channel, patch: &Patch, own: Vec<f64>) -> Self {
        Self { channel, own, borders: vec![None; patch.neighbours.len()], ..Self::default() }
    }

    pub fn has_spoken(&self) -> bool {
        self.has_spoken
    }

    pub fn speak(&mut self, patch: &Patch, publish: &mut Vec<Update>) {
        self.has_spoken = true;
        for (i, neighbour) in patch.neighbours.iter().enumerate() {
            publish.push(Update::values(neighbour.block.into(), self.channel, guess_for(patch, i, Some(&self.own))));
        }
    }

    pub fn receive(&mut self, patch: &Patch, update: Update) {
        if update.channel != self.channel {
            self.others.retain(|older| (older.peer, older.channel) != (update.peer, update.channel));
            self.others.push(update);
        } else if let (Some(i), Payload::Values(values)) = (neighbour_index(patch, update.peer), update.payload)
            && is_guess(patch, i, &values)
            && let Some(border) = self.borders.get_mut(i)
        {
            *border = Some(values);
        }
    }

    /// Whether it has spoken, and some neighbour has not.
    pub fn is_waiting(&self) -> bool {
        self.has_spoken && self.borders.iter().any(Option::is_none)
    }

    pub fn on_every_point(&mut self, patch: &Patch) -> Vec<f64> {
        let mut x = std::mem::take(&mut self.own);
        x.resize(patch.ids.len(), 0.0);
        self.borders.iter().flatten().enumerate().for_each(|(i, border)| take_guess(patch, i, border, &mut x));
        x
    }

    pub fn others(&mut self) -> impl Iterator<Item = Update> {
        self.others.drain(..)
    }
}
