//! Compares ways to make an append durable, with five writers on one disk.
//!
//! `flush_methods FOLDER BYTES FLUSHES_PER_SECOND SECONDS`

use rustix::fs::{FallocateFlags, OFlags, fallocate};
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

const WRITERS: usize = 5;
const RESERVE_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Space {
    Grow,
    Reserve,
    /// Zeros are written ahead in pieces of this size, as part of a flush.
    Zero(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Io {
    Buffered,
    /// Whole pages only, so that no page is written twice.
    Padded,
    Direct,
}

/// How long each flush took.
fn write(
    path: &Path,
    writer: usize,
    space: Space,
    io: Io,
    bytes: usize,
    rate: u32,
    seconds: u32,
) -> Vec<Duration> {
    let flags = if io == Io::Direct { OFlags::DIRECT | OFlags::DSYNC } else { OFlags::empty() };
    let file =
        File::options().create_new(true).write(true).custom_flags(flags.bits() as i32).open(path).unwrap();
    let buffer = vec![7; 4 << 20];
    let buffer = &buffer[buffer.as_ptr().align_offset(4096)..];
    let (start, mut end, mut len, mut zeroed) = (Instant::now(), writer as u64 * (52 << 10), 0, 0);
    let mut waits = Vec::new();
    for turn in 0..rate * seconds {
        std::thread::sleep(
            (start + Duration::from_secs(1) * turn / rate).saturating_duration_since(Instant::now()),
        );
        let began = Instant::now();
        if space != Space::Grow && end + RESERVE_BYTES / 2 > len {
            fallocate(&file, FallocateFlags::empty(), len, RESERVE_BYTES).unwrap();
            len += RESERVE_BYTES;
        }
        let (from, mut to) = match io {
            Io::Buffered => (end, end + bytes as u64),
            Io::Padded => (end, end + bytes.next_multiple_of(4096) as u64),
            Io::Direct => (end / 4096 * 4096, (end + bytes as u64).next_multiple_of(4096)),
        };
        end = if io == Io::Padded { to } else { end + bytes as u64 };
        if let Space::Zero(piece) = space
            && to > zeroed
        {
            to = to.next_multiple_of(piece as u64);
            zeroed = to;
        }
        file.write_all_at(&buffer[..(to - from) as usize], from).unwrap();
        if io != Io::Direct {
            file.sync_data().unwrap();
        }
        waits.push(began.elapsed());
    }
    waits
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let [bytes, rate, seconds] = [2, 3, 4].map(|at| args[at].parse::<u32>().unwrap());
    let zero = |kib: usize| Space::Zero(kib << 10);
    let buffered =
        [Space::Grow, Space::Reserve, zero(64), zero(128), zero(256)].map(|space| (Io::Buffered, space));
    let others = [
        (Io::Padded, Space::Reserve),
        (Io::Padded, zero(128)),
        (Io::Direct, Space::Reserve),
        (Io::Direct, zero(128)),
    ];
    for (io, space) in buffered.into_iter().chain(others) {
        let (folder, start) = (tempfile::tempdir_in(&args[1]).unwrap(), Instant::now());
        let waits: [Vec<Duration>; WRITERS] = std::thread::scope(|scope| {
            let spawn = |writer: usize| {
                let path = folder.path().join(writer.to_string());
                scope.spawn(move || write(&path, writer, space, io, bytes as usize, rate, seconds))
            };
            std::array::from_fn(spawn).map(|writer| writer.join().unwrap())
        });
        let reached = f64::from(rate * seconds) / start.elapsed().as_secs_f64();
        let majority = (0..waits[0].len()).map(|turn| {
            let mut turn = waits.each_ref().map(|waits| waits[turn]);
            *turn.select_nth_unstable(WRITERS / 2).1
        });
        println!(
            "{io:?} {space:?}: {reached:.0}/s, each {}, majority {}",
            spread(waits.concat()),
            spread(majority.collect())
        );
    }
}

fn spread(mut waits: Vec<Duration>) -> String {
    waits.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|at| waits[(waits.len() - 1) * at / 100].as_micros());
    format!("p50 {p50} p99 {p99} max {max} µs")
}
