//! Models that are made from others for the sake of some job: what they are called, and who may delete them.
//!
//! A derived model is found again by its name, so that has the hash of all that it is made from. A name or a path may mean
//! other data tomorrow, so the parent counts by its number and a store by its hash. The series that it is for counts too.
//! So no two series share a model, and the coordinator deletes with a member only those that its series owns.

use freewheel_model::{Hash, Layout, Origin, StatedUnits};
use freewheel_protocol::{Derivation, Difference, ModelId};
use serde_json::{Value, json};

use super::{Client, assembly::origin};
use crate::{
    Error, Result,
    json::{BeginLoad, JobRequest, Model},
};

/// What a model is to be stored as.
pub struct Label {
    pub name: String,
    derivation: Option<Derivation>,
    units: Option<StatedUnits>,
    twin_of: Option<u64>,
}

impl Label {
    /// Of a model that a user loads.
    pub fn given(name: &str) -> Self {
        Self { name: name.into(), derivation: None, units: None, twin_of: None }
    }

    pub fn twin_of(model: &Model) -> Self {
        Self { twin_of: Some(model.id), ..Self::given(&model.name) }
    }

    pub fn in_units(self, units: StatedUnits) -> Self {
        Self { units: Some(units), ..self }
    }

    /// Of a model that this submission needs. `inputs` are all that it is made from, besides its parent.
    pub fn derived(
        client: &Client,
        parent: &Model,
        submission: &JobRequest,
        difference: Difference,
        inputs: &Value,
    ) -> Self {
        let (source, owner, is_of_gallery) = (source_of(parent).into(), submission.owner(), parent.is_of_gallery());
        let derivation = Derivation { parent: ModelId(parent.id), source, owner, difference, is_of_gallery };
        let hash = Hash::of(json!([derivation, with_every_limit(inputs)]).to_string().as_bytes());
        let step = if let Difference::Step(step) = difference { format!("@{step}") } else { String::new() };
        let room = 150 - client.own(String::new()).len();
        let name = client.own(format!("{}{step}+{hash:.16}", &parent.name[..parent.name.floor_char_boundary(room)]));
        Self { name, derivation: Some(derivation), units: None, twin_of: None }
    }

    pub fn begin(&self, layout: Layout) -> BeginLoad {
        let (name, derivation, units) = (self.name.clone(), self.derivation.clone(), self.units.clone());
        BeginLoad { name, layout, gallery: None, follows: None, derivation, units, twin_of: self.twin_of }
    }
}

/// The names of stored models are hashes of edits and capacities in this form, with null for each limit that is left out.
fn with_every_limit(inputs: &Value) -> Value {
    const IN_A_ZONE: [&str; 6] = ["add", "scale", "set", "add_diagonal", "scale_couplings", "capacity"];
    match inputs {
        Value::Array(items) => items.iter().map(with_every_limit).collect(),
        Value::Object(fields) if IN_A_ZONE.iter().any(|&name| fields.contains_key(name)) => {
            let limits = ["row", "column", "layer", "unknown"].map(|name| (name.to_owned(), Value::Null));
            limits.into_iter().chain(fields.clone()).collect()
        }
        Value::Object(fields) => fields.iter().map(|(name, it)| (name, with_every_limit(it))).collect(),
        value => value.clone(),
    }
}

/// The origin of a model whose store is to be read again, unless that would not be known to give the same model.
pub fn origin_to_read_again<'a>(model: &Model, layout: &'a Layout) -> Result<&'a Origin> {
    let origin = origin(layout)?;
    if origin.variables.values().any(Option::is_none) {
        return Err(Error::invalid(format!(
            "the store of {} was not hashed when it was loaded, and may have changed; load it under another name",
            model.name
        )));
    }
    Ok(origin)
}

/// The same if other rows are to be assembled from it, which would lack whatever edits made this model.
pub fn origin_to_assemble<'a>(model: &Model, layout: &'a Layout) -> Result<&'a Origin> {
    if is_edited(model) {
        return Err(Error::invalid(format!(
            "{} was made by edits or by a night's wells, which rows from its store would lack; use the model that was \
             loaded, and give the edits or the stresses too",
            model.name
        )));
    }
    origin_to_read_again(model, layout)
}

/// The name of the loaded model from which it stems.
fn source_of(model: &Model) -> &str {
    model.derivation.as_ref().map_or(&model.name, |derivation| &derivation.source)
}

/// Of the models that were derived before there were records of it, only the name tells.
fn is_edited(model: &Model) -> bool {
    let looks_derived = Derivation::parent_by_name(&model.name).is_some();
    model.derivation.as_ref().map_or(looks_derived, |it| {
        matches!(it.difference, Difference::Edited | Difference::Stepped | Difference::Wells)
    })
}

impl Client {
    /// The model whose record says what this one's axes are: itself, unless it was derived before records said that.
    pub(super) async fn source_of_axes(&self, mut model: Model, layout: &Layout) -> Result<Model> {
        while let Some(name) = Derivation::parent_by_name(&model.name).filter(|_| model.derivation.is_none()) {
            let earlier = self.models().await?.into_iter().filter(|it| it.name == name && it.id < model.id);
            match earlier.max_by_key(|it| it.id) {
                Some(parent) if self.layout(parent.id).await?.grid == layout.grid => model = parent,
                _ => break,
            }
        }
        Ok(model)
    }
}
