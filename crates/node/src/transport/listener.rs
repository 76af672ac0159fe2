//! Letting peers in, and keeping strangers from using up the worker.

use std::{io, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{
    Strangers, Transport,
    socket::{self, HANDSHAKE_TIMEOUT, Inbound},
    wire::{Hello, Purpose},
};
use crate::Credentials;

const BACKLOG: u32 = 4096;
const MAX_PEER_CONNECTIONS: usize = 8192;

impl Transport {
    pub fn listen(self: &Arc<Self>, socket: TcpSocket, credentials: &Credentials) -> io::Result<()> {
        socket::allow_many_connections();
        tokio::spawn(self.clone().accept(socket.listen(BACKLOG)?, credentials.peer_server().into()));
        Ok(())
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, acceptor: TlsAcceptor) {
        let seats = Arc::new(Semaphore::new(MAX_PEER_CONNECTIONS));
        let mut strangers = Strangers::default();
        loop {
            match listener.accept().await {
                Ok((stream, caller)) => {
                    let admission = self.clone().admit(stream, acceptor.clone(), seats.clone());
                    strangers.add(caller.ip(), tokio::spawn(admission).abort_handle(), Arc::default());
                }
                Err(error) => {
                    strangers.dismiss_one();
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }

    async fn admit(self: Arc<Self>, stream: TcpStream, acceptor: TlsAcceptor, seats: Arc<Semaphore>) -> io::Result<()> {
        let caller = stream.peer_addr()?;
        socket::tune(&stream)?;
        let (stream, hello) = timeout(HANDSHAKE_TIMEOUT, self.greet(stream, acceptor)).await?.inspect_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                tracing::warn!("refused {caller}: {error}");
            }
        })?;
        let seat = seats.try_acquire_owned().map_err(io::Error::other)?;
        let here = tokio::runtime::Handle::current();
        let runtime = if matches!(hello.purpose, Purpose::Blobs) { self.carriers.clone() } else { here };
        runtime.spawn(async move {
            let ended = self.serve(&hello, stream).await;
            tracing::debug!("the connection from {} has ended: {ended:?}", hello.from);
            drop(seat);
        });
        Ok(())
    }

    async fn serve(&self, hello: &Hello, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        match hello.purpose {
            Purpose::Frames => self.receive_frames(hello.from, stream).await,
            Purpose::Blobs => self.serve_blobs(hello.from, stream).await,
            Purpose::Introduction => self.introduce_itself(stream).await,
        }
    }

    #[cfg(any(test, feature = "fuzzing"))]
    pub async fn serve_unencrypted(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        self.serve(&Hello::answer(&mut stream, self.cluster, false).await?, stream).await
    }

    async fn greet(&self, stream: TcpStream, acceptor: TlsAcceptor) -> io::Result<(Inbound, Hello)> {
        let mut stream = acceptor.accept(stream).await?;
        let is_a_guest = self.credentials.is_a_guest(stream.get_ref().1);
        match Hello::answer(&mut stream, self.cluster_for(self.me), is_a_guest).await {
            Ok(hello) => Ok((stream, hello)),
            Err(error) => {
                // Closing with bytes unread would reset the connection, and the caller might never see the reason.
                stream.shutdown().await.ok();
                timeout(Duration::from_secs(1), tokio::io::copy(&mut stream, &mut tokio::io::sink())).await.ok();
                Err(error)
            }
        }
    }
}
