use super::pieces::WINDOW_BYTES;
use super::strands::UNUSED_FOR;
use super::*;
use crate::tcp::{Control, Path};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::pin::Pin;
use std::sync::Arc;
use tokio::io::{AsyncRead, AsyncWrite};

/// One direction of a made-up connection.
#[derive(Default)]
struct Pipe {
    flying: Vec<u8>,
    arrived: Vec<u8>,
    is_closed: bool,
    is_cut: bool,
    has_news: bool,
    path: Path,
    looks: usize,
    controls: Vec<Control>,
}

type Pipes = [Arc<Mutex<Pipe>>; 2];

/// It sends on the first pipe, and reads the second.
struct End(Pipes);

impl Carrier for End {
    fn path(&self) -> Path {
        let mut pipe = self.0[0].lock();
        pipe.looks += 1;
        Path { unsent_bytes: pipe.path.unsent_bytes + pipe.flying.len(), ..pipe.path }
    }

    fn set_urgent(&self, _: bool, _: &Tick) {}

    fn prefer(&self, control: Control) {
        self.0[0].lock().controls.push(control);
    }

    fn reset(self) {
        let pipe = &mut *self.0[0].lock();
        (pipe.flying, pipe.is_closed) = (Vec::new(), !pipe.is_cut);
    }
}

impl AsyncRead for End {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let pipe = &mut *self.0[1].lock();
        let len = pipe.arrived.len().min(out.remaining());
        out.put_slice(pipe.arrived.drain(..len).as_slice());
        if len > 0 || pipe.is_closed { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}

impl AsyncWrite for End {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let pipe = &mut *self.0[0].lock();
        let len = bytes.len().min(50_000usize.saturating_sub(pipe.flying.len() + pipe.arrived.len()));
        pipe.flying.extend(&bytes[..len]);
        if len > 0 { Poll::Ready(Ok(len)) } else { Poll::Pending }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

struct Pair {
    ends: [Braid<End>; 2],
    pipes: Vec<Pipes>,
    written: [Vec<u8>; 2],
    read: [Vec<u8>; 2],
    tick: Tick,
}

fn connect() -> (Pipes, [End; 2]) {
    let [there, back]: Pipes = Default::default();
    let ends = [End([there.clone(), back.clone()]), End([back.clone(), there.clone()])];
    ([there, back], ends)
}

impl Pair {
    fn new() -> Self {
        let ((pipes, ends), (written, read)) = (connect(), Default::default());
        Self {
            ends: ends.map(|end| Braid::new(end, &[], &[])),
            pipes: vec![pipes],
            written,
            read,
            tick: Tick::new().unwrap(),
        }
    }

    fn add(&mut self, id: u64) {
        let (pipes, ends) = connect();
        self.pipes.push(pipes);
        self.ends.iter_mut().zip(ends).for_each(|(braid, end)| braid.add(StrandId(id), end, &self.tick));
    }

    fn write(&mut self, end: usize, bytes: &[u8]) -> usize {
        let written = self.ends[end].poll_write(&mut Context::from_waker(Waker::noop()), bytes);
        let len = if let Poll::Ready(len) = written { len.unwrap() } else { 0 };
        self.written[end].extend(&bytes[..len]);
        len
    }

    fn read(&mut self, end: usize, most: usize) -> Poll<io::Result<()>> {
        let mut buffer = vec![0; most];
        let mut out = ReadBuf::new(&mut buffer);
        let read = self.ends[end].poll_read(&mut Context::from_waker(Waker::noop()), &mut out);
        self.read[end].extend(out.filled());
        read
    }

    fn carry(&self, strand: usize, way: usize, most: usize) {
        let Pipe { flying, arrived, is_cut, has_news, .. } = &mut *self.pipes[strand][way].lock();
        *has_news |= !*is_cut && !flying.is_empty();
        arrived.extend(flying.drain(..if *is_cut { 0 } else { most.min(flying.len()) }));
    }

    /// Nothing more gets through, not even a reset.
    fn cut(&self, strand: usize) {
        for mut pipe in self.pipes[strand].iter().map(|pipe| pipe.lock()) {
            (pipe.is_cut, pipe.path.timeouts) = (true, 2);
        }
    }

