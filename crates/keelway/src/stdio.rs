//! Standard input and output that wait, even if the program that started this one made them non-blocking.
//!
//! That flag is shared with the parent, so it cannot simply be cleared.

use rustix::event::{PollFd, PollFlags, poll};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;

pub struct Waiting<T>(pub T);

pub fn await_ready(file: &impl AsFd, ready: PollFlags) -> io::Result<()> {
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(file, ready)], None))?;
    Ok(())
}

impl<T: AsFd> Waiting<T> {
    fn retry<R>(&mut self, ready: PollFlags, mut call: impl FnMut(&mut T) -> io::Result<R>) -> io::Result<R> {
        loop {
            match call(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => await_ready(&self.0, ready)?,
                result => return result,
            }
        }
    }
}

impl<T: AsFd + Read> Read for Waiting<T> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.retry(PollFlags::IN, |file| file.read(into))
    }
}

impl<T: AsFd + Write> Write for Waiting<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry(PollFlags::OUT, |file| file.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry(PollFlags::OUT, Write::flush)
    }
}
