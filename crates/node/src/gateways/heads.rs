//! What a caller and a gateway say before a tunnel opens: the head of an HTTP request, and that of its answer.

use std::{io, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use freewheel_model::Hash;
use tokio::{io::AsyncReadExt, net::TcpStream};

/// A `GET` of this is answered by a byte at every [`BEAT`], for ever.
pub const PULSE: &str = "/pulse";
pub const BEAT: Duration = Duration::from_millis(100);
/// The header by which a caller has the gateway give up on a silent target as quickly as it would itself.
pub const IMPATIENT: &str = "freewheel-impatient";
pub const AUTHORIZATION: &str = "proxy-authorization";
pub const MOST_HEADERS: usize = 16;
const MOST_BYTES: usize = 1024;

/// Shows that a caller has the cluster's `authority.pem`, so that strangers' floods end at the gateway.
///
/// It travels in the clear and opens nothing else: the target still asks for a certificate or a token.
#[derive(Clone, Copy, Default)]
pub struct Pass(Hash);

impl Pass {
    pub fn of(authority: Hash) -> Self {
        Self(Hash::of_list(&[Hash::of(b"a gateway's pass"), authority]))
    }

    pub fn user_and_password(self) -> String {
        format!("freewheel:{}", self.0)
    }

    pub fn header(self) -> String {
        format!("Basic {}", BASE64_STANDARD.encode(self.user_and_password()))
    }
}

/// Reads up to the blank line, and no further.
pub async fn read(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let (mut head, mut length) = (vec![0; MOST_BYTES], 0);
    while length < MOST_BYTES {
        let seen = length + stream.peek(&mut head[length..]).await?;
        if seen == length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let end = head[..seen].windows(4).position(|bytes| bytes == b"\r\n\r\n").map(|at| at + 4);
        length += stream.read_exact(&mut head[length..end.unwrap_or(seen)]).await?;
        if end.is_some() {
            head.truncate(length);
            return Ok(head);
        }
    }
    Err(io::Error::other("it does not speak as a gateway's callers and gateways do"))
}