    fn settle(&mut self) {
        let mut is_moving = true;
        while std::mem::take(&mut is_moving) {
            (0..2 * self.pipes.len()).for_each(|at| self.carry(at / 2, at % 2, usize::MAX));
            let has_arrived =
                self.pipes.iter().flatten().any(|pipe| std::mem::take(&mut pipe.lock().has_news));
            for end in 0..2 {
                while self.read(end, 1 << 14).map(Result::unwrap).is_ready()
                    || !self.ends[end].take_asides().is_empty()
                {}
            }
            let mut pipes = self.pipes.iter().flatten().map(|pipe| pipe.lock());
            is_moving = has_arrived || pipes.any(|pipe| !pipe.is_cut && !pipe.flying.is_empty());
        }
    }

    /// Lets so much time pass, as the wire does.
    async fn wait(&mut self, time: Duration) {
        let end = Instant::now() + time;
        while let Some(due) = self.ends.iter().filter_map(Braid::deadline).min().filter(|due| *due <= end) {
            tokio::time::sleep_until(due).await;
            self.ends.iter_mut().for_each(|braid| braid.handle_deadline(Instant::now()));
            self.settle();
        }
        tokio::time::sleep_until(end).await;
    }

    fn is_level(&self) -> bool {
        self.read[0] == self.written[1] && self.read[1] == self.written[0]
    }

