//! Sending a lost packet again within 20 ms, on a path within a site.
//!
//! A snapshot's copies fill a site's switches. A packet that is lost then, with nothing behind it to show the gap, costs
//! TCP 0.2 s, or 0.6 or 1.4 s if it is lost again. That held snapshots up, and got healthy leads deposed.

use std::{os::fd::AsRawFd, time::Duration};

use tokio::net::TcpStream;

/// A longer round trip is between sites, where it varies too much for such haste.
const NEAR: Duration = Duration::from_millis(20);
const RESEND_AFTER: Duration = Duration::from_millis(20);
/// Or the other end would send again what had not been lost.
const ACKNOWLEDGE_WITHIN: Duration = Duration::from_millis(10);

/// Since Linux 6.15. An older kernel refuses them, and is merely slower.
const TCP_RTO_MIN_US: i32 = 45;
const TCP_DELACK_MAX_US: i32 = 46;

/// For either end of a connection that has just been made.
pub fn hasten(stream: &TcpStream) {
    if round_trip(stream) < NEAR {
        set(stream, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
        set(stream, TCP_RTO_MIN_US, RESEND_AFTER.as_micros() as i32);
        set(stream, TCP_DELACK_MAX_US, ACKNOWLEDGE_WITHIN.as_micros() as i32);
    }
}

fn round_trip(stream: &TcpStream) -> Duration {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: any bytes are a valid `tcp_info`, and the kernel writes no more of them than it is told.
    unsafe {
        let mut info = std::mem::zeroed::<libc::tcp_info>();
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size);
        Duration::from_micros(info.tcpi_rtt.into())
    }
}

fn set(stream: &TcpStream, option: i32, value: i32) {
    let size = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the value is as large as the kernel is told, and outlives the call.
    unsafe { libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw const value).cast(), size) };
}
