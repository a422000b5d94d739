//! Node processes, which any process that knows the folder can find and signal.
//!
//! A node holds a lock on its pid file, which it is given as its standard input. The kernel frees
//! the lock when the node dies, so a stale file never leads to a signal for a stranger's process.

use crate::layout::DevNode;
use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(5);
/// Someone who only asks whether a node runs holds its lock for a moment.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

/// Waits for its standard input to close. Then it ends the rest of its process group, frozen or
/// not, and deletes the folder that it was given.
const JANITOR: &str = r#"trap '' HUP USR2; read -r _; kill -USR2 0; kill -CONT 0; sleep 1; rm -rf "$0""#;

pub fn pid(node: &DevNode) -> Option<u32> {
    look_up(node).ok()?
}

/// Fails if it cannot tell whether the node runs, as when this process is out of files.
fn look_up(node: &DevNode) -> io::Result<Option<u32>> {
    let file = match File::open(&node.pid_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let is_running = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    Ok(if is_running { io::read_to_string(file)?.trim().parse().ok() } else { None })
}

/// Starts `command` as `node`, in the process group `group`, or in its own if that is 0.
pub fn spawn(node: &DevNode, mut command: Command, group: i32) -> Result<Child> {
    let mut lock = File::options().create(true).append(true).open(&node.pid_file)?;
    if !wait_until(LOCK_PATIENCE, || Ok(lock.try_lock().is_ok()))? {
        bail!("{} is running already", node.name);
    }
    lock.set_len(0)?;
    let log = File::options().create(true).append(true).open(&node.log)?;
    command.stdin(lock.try_clone()?).stdout(log.try_clone()?).stderr(log).process_group(group);
    let child = command.spawn().with_context(|| format!("cannot run {}", command.get_program().display()))?;
    lock.write_all(format!("{}\n", child.id()).as_bytes())?;
    Ok(child)
}

/// Does nothing to a node that is not running.
pub fn signal(node: &DevNode, signal: Signal) -> Result<()> {
    let pid = look_up(node).with_context(|| format!("cannot tell whether {} runs", node.name))?;
    let Some(pid) = pid.and_then(|pid| Pid::from_raw(pid as i32)) else { return Ok(()) };
    match kill_process(pid, signal) {
        Err(rustix::io::Errno::SRCH) => Ok(()),
        result => result.with_context(|| format!("cannot signal {}", node.name)),
    }
}

/// Leads the process group of a network that must not outlive its owner, however the owner dies.
pub struct Janitor(Child);

impl Janitor {
    pub fn start(notes: &Path) -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", JANITOR]).arg(notes).process_group(0);
        Ok(Self(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }

    pub fn group(&self) -> i32 {
        self.0.id() as i32
    }
}

/// The owner is alive to clean up for itself.
impl Drop for Janitor {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Returns whether `done` came to hold in time.
pub fn wait_until(patience: Duration, mut done: impl FnMut() -> Result<bool>) -> Result<bool> {
    let began = Instant::now();
    while !done()? {
        if began.elapsed() > patience {
            return Ok(false);
        }
        std::thread::sleep(POLL.max(began.elapsed() / 50));
    }
    Ok(true)
}
