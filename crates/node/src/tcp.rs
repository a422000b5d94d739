//! Listening, dialling, what the kernel knows of a connection, and how soon it gives one up.

use anyhow::{Context, Result};
use socket2::{SockRef, TcpKeepalive};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::{io, time::Duration};
use tokio::net::{TcpListener, TcpStream, ToSocketAddrs, lookup_host};

/// Room for a herd that reconnects at once.
const BACKLOG: u32 = 4096;
/// How long a start waits for the addresses of the node's own name.
const LOOKUP: Duration = Duration::from_secs(2);
/// How long to wait for files to be freed when there are none left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// The kernel repeats a dial after a second, and then at gaps that double. So a fresh dial joins it this often, and a
/// path that has healed is found within a second.
const DIAL_AFRESH_EVERY: Duration = Duration::from_secs(2);
/// A silent connection ends once this many keepalive probes in a row are lost.
const PROBES: u32 = 4;

/// The most that the kernel keeps for a client beyond what is in flight. By default that grows to megabytes, which no
/// budget counts.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 64 << 10;

/// What a link may receive from the start. Linux begins with 128 KiB and needs up to a second to grow that to an auction's
/// rate, just when a failover or a move has made a quiet link busy. `journal/cold-links.md` has the figures.
#[cfg(target_os = "linux")]
const FIRST_RECEIVE_BYTES: libc::c_int = 2 << 20;

/// Linux makes room for a socket's low-water mark, and keeps it when the mark is lowered. `SO_RCVBUF` would be capped at
/// about 200 KiB, and end the buffer's growth.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no safe library sets this option")]
fn make_room_to_receive(stream: &TcpStream) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    [FIRST_RECEIVE_BYTES, 1].iter().try_for_each(|mark| {
        let (at, len) = (std::ptr::from_ref(mark).cast(), size_of_val(mark) as libc::socklen_t);
        // SAFETY: the kernel reads only those bytes.
        let status =
            unsafe { libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, at, len) };
        if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    })
}

/// What the kernel knows of one connection's sending side.
#[derive(Clone, Copy, Default)]
pub struct Path {
    /// What its congestion control lets it have in flight, and what it has.
    pub window_packets: usize,
    pub flying_packets: usize,
    /// From the first that has not arrived to the last that was sent.
    pub unacknowledged_packets: usize,
    pub unsent_bytes: usize,
    pub packet_bytes: usize,
    /// In all. They wrap, and a packet that turns out to have been only late is no longer counted as lost.
    pub delivered_packets: u32,
    pub lost_packets: u32,
    /// How many times in a row it has waited in vain for an acknowledgement.
    pub timeouts: u8,
    /// Since it last sent a packet, whether new or lost.
    pub silence: Duration,
    pub round_trip: Duration,
    pub least_round_trip: Duration,
}

impl Path {
    /// On a shorter path, one connection makes up for a loss at once.
    const LONG: Duration = Duration::from_millis(2);
    /// A connection that has been idle for a time-out starts again with this window, though the kernel shows the old.
    const FIRST_WINDOW_PACKETS: usize = 10;
    /// The kernel counts a silence in steps of up to this.
    const SILENCE_STEP: Duration = Duration::from_millis(10);

