//! The gateway's JSON: bytes are base64, 64-bit numbers are strings, and whatever is zero, false or empty is left out.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use freewheel_protocol::{Entry, Page};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

#[derive(Default, Serialize)]
pub struct Txn {
    pub compare: Vec<Compare>,
    pub success: Vec<Operation>,
    pub failure: Vec<Operation>,
}

/// Tests for equality, which is the default.
#[derive(Serialize)]
#[serde(tag = "target", rename_all = "UPPERCASE")]
pub enum Compare {
    Mod { key: Base64, mod_revision: String },
    Value { key: Base64, value: Base64 },
}

impl Compare {
    /// Revision 0 means that the key is absent.
    pub fn written_at(key: &str, revision: u64) -> Self {
        Self::Mod { key: key.into(), mod_revision: revision.to_string() }
    }

    pub fn holds(key: &str, value: Bytes) -> Self {
        Self::Value { key: key.into(), value: Base64(value) }
    }
}

#[derive(Serialize)]
pub enum Operation {
    #[serde(rename = "request_range")]
    Range {
        key: Base64,
        range_end: Base64,
        serializable: bool,
        limit: u32,
        keys_only: bool,
        /// 0 for the latest.
        revision: u64,
        /// Whether what the limit leaves out is to be [read afterwards](super::paging).
        #[serde(skip)]
        reads_on: bool,
    },
    #[serde(rename = "request_put")]
    Put { key: Base64, value: Base64 },
    #[serde(rename = "request_delete_range")]
    Delete { key: Base64, range_end: Base64 },
}

impl Operation {
    pub fn get(key: &str) -> Self {
        Self::Range {
            key: key.into(),
            range_end: Base64::default(),
            serializable: false,
            limit: 0,
            keys_only: false,
            revision: 0,
            reads_on: false,
        }
    }

    /// A transaction whose reads are all `serializable` is answered without a word to the other members.
    pub fn get_prefix(prefix: &str, serializable: bool, limit: u32) -> Self {
        Self::Range {
            key: prefix.into(),
            range_end: Base64::beyond(prefix),
            serializable,
            limit,
            keys_only: false,
            revision: 0,
            reads_on: true,
        }
    }

    /// The same without the values.
    pub fn list(prefix: &str, serializable: bool) -> Self {
        let (key, range_end) = (prefix.into(), Base64::beyond(prefix));
        Self::Range { key, range_end, serializable, limit: Page::LONGEST, keys_only: true, revision: 0, reads_on: true }
    }

    /// The first `limit` entries with this prefix, beginning at the key `from`.
    pub fn get_page(prefix: &str, from: &str, serializable: bool, limit: u32) -> Self {
        Self::Range {
            key: from.into(),
            range_end: Base64::beyond(prefix),
            serializable,
            limit,
            keys_only: false,
            revision: 0,
            reads_on: false,
        }
    }

    pub fn at_revision(mut self, earlier: Option<u64>) -> Self {
        if let Self::Range { revision, .. } = &mut self {
            *revision = earlier.unwrap_or(0);
        }
        self
    }

    pub fn put(key: &str, value: Bytes) -> Self {
        Self::Put { key: key.into(), value: Base64(value) }
    }

    /// A key that ends in a slash stands for all that are beneath it.
    pub fn delete(key: &str) -> Self {
        let range_end = if key.ends_with('/') { Base64::beyond(key) } else { Base64::default() };
        Self::Delete { key: key.into(), range_end }
    }
}

#[derive(Deserialize)]
pub struct TxnResponse {
    pub header: Header,
    #[serde(default)]
    pub succeeded: bool,
    #[serde(default)]
    pub responses: Vec<Response>,
}

impl TxnResponse {
    /// All that was read, in order, with `prefix` taken off the keys.
    pub fn entries(self, prefix: &str) -> impl Iterator<Item = Entry> {
        self.responses.into_iter().flat_map(|response| response.response_range.kvs).filter_map(move |pair| {
            let key = str::from_utf8(&pair.key.0).ok()?.strip_prefix(prefix)?.to_owned();
            Some(Entry { key, value: pair.value.0, revision: pair.mod_revision })
        })
    }
}

#[derive(Deserialize)]
pub struct Header {
    #[serde(default, deserialize_with = "number")]
    pub cluster_id: u64,
    #[serde(default, deserialize_with = "number")]
    pub member_id: u64,
    #[serde(default, deserialize_with = "number")]
    pub revision: u64,
}

#[derive(Deserialize)]
pub struct Response {
    #[serde(default)]
    pub response_range: Range,
}

#[derive(Default, Deserialize)]
pub struct Range {
    #[serde(default)]
    pub kvs: Vec<Pair>,
    /// Whether its limit left some out.
    #[serde(default)]
    pub more: bool,
}

#[derive(Deserialize)]
pub struct Pair {
    pub key: Base64,
    #[serde(default)]
    pub value: Base64,
    #[serde(deserialize_with = "number")]
    mod_revision: u64,
}

#[derive(Deserialize)]
pub struct Status {
    pub header: Header,
    #[serde(default, deserialize_with = "number")]
    pub leader: u64,
    #[serde(default, rename = "dbSize", deserialize_with = "number")]
    pub file_bytes: u64,
    #[serde(default, rename = "dbSizeInUse", deserialize_with = "number")]
    pub used_bytes: u64,
    /// Its alarms are among them.
    #[serde(default)]
    pub errors: Vec<String>,
}

#[derive(Deserialize)]
pub struct Alarms {
    #[serde(default)]
    pub alarms: Vec<Alarm>,
}

#[derive(Deserialize)]
pub struct Alarm {
    #[serde(default, rename = "memberID", deserialize_with = "number")]
    pub member: u64,
    #[serde(default)]
    pub alarm: String,
}

#[derive(Deserialize)]
pub struct MemberList {
    pub header: Header,
    pub members: Vec<Listed>,
}

#[derive(Deserialize)]
pub struct Listed {
    #[serde(rename = "ID", deserialize_with = "number")]
    pub id: u64,
    #[serde(default, rename = "peerURLs")]
    pub peer_urls: Vec<String>,
    /// Empty until it has started in this etcd.
    #[serde(default, rename = "clientURLs")]
    pub client_urls: Vec<String>,
}

fn number<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
}

#[derive(Default)]
pub struct Base64(pub Bytes);

impl Base64 {
    /// The first key after this one.
    pub fn successor(&self) -> Self {
        Self([&self.0[..], &[0]].concat().into())
    }

    /// Comes after every key with this prefix. Keys are UTF-8, in which the added byte never occurs.
    fn beyond(prefix: &str) -> Self {
        Self([prefix.as_bytes(), &[0xff]].concat().into())
    }
}

impl From<&str> for Base64 {
    fn from(text: &str) -> Self {
        Self(Bytes::copy_from_slice(text.as_bytes()))
    }
}

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        Ok(Self(bytes.into()))
    }
}
