//! A connection, whether direct or through a gateway.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use hyper_util::client::legacy::connect::{Connected, Connection};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

pub struct Wire {
    stream: TcpStream,
    gateway: Gateway,
}

enum Gateway {
    Unwatched,
    /// The future ends when it falls silent.
    Watched(Pin<Box<dyn Future<Output = ()> + Send + Sync>>),
    Silent,
}

impl From<TcpStream> for Wire {
    fn from(stream: TcpStream) -> Self {
        Self { stream, gateway: Gateway::Unwatched }
    }
}

impl Wire {
    pub(super) fn until(stream: TcpStream, silence: impl Future<Output = ()> + Send + Sync + 'static) -> Self {
        Self { stream, gateway: Gateway::Watched(Box::pin(silence)) }
    }

    /// Breaks the connection if what it sends goes unanswered for so long.
    pub fn give_up_after(&self, silence: Duration) {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.stream).set_tcp_user_timeout(Some(silence)).ok();
    }

    /// Fails instead of waiting for a silent gateway.
    fn poll<T>(
        &mut self,
        context: &mut Context,
        operation: impl FnOnce(Pin<&mut TcpStream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        match (operation(Pin::new(&mut self.stream), context), &mut self.gateway) {
            (Poll::Pending, Gateway::Watched(silence)) => ready!(silence.as_mut().poll(context)),
            (Poll::Pending, Gateway::Silent) => {}
            (polled, _) => return polled,
        }
        self.gateway = Gateway::Silent;
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "its gateway has fallen silent")))
    }
}

impl AsyncRead for Wire {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.poll(context, |stream, context| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for Wire {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        all: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll(context, |stream, context| stream.poll_write_vectored(context, all))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(context, AsyncWrite::poll_flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(context, AsyncWrite::poll_shutdown)
    }
}

impl Connection for Wire {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}
