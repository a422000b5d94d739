//! Lists every mark in the crates that the simulator runs, so that a sweep can say which it missed.

use std::{collections::BTreeSet, env, fs, io, path::Path};

const CRATES: [&str; 11] =
    ["recover", "format", "log", "raft", "store", "protocol", "peer", "feed", "gateway", "member", "core"];

fn main() -> io::Result<()> {
    let mut marks = BTreeSet::new();
    for name in CRATES {
        let folder = format!("../{name}/src");
        println!("cargo::rerun-if-changed={folder}");
        collect(Path::new(&folder), &mut marks)?;
    }
    let out = env::var("OUT_DIR").expect("cargo sets OUT_DIR");
    fs::write(Path::new(&out).join("marks.txt"), Vec::from_iter(marks).join("\n"))
}

fn collect(path: &Path, marks: &mut BTreeSet<String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| collect(&entry?.path(), marks));
    }
    for call in fs::read_to_string(path)?.split("mark(").skip(1) {
        let mut depth = 1;
        let closes = |letter| {
            depth += i32::from(letter == '(') - i32::from(letter == ')');
            depth == 0
        };
        let argument = call.split(closes).next().unwrap_or_default();
        marks.extend(argument.split('"').skip(1).step_by(2).map(String::from));
    }
    Ok(())
}