    #[expect(unsafe_code, reason = "no safe library reads this option")]
    pub fn of(stream: &TcpStream) -> Self {
        use std::os::fd::AsRawFd;
        // SAFETY: the struct holds only numbers, and the kernel writes at most `len` bytes of it.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (at, mut len) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
            libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, at, &raw mut len);
            info
        };
        let flying =
            (info.tcpi_unacked + info.tcpi_retrans).saturating_sub(info.tcpi_sacked + info.tcpi_lost);
        Self {
            window_packets: info.tcpi_snd_cwnd as usize,
            flying_packets: flying as usize,
            unacknowledged_packets: info.tcpi_unacked as usize,
            unsent_bytes: info.tcpi_notsent_bytes as usize,
            packet_bytes: info.tcpi_snd_mss as usize,
            delivered_packets: info.tcpi_delivered,
            lost_packets: info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups),
            timeouts: info.tcpi_retransmits,
            silence: Duration::from_millis(info.tcpi_last_data_sent.into()),
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        }
    }

    /// How many more packets would leave at once, after a further `silence`.
    pub fn room_packets(&self, silence: Duration) -> usize {
        let has_idled = self.silence + silence > self.round_trip + Duration::from_millis(200);
        let most = if has_idled { Self::FIRST_WINDOW_PACKETS } else { usize::MAX };
        if self.unsent_bytes > 0 {
            0
        } else {
            self.window_packets.min(most).saturating_sub(self.flying_packets)
        }
    }

    /// Whether its window is what holds it back. A receiver that does not read leaves a window empty.
    pub fn is_full(&self) -> bool {
        self.unsent_bytes == 0 || self.flying_packets >= self.window_packets / 2
    }

    pub fn is_long(&self) -> bool {
        self.least_round_trip >= Self::LONG
    }

    /// The present round trip, unless a long queue makes that.
    pub fn usual_round_trip(&self) -> Duration {
        self.round_trip.min(self.least_round_trip * 3).max(Self::LONG)
    }

    /// Whether its last packets should have arrived. Only a timer finds that those are lost, after 200 ms or more.
    pub fn is_stalled(&self) -> bool {
        self.unacknowledged_packets > 0
            && (self.timeouts > 0 || self.silence > self.round_trip * 5 / 4 + Self::SILENCE_STEP)
    }

    /// Whether nothing gets through. A peer that is only frozen has its kernel answer for it.
    pub fn is_stuck(&self) -> bool {
        self.timeouts >= 2
    }

    /// At least what has not been acknowledged.
    pub fn unsettled_bytes(&self) -> usize {
        self.unacknowledged_packets * self.packet_bytes + self.unsent_bytes
    }
}

/// What a connection between nodes needs of its congestion control. `journal/cold-links.md` has the figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// It sends each batch at once. BBR paces them, and pauses for 200 ms in every 10 s.
    Steady,
    /// It keeps its rate when packets are lost at random.
    Tolerant,
}

impl Control {
    /// A host may refuse an ordinary user all but its default and reno. The connection then goes on as it was.
    pub fn ask_for(self, stream: &TcpStream) {
        let socket = SockRef::from(stream);
        let names: &[&[u8]] = match (self, socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")))
        {
            (Self::Steady, true) => &[b"cubic", b"reno"],
            (Self::Tolerant, false) => &[b"bbr"],
            _ => &[],
        };
        _ = names.iter().any(|name| socket.set_tcp_congestion(name).is_ok());
    }
}

/// How the kernel tells that the other end has gone.
#[derive(Clone, Copy)]
pub struct Patience {
    /// The silence before the first probe, and the time between probes.
    idle: Duration,
    interval: Duration,
    /// Whether the kernel holds only [`UNSENT_BYTES`] for it. If not, it may receive [`FIRST_RECEIVE_BYTES`] at once.
    holds_little: bool,
}

impl Patience {
    /// A link on which anything is sent is watched by its pulse. A node may have a thousand others that are idle, and
    /// the probes only keep firewalls from forgetting those.
    pub const PEER: Self =
        Self { idle: Duration::from_secs(120), interval: Duration::from_secs(5), holds_little: false };
    /// A reader may pause for as long as it likes.
    pub const CLIENT: Self =
        Self { idle: Duration::from_secs(60), interval: Duration::from_secs(15), holds_little: true };