    fn strands(&self) -> [usize; 2] {
        self.ends.each_ref().map(|braid| braid.strands.len())
    }
}

const FULL: Path = Path {
    window_packets: 40,
    flying_packets: 40,
    unacknowledged_packets: 40,
    unsent_bytes: 0,
    packet_bytes: 1_448,
    delivered_packets: 0,
    lost_packets: 0,
    timeouts: 0,
    silence: Duration::ZERO,
    round_trip: Duration::from_millis(31),
    least_round_trip: Duration::from_millis(30),
};
const IDLE: Path = Path { flying_packets: 0, unacknowledged_packets: 0, ..FULL };

#[tokio::test(start_paused = true)]
async fn both_streams_arrive_once_and_in_order_whatever_becomes_of_all_strands_but_one() {
    for seed in 0..200 {
        let (mut pair, mut random) = (Pair::new(), ChaCha8Rng::seed_from_u64(seed));
        let noise = Vec::from_iter((0..80_000).map(|_| random.random::<u8>()));
        for _ in 0..600 {
            let (end, strand) = (random.random_range(0..2), random.random_range(0..pair.pipes.len()));
            let len = 1 + (random.random_range(0..40_000) >> random.random_range(0..12));
            let is_sound = |pipes: &Pipes| !pipes[0].lock().is_cut;
            let others = pair.pipes.iter().enumerate().filter(|(at, pipes)| *at != strand && is_sound(pipes));
            match random.random_range(0..100) {
                0 | 1 if pair.pipes.len() < MOST_STRANDS => pair.add(random.random_range(2..u64::MAX)),
                2 if others.count() > 0 => pair.cut(strand),
                3..5 => pair.ends[end].review(Instant::now()),
                5 => pair.ends[end].send_aside(b"a ping"),
                6 => _ = pair.ends[end].take_asides(),
                7..10 => {
                    tokio::time::advance(Duration::from_millis(random.random_range(0..60))).await;
                    pair.ends[end].handle_deadline(Instant::now());
                }
                10..15 => {
                    let path = &mut pair.pipes[strand][end].lock().path;
                    let silence = Duration::from_millis(random.random_range(0..90));
                    let (timeouts, delivered_packets) = (path.timeouts, path.delivered_packets + 500);
                    *path = Path { flying_packets: len % 50, silence, timeouts, delivered_packets, ..FULL };
                }
                15..40 => _ = pair.write(end, &noise[random.random_range(0..40_000)..][..len]),
                40..60 => _ = pair.read(end, len).map(Result::unwrap),
                _ => pair.carry(strand, end, len),
            }
        }
        // As the wire does. Each review may find one more strand stuck.
        for end in [0, 1].repeat(MOST_STRANDS) {
            pair.ends[end].review(Instant::now());
            (0..pair.ends[end].take_wanted()).for_each(|_| pair.add(random.random_range(2..u64::MAX)));
            pair.settle();
        }
        assert!(pair.is_level() && !pair.read[0].is_empty(), "seed {seed}");
    }
}

#[test]
fn a_stream_of_several_windows_needs_no_answer_and_waits_for_its_reader() {
    let mut pair = Pair::new();
    for _ in 0..3 {
        assert_eq!(pair.write(0, &vec![7; 2 * WINDOW_BYTES]).div_ceil(1 << 20), 4);
        assert_eq!(pair.write(0, b"more"), 0);
        pair.settle();
    }
    assert!(pair.is_level());
}

/// A pair whose first strand has had this path for half a second, in which it delivered so many packets in each
/// millisecond, and writes waited.
async fn strained(path: Path, packets: u32) -> Pair {
    let mut pair = Pair::new();
    pair.pipes[0][0].lock().path = path;
    for _ in 0..500 {
        pair.pipes[0][0].lock().path.delivered_packets += packets;
        pair.write(0, &[0; LOOK_BYTES]);
        pair.settle();
        pair.wait(Duration::from_millis(1)).await;
    }
    pair
}

#[tokio::test(start_paused = true)]
async fn only_a_long_path_that_would_carry_more_gets_more_strands() {
    let wanted = async |path, packets| strained(path, packets).await.ends[0].take_wanted();
    let short = Duration::from_micros(90);
    let others = [
        (Path { flying_packets: 0, unsent_bytes: 9_000, ..FULL }, 1),
        (
            Path { window_packets: 140, flying_packets: 140, round_trip: Duration::from_millis(140), ..FULL },
            1,
        ),
        (Path { round_trip: short, least_round_trip: short, ..FULL }, 400),
    ];
    assert_eq!(wanted(FULL, 1).await, 1);
    for (path, packets) in others {
        assert_eq!(wanted(path, packets).await, 0);
    }
}

/// A strained pair with two more strands, which are idle.
async fn widened() -> Pair {
    let mut pair = strained(FULL, 4).await;
    for id in [2, 3] {
        pair.add(id);
        pair.pipes.last().unwrap()[0].lock().path = IDLE;
    }
    pair.settle();
    pair.wait(Duration::from_millis(2)).await;
    pair
}

#[tokio::test(start_paused = true)]
async fn pieces_pass_a_full_strand_and_strands_that_go_unused_are_closed() {
    let mut pair = widened().await;
    assert_eq!(pair.write(0, &[0; 70_000]), 70_000);
    assert_eq!([0, 1, 2].map(|strand| pair.ends[0].strands[strand].is_used), [false, true, true]);
    let controls = [0, 1].map(|strand| pair.pipes[strand][0].lock().controls.clone());
    assert_eq!(controls, [[Control::Steady], [Control::Tolerant]]);
    pair.pipes[0][0].lock().path = IDLE;
    for strands in [3, 1] {
        pair.settle();
        pair.wait(UNUSED_FOR * 2 / 3).await;
        assert!(pair.is_level() && pair.strands() == [strands; 2]);
    }
    assert_eq!(pair.ends.each_ref().map(Braid::deadline), [None; 2]);
}

#[tokio::test(start_paused = true)]
async fn the_last_pieces_of_a_strand_that_stalls_go_again_on_another() {
    let mut pair = widened().await;
    pair.write(0, &[7; 10_000]);
    pair.pipes[1][0].lock().is_cut = true;
    for (silence_ms, is_level) in [(30, false), (60, true)] {
        pair.pipes[1][0].lock().path = Path { silence: Duration::from_millis(silence_ms), ..FULL };
        pair.wait(Duration::from_millis(10)).await;
        assert_eq!((pair.is_level(), pair.strands()), (is_level, [3, 3]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_strand_that_replaces_the_first_is_made_steady() {
    let mut pair = widened().await;
    pair.pipes[0][1].lock().is_closed = true;
    pair.settle();
    pair.wait(Duration::from_millis(2)).await;
    pair.write(0, b"a batch");
    assert_eq!(pair.pipes[1][0].lock().controls, [Control::Tolerant, Control::Steady]);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waited_for_the_window_goes_on_once_its_strand_has_room() {
    let mut pair = strained(FULL, 0).await;
    let wide = Path { window_packets: 100_000, ..FULL };
    pair.pipes[0][0].lock().path = wide;
    pair.wait(Duration::from_millis(2)).await;
    assert_eq!(pair.write(0, &vec![7; 2 * WINDOW_BYTES]).div_ceil(1 << 20), 4);
    tokio::time::advance(Duration::from_millis(2)).await;
    assert_eq!(pair.write(0, b"more"), 0);
    pair.pipes[0][0].lock().path = FULL;
    pair.settle();
    pair.wait(DIAL_FOR).await;
    assert!(pair.is_level() && pair.ends[0].writer.is_some());
    pair.pipes[0][0].lock().path = wide;
    pair.wait(Duration::from_millis(2)).await;
    assert!(pair.ends[0].writer.is_none());
}

#[tokio::test(start_paused = true)]
async fn an_aside_passes_a_stream_that_waits() {
    let mut pair = strained(FULL, 0).await;
    assert_eq!(pair.write(0, b"a batch"), 0);
    pair.ends[0].send_aside(b"a vote");
    assert!(pair.read(0, 99).is_pending());
    pair.carry(0, 0, usize::MAX);
    assert!(pair.read(1, 99).is_pending());
    assert_eq!(pair.ends[1].take_asides(), [b"a vote"]);
}

#[tokio::test(start_paused = true)]
async fn a_quiet_braid_has_no_deadline_and_asks_the_kernel_nothing() {
    let mut pair = Pair::new();
    for end in [0, 1, 1, 1].repeat(20) {
        pair.write(end, &[0; 400]);
        pair.settle();
        assert_eq!(pair.ends.each_ref().map(Braid::deadline), [None; 2]);
        pair.wait(Duration::from_secs(3)).await;
    }
    assert!(pair.pipes[0].iter().map(|pipe| pipe.lock()).all(|pipe| pipe.looks + pipe.controls.len() == 0));
}

#[tokio::test(start_paused = true)]
async fn a_braid_that_is_cut_keeps_asking_for_a_strand_and_goes_on_as_that_gets_through() {
    for (len, dials) in [(10, 2), (10_000, 16)] {
        let mut pair = Pair::new();
        pair.cut(0);
        (0..UNHEARD_PIECES).for_each(|_| _ = pair.write(0, &vec![7; len]));
        pair.write(1, b"an answer");
        pair.wait(2 * DIAL_FOR).await;
        assert_eq!(pair.ends[0].take_wanted(), dials);
        pair.add(2);
        pair.settle();
        assert!(pair.is_level() && pair.strands() == [1, 1]);
        pair.wait(2 * DIAL_FOR).await;
        assert_eq!((pair.ends[0].deadline(), pair.ends[0].take_wanted()), (None, 0));
    }
}

#[test]
fn a_braid_ends_with_its_last_strand_or_when_its_peer_hangs_up_on_the_way_out_of_a_cut() {
    let mut pair = Pair::new();
    pair.write(1, b"last words");
    pair.carry(0, 1, usize::MAX);
    pair.pipes[0][1].lock().is_closed = true;
    assert!(matches!([pair.read(0, 99), pair.read(0, 99)], [Poll::Ready(Ok(())), Poll::Ready(Err(_))]));
    assert!(pair.is_level());

    let mut pair = Pair::new();
    pair.cut(0);
    pair.write(0, b"a vote");
    pair.add(2);
    pair.pipes[1][1].lock().is_closed = true;
    assert!(matches!(pair.read(0, 99), Poll::Ready(Err(_))));
}

#[test]
fn a_peer_that_leaves_a_gap_cannot_send_more_than_the_window() {
    let (mut sender, mut receiver) = (Pieces::default(), Pieces::default());
    let mut piece = sender.cut(&[0; PIECE_BYTES], StrandId(1)).to_vec();
    let taken = (1..1000u64).take_while(|number| {
        piece[..8].copy_from_slice(&number.to_le_bytes());
        receiver.hear(&mut &piece[..]).is_ok()
    });
    assert_eq!((taken.count() * PIECE_BYTES).div_ceil(1 << 20), 4);
}
