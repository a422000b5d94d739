//! Keeps the parts of the node apart, which the compiler does not do within one crate.

use std::path::Path;

/// Each part, and all that it may name at the root of the crate.
const ALLOWED: &[(&str, &[&str])] = &[
    ("messages", &["messages"]),
    ("outbox.rs", &["message", "messages", "job", "Event", "Job", "Output", "PeerMessage", "Session"]),
    ("intake", &["intake", "job", "outbox", "Counters", "Tuning"]),
    ("edge", &["intake", "message", "messages", "outbox"]),
];

fn sources(path: &Path) -> Vec<String> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) => vec![std::fs::read_to_string(path).unwrap()],
    }
}

/// The first names of the paths that start at the crate's root, outside comments.
fn names(source: &str) -> Vec<String> {
    let code: String = source.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
    let first =
        |path: &str| path.trim().split(|c: char| !c.is_alphanumeric() && c != '_').next().map(String::from);
    let paths = code.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split('}').next().unwrap().split(',').collect(),
        None => vec![rest],
    });
    paths.filter_map(first).filter(|name| !name.is_empty()).collect()
}

#[test]
fn each_part_names_only_what_it_may() {
    assert_eq!(names("use crate::{a::B, C};\n// crate::d\nlet e = crate::f::g();"), ["a", "C", "f"]);
    for (part, allowed) in ALLOWED {
        for source in sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(part)) {
            for name in names(&source) {
                assert!(allowed.contains(&name.as_str()), "{part} must not use crate::{name}");
            }
        }
    }
}
