//! A gallery model written as text.

use std::{collections::BTreeMap, fmt, str::FromStr};

use super::{Climate, Flow, Gallery};
use crate::{
    Error, Result,
    error::{ensure, invalid},
};

impl fmt::Display for Gallery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, side, seed, night) = self.common();
        write!(f, "{name}:side={side},seed={seed},")?;
        if let Self::Basin { climate, .. } = self {
            write!(f, "climate={climate},")?;
        }
        if let Self::Fishery { horizon, .. } = self {
            write!(f, "horizon={horizon},")?;
        }
        if let Self::Transport { flow, .. } = self {
            write!(f, "flow={flow},")?;
        }
        write!(f, "night={night}")
    }
}

impl FromStr for Gallery {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, options) = text.split_once(':').unwrap_or((text, ""));
        let mut options = Options::parse(options)?;
        let (side, seed, night) = (options.take("side")?, options.take("seed")?, options.take("night")?);
        let side = side.ok_or_else(|| invalid!("give the model a size, as in {name}:side=200"));
        let (seed, night) = (seed.unwrap_or(1), night.unwrap_or(0));
        let model = match name {
            "basin" => Self::Basin { side: side?, seed, climate: options.take("climate")?.unwrap_or_default(), night },
            "ragged" => Self::Ragged { side: side?, seed, night },
            "contrast" => Self::Contrast { side: side?, seed, night },
            "channels" => Self::Channels { side: side?, seed, night },
            "mesh" => Self::Mesh { side: side?, seed, night },
            "cube" => Self::Cube { side: side?, seed, night },
            "wetland" => Self::Wetland { side: side?, seed, night },
            "fishery" => Self::Fishery { side: side?, seed, horizon: options.take("horizon")?.unwrap_or(100), night },
            "transport" => {
                Self::Transport { side: side?, seed, flow: options.take("flow")?.unwrap_or_default(), night }
            }
            _ => return Err(invalid!("the gallery has no model `{name}`; it has {}", Self::NAMES.join(", "))),
        };
        options.finish(name, &model)?;
        model.validate().map(|()| model)
    }
}

impl fmt::Display for Climate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Arid => "arid",
            Self::Wet => "wet",
        })
    }
}

impl FromStr for Climate {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "arid" => Ok(Self::Arid),
            "wet" => Ok(Self::Wet),
            _ => Err(invalid!("a climate is arid or wet")),
        }
    }
}

impl fmt::Display for Flow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Meanders => "meanders",
            Self::Seepage => "seepage",
            Self::Torrent => "torrent",
            Self::Gyre => "gyre",
        })
    }
}

impl FromStr for Flow {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let flow = Self::ALL.into_iter().find(|flow| flow.to_string() == text);
        flow.ok_or_else(|| invalid!("a flow is one of {}", Self::ALL.map(|flow| flow.to_string()).join(", ")))
    }
}

pub(super) struct Options<'a>(BTreeMap<&'a str, &'a str>);

impl<'a> Options<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        let mut options = BTreeMap::new();
        for option in text.split_terminator(',') {
            let (key, value) = option.split_once('=').ok_or_else(|| invalid!("write `{option}` as name=value"))?;
            ensure!(options.insert(key.trim(), value.trim()).is_none(), "`{key}` is given twice");
        }
        Ok(Self(options))
    }

    /// Fails if any option was not taken.
    pub fn finish(self, name: &str, model: impl fmt::Display) -> Result<()> {
        let refuse = |unknown| Err(invalid!("{name} has no option `{unknown}`; in full it is written {model}"));
        self.0.keys().next().map_or(Ok(()), refuse)
    }

    pub fn take<T: FromStr<Err: fmt::Display>>(&mut self, key: &str) -> Result<Option<T>> {
        let parse = |value: &str| value.parse().map_err(|why| invalid!("{key} cannot be `{value}`: {why}"));
        self.0.remove(key).map(parse).transpose()
    }
}
