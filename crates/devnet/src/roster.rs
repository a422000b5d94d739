//! The roster's entry 1, which is also the proof that writes work.

use crate::Devnet;
use crate::process::wait_until;
use anyhow::{Result, ensure};
use keelway_format::{Action, Body, Time, WriteId, encode, limits};
use std::time::{Duration, SystemTime};

/// Safe to repeat: creating a namespace that exists is answered with its entry 1.
pub fn create(devnet: &Devnet, patience: Duration) -> Result<()> {
    let (steward, network) = (devnet.steward()?, devnet.network());
    let url = format!("{}/v1/ns/{network}/writes?timeout=3s", devnet.nodes()[0].url);
    let mut last_answer = String::new();
    let saved = wait_until(patience, || {
        let now = Time(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let id = WriteId::Auto { deadline: now.plus_ms(limits::DEFAULT_DEADLINE_MS), nonce: rand::random() };
        let write =
            Body::new(network, id, Action::Create(Box::new((**devnet.founding()).clone()))).sign(&steward);
        let mut answer = match devnet.http.post(&url).send(encode(&write)) {
            Err(ureq::Error::Timeout(_)) => return Ok(false),
            answer => answer?,
        };
        last_answer = answer.body_mut().read_to_string()?;
        let status = answer.status();
        ensure!(!status.is_client_error(), "the roster's first entry was turned away: {last_answer}");
        Ok(status.is_success())
    })?;
    ensure!(saved, "the roster's first entry was not saved: {last_answer}");
    Ok(())
}
