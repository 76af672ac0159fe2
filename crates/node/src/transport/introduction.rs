//! What a guest learns from the first worker that it calls, and any other worker from etcd.

use std::{io, net::SocketAddr};

use freewheel_model::Hash;
use freewheel_protocol::WorkerId;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWrite;

use super::{
    Transport, dial,
    wire::{self, Hello, Purpose},
};
use crate::Credentials;

#[derive(Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// As in a [`Hello`].
    pub cluster: Hash,
    pub site: String,
    pub worker: WorkerId,
}

impl Introduction {
    pub async fn by(worker: SocketAddr, credentials: &Credentials) -> io::Result<Self> {
        let mut stream = dial(&credentials.client().into(), worker, Credentials::server_name()).await?;
        if credentials.is_a_guest(stream.get_ref().1) {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let from = WorkerId::guest_at(([0; 4], 0).into());
        Hello { cluster: Hash::default(), from, purpose: Purpose::Introduction }.write(&mut stream).await?;
        wire::read_welcome(&mut stream).await?;
        wire::read_message(&mut stream).await
    }
}

impl Transport {
    pub(super) async fn introduce_itself(&self, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        wire::write_message(
            &mut stream,
            &Introduction { cluster: self.cluster, site: self.site.clone(), worker: self.me },
        )
        .await
    }
}
