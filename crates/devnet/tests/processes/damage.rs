//! The advice for a damaged data folder works, and destroys nothing.

use crate::support::{BINARY, Net, eventually};
use keelway_format::Action;
use std::fs;
use std::process::Command;

#[test]
fn a_new_disk_replaces_data_that_opens_but_is_damaged_and_keeps_it_aside() {
    let net = Net::start(3);
    let (ns, devnet) = (net.create("auction", true), &net.devnet);
    let node = &devnet.nodes()[2];
    net.save(2, ns, Action::data("needle"));
    let segments = || fs::read_dir(node.data.join("journal")).unwrap().map(|entry| entry.unwrap().path());
    let (mut damaged, mut sealed) = (None, Vec::new());
    // A start reads only the segments since the last checkpoint, so the needle must lie before those.
    eventually("the node starts over the damage", || {
        devnet.kill(2).unwrap();
        // Damage to the last flush is cut as a torn write, so only segments that a start has ended are used.
        for path in std::mem::replace(&mut sealed, segments().collect()) {
            let sound = fs::read(&path).unwrap_or_default();
            let Some(at) = sound.windows(6).position(|bytes| bytes == b"needle") else { continue };
            let bytes = [&sound[..at], b"N", &sound[at + 1..]].concat();
            fs::write(&path, &bytes).unwrap();
            if devnet.start_node(2, false).is_ok() {
                assert!(fs::read(&path).unwrap() == bytes, "the start has cut the damage");
                damaged = Some((path.file_name().unwrap().to_owned(), bytes));
                return true;
            }
            fs::write(&path, sound).unwrap();
        }
        devnet.start_node(2, false).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(1));
        false
    });
    devnet.kill(2).unwrap();

    let mut command = Command::new(BINARY);
    let mut renewed =
        command.args(["node", "run", "--new-disk", "--config"]).arg(&node.config).spawn().unwrap();
    eventually("the node starts or gives up", || {
        devnet.status(2).is_ok() || renewed.try_wait().unwrap().is_some()
    });
    let gave_up = renewed.try_wait().unwrap();
    renewed.kill().unwrap();
    renewed.wait().unwrap();
    assert_eq!(gave_up, None);
    let (name, bytes) = damaged.unwrap();
    assert!(fs::read(node.data.join("set-aside-1/journal").join(name)).unwrap() == bytes);
    assert_eq!(net.payloads(0, ns), ["needle"]);
}
