//! System calls that are interrupted. The test is alone in its binary, because it starts a child.

use keelway_store::Segment;
use std::process::Command;

/// Runs itself under `strace`, which interrupts the first call of each kind.
#[test]
fn an_interrupted_call_is_made_again() {
    const FOLDER: &str = "KEELWAY_TEST_FOLDER";
    if let Some(folder) = std::env::var_os(FOLDER).map(std::path::PathBuf::from) {
        let files = keelway_disk::open(&folder.join("data"), &folder.join("notes")).unwrap().files;
        files.free_bytes().unwrap();
        files.create(Segment(1), b"head").unwrap();
        return files.write(Segment(1), 4, b"more").unwrap();
    }
    let folder = tempfile::tempdir().unwrap();
    let strace = || {
        let mut strace = Command::new("strace");
        strace.args(["-f", "--trace=fallocate,statfs", "--inject=fallocate,statfs:error=EINTR:when=1"]);
        strace
    };
    if !strace().arg("true").output().is_ok_and(|run| run.status.success()) {
        return eprintln!("skipped: strace does not run here");
    }
    let run = strace().arg(std::env::current_exe().unwrap()).env(FOLDER, folder.path()).output().unwrap();
    let calls = String::from_utf8_lossy(&run.stderr);
    assert!(run.status.success() && calls.matches("INJECTED").count() >= 2, "{calls}");
}
