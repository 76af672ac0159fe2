//! Moves real packets through the links: a thread reads each site's TUN device, and a thread delivers for each link.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use crate::link::{Conditions, Link};

/// Waking for every packet of a full link would cost more than carrying it.
const SHORTEST_SLEEP: Duration = Duration::from_micros(150);

struct Packet {
    arrives_at: Instant,
    bytes: Vec<u8>,
}

/// A link and the packets on it. The link's rate, queue and delay bound their number.
#[derive(Clone)]
pub struct Wire {
    link: Arc<Mutex<Link>>,
    in_flight: Sender<Packet>,
}

impl Wire {
    pub fn link(&self) -> MutexGuard<'_, Link> {
        self.link.lock().expect("a panic ends the process")
    }
}

/// Every wire, by the site that sends and the site that receives.
pub type Wires = BTreeMap<(usize, usize), Wire>;

/// Joins every ordered pair of sites. The links start out cut.
pub fn connect(devices: &[Arc<File>]) -> Wires {
    let mut wires = Wires::new();
    for from in 0..devices.len() {
        for (to, device) in devices.iter().enumerate().filter(|&(to, _)| to != from) {
            let link = Link::new(Conditions::CUT, wires.len() as u64, Instant::now());
            let (in_flight, arrivals) = channel();
            let wire = Wire { link: Arc::new(Mutex::new(link)), in_flight };
            wires.insert((from, to), wire.clone());
            let device = device.clone();
            thread::spawn(move || deliver(&wire, arrivals, &device));
        }
    }
    for (from, device) in devices.iter().cloned().enumerate() {
        let wires = wires.clone();
        thread::spawn(move || admit(from, &device, &wires));
    }
    wires
}

/// Site `s` has the addresses 10.`s`.x.y.
fn destination_site(packet: &[u8]) -> Option<usize> {
    (packet.len() >= 20 && packet[0] >> 4 == 4 && packet[16] == 10).then(|| packet[17].into())
}

fn admit(from: usize, mut device: &File, wires: &Wires) {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let length = device.read(&mut buffer).expect("a TUN device lives as long as its descriptor");
        let packet = &buffer[..length];
        let Some(wire) = destination_site(packet).and_then(|to| wires.get(&(from, to))) else { continue };
        let Some(arrives_at) = wire.link().offer(length, Instant::now()) else { continue };
        wire.in_flight.send(Packet { arrives_at, bytes: packet.to_vec() }).expect("delivery never ends");
    }
}

fn deliver(wire: &Wire, arrivals: Receiver<Packet>, mut device: &File) {
    for packet in arrivals {
        if let Some(wait) = packet.arrives_at.checked_duration_since(Instant::now()) {
            thread::sleep(wait.max(SHORTEST_SLEEP));
        }
        wire.link().note_delivery(packet.bytes.len(), packet.arrives_at.elapsed());
        // A device that is down refuses the packet, which is then lost like any other.
        let _ = device.write(&packet.bytes);
    }
}
