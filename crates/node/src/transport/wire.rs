//! What is written on a connection: a hello, and then *packets*, each a 32-bit length and that many bytes.
//!
//! The hello is a packet too. Its magic and version keep their place in every version, and so does the answer: an empty
//! packet for a welcome, or else the reason for refusing, in words.

use std::io::{self, ErrorKind};

use freewheel_model::Hash;
use freewheel_protocol::WorkerId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAGIC: &[u8; 9] = b"FREEWHEEL";
/// Covers the frames' contents as well. Raise it with any change to a message.
const VERSION: u16 = 12;
const MAX_MESSAGE_BYTES: usize = 1024;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub cluster: Hash,
    pub from: WorkerId,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Frames,
    Blobs,
    /// A guest asks whom it has called. It cannot name the cluster yet.
    Introduction,
}

impl Hello {
    pub async fn write(&self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        write_packet(stream, &self.packet()).await
    }

    pub fn packet(&self) -> Vec<u8> {
        [MAGIC, &VERSION.to_le_bytes()[..], &encode(self)].concat()
    }

    /// Reads a hello, and welcomes or refuses it. `is_a_guest` is what the caller's certificate says.
    pub async fn answer(
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        cluster: Hash,
        is_a_guest: bool,
    ) -> io::Result<Self> {
        let hello = Self::decode(&read_packet(stream, MAX_MESSAGE_BYTES).await?, cluster, is_a_guest);
        write_packet(stream, hello.as_ref().err().map_or(&[], |reason| reason.as_bytes())).await?;
        hello.map_err(invalid)
    }

    fn decode(packet: &[u8], cluster: Hash, is_a_guest: bool) -> Result<Self, String> {
        let rest = packet.strip_prefix(MAGIC).and_then(|rest| rest.split_first_chunk());
        let (version, rest) = rest.ok_or("the caller is not a Freewheel worker")?;
        match (u16::from_le_bytes(*version), postcard::from_bytes::<Self>(rest)) {
            (VERSION, Ok(hello)) if hello.from.is_guest() != is_a_guest => {
                Err("the guests' key is for guests alone, and the workers' key for workers".into())
            }
            (VERSION, Ok(hello)) if hello.cluster == cluster || hello.purpose == Purpose::Introduction => Ok(hello),
            (VERSION, Ok(_)) => Err("the two workers use different etcd clusters or prefixes; give them the same. \
                     Behind gateways, one may instead be wrong about which site it is in"
                .into()),
            (VERSION, Err(_)) => Err("the caller's hello is malformed".into()),
            (version, _) => Err(format!(
                "the caller speaks version {version} of the protocol and the listener {VERSION}; \
                 run the same release on every machine"
            )),
        }
    }
}

pub async fn read_welcome(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
    let reason = read_packet(stream, MAX_MESSAGE_BYTES).await?;
    if reason.is_empty() { Ok(()) } else { Err(invalid(format!("refused: {}", String::from_utf8_lossy(&reason)))) }
}

pub fn append_packet(buffer: &mut Vec<u8>, packet: &[u8]) {
    buffer.extend((packet.len() as u32).to_le_bytes());
    buffer.extend_from_slice(packet);
}

async fn write_packet(stream: &mut (impl AsyncWrite + Unpin), packet: &[u8]) -> io::Result<()> {
    let mut buffer = Vec::new();
    append_packet(&mut buffer, packet);
    stream.write_all(&buffer).await?;
    stream.flush().await
}

pub async fn read_packet(stream: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<Vec<u8>> {
    let length = stream.read_u32_le().await? as usize;
    if length > max_bytes {
        return Err(invalid(format!("a packet of {length} bytes is over the limit of {max_bytes}")));
    }
    let mut packet = vec![0; length];
    stream.read_exact(&mut packet).await?;
    Ok(packet)
}

pub async fn write_message(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    write_packet(stream, &encode(message)).await
}

pub async fn read_message<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    postcard::from_bytes(&read_packet(stream, MAX_MESSAGE_BYTES).await?).map_err(invalid)
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("messages have a binary form")
}

pub fn invalid(reason: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.to_string())
}