    fn apply(self, stream: &TcpStream) -> io::Result<()> {
        let socket = SockRef::from(stream);
        #[cfg(target_os = "linux")]
        if self.holds_little {
            socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
        } else {
            make_room_to_receive(stream)?;
        }
        // Connections that were opened together must not all be probed together.
        let idle = rand::random_range(self.idle..self.idle * 3 / 2);
        let keepalive = TcpKeepalive::new().with_time(idle).with_interval(self.interval);
        socket.set_tcp_keepalive(&keepalive.with_retries(PROBES))?;
        socket.set_tcp_nodelay(true)
    }
}

/// Where to listen for those who dial `advertised`. If that has only IPv6 addresses, `0.0.0.0` stands for `[::]`.
pub async fn covering(listen: SocketAddr, advertised: Option<impl ToSocketAddrs>) -> SocketAddr {
    let Some(host) = advertised.filter(|_| listen.ip() == Ipv4Addr::UNSPECIFIED) else { return listen };
    let Ok(Ok(mut found)) = tokio::time::timeout(LOOKUP, lookup_host(host)).await else { return listen };
    if found.all(|one| one.is_ipv6()) { (Ipv6Addr::UNSPECIFIED, listen.port()).into() } else { listen }
}

/// `setting` names the address in the configuration file.
pub fn bind(address: SocketAddr, setting: &str) -> Result<TcpListener> {
    let listen = || {
        let socket = keelway_client::tcp::socket_for(address)?;
        socket.set_reuseaddr(true)?;
        if address.is_ipv6() {
            SockRef::from(&socket).set_only_v6(false)?;
        }
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}: free that port, or change {setting}"))
}

pub async fn accept(listener: &TcpListener, patience: Patience) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) if patience.apply(&stream).is_ok() => return (stream, from),
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Dials the peer port at `host:port`.
pub async fn connect(address: &str, from: Option<IpAddr>) -> io::Result<TcpStream> {
    connect_in_turn(address, from, 0).await
}

/// As [`connect`]. `turn` picks the one of the host's addresses that is tried first.
pub async fn connect_in_turn(address: &str, from: Option<IpAddr>, turn: usize) -> io::Result<TcpStream> {
    let attempt = || keelway_client::tcp::connect_in_turn(address, from, turn);
    let afresh = async {
        tokio::time::sleep(DIAL_AFRESH_EVERY).await;
        loop {
            if let Ok(connected) = tokio::time::timeout(DIAL_AFRESH_EVERY, attempt()).await {
                return connected;
            }
        }
    };
    let stream = tokio::select! {
        biased;
        connected = attempt() => connected,
        connected = afresh => connected,
    }?;
    Patience::PEER.apply(&stream).map(|()| stream)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    #[tokio::test]
    async fn both_ends_of_a_new_link_have_room_for_a_burst_and_wake_for_one_byte() {
        let listener = bind(([127, 0, 0, 1], 0).into(), "").unwrap();
        let dialled = connect(&listener.local_addr().unwrap().to_string(), None).await.unwrap();
        let mut ends = [dialled, accept(&listener, Patience::PEER).await.0];
        for _ in 0..2 {
            assert!(SockRef::from(&ends[0]).recv_buffer_size().unwrap() >= FIRST_RECEIVE_BYTES as usize);
            let [near, far] = &mut ends;
            let (read, written) = tokio::join!(near.read_u8(), far.write_u8(7));
            assert_eq!((read.unwrap(), written.unwrap()), (7, ()));
            ends.reverse();
        }
    }

    #[tokio::test]
    async fn a_link_outlasts_lost_probes_and_a_client_may_pause() {
        let listener = bind(([127, 0, 0, 1], 0).into(), "").unwrap();
        let link = connect(&listener.local_addr().unwrap().to_string(), None).await.unwrap();
        let link = SockRef::from(&link);
        // With such a limit, Linux would end the connection at the first lost probe past it.
        assert_eq!((link.tcp_keepalive_retries().unwrap(), link.tcp_user_timeout().unwrap()), (4, None));
        let (client, _) = accept(&listener, Patience::CLIENT).await;
        assert_eq!(SockRef::from(&client).tcp_user_timeout().unwrap(), None);
    }
}
