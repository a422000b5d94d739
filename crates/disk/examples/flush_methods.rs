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
fn write(path: &Path, space: Space, io: Io, bytes: usize, rate: u32, seconds: u32) -> Vec<Duration> {
    let flags = if io == Io::Direct { OFlags::DIRECT | OFlags::DSYNC } else { OFlags::empty() };
    let file = File::options().create_new(true).write(true).custom_flags(flags.bits() as i32).open(path).unwrap();
    let buffer = vec![7; 4 << 20];
    let buffer = &buffer[buffer.as_ptr().align_offset(4096)..];
    let (start, mut end, mut len, mut zeroed) = (Instant::now(), 0, 0, 0);
    let mut waits = Vec::new();
    for turn in 0..rate * seconds {
        std::thread::sleep((start + Duration::from_secs(1) * turn / rate).saturating_duration_since(Instant::now()));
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
    for io in [Io::Buffered, Io::Padded, Io::Direct] {
        for space in [Space::Grow, Space::Reserve, Space::Zero(128 << 10), Space::Zero(1 << 20)] {
            let (folder, start) = (tempfile::tempdir_in(&args[1]).unwrap(), Instant::now());
            let mut waits: Vec<Duration> = std::thread::scope(|scope| {
                let paths = (0..WRITERS).map(|writer| folder.path().join(writer.to_string()));
                let spawn = |path: std::path::PathBuf| scope.spawn(move || write(&path, space, io, bytes as usize, rate, seconds));
                paths.map(spawn).collect::<Vec<_>>().into_iter().flat_map(|writer| writer.join().unwrap()).collect()
            });
            let reached = f64::from(rate * seconds) / start.elapsed().as_secs_f64();
            waits.sort_unstable();
            let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|at| waits[(waits.len() - 1) * at / 1000].as_micros());
            println!("{io:?} {space:?}: {reached:.0}/s p50 {p50} p99 {p99} p99.9 {p999} max {max} µs");
            drop(folder);
            std::thread::sleep(Duration::from_millis(500));
        }
    }
}
