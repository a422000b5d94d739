//! Every rule is named by a test that removes it.

use std::collections::BTreeSet;
use std::path::Path;

/// Adds the names that the sources under `path` guard, and their other strings.
fn gather(path: &Path, rules: &mut BTreeSet<String>, named: &mut BTreeSet<String>) {
    if path.is_dir() && !path.ends_with("target") {
        path.read_dir().unwrap().for_each(|entry| gather(&entry.unwrap().path(), rules, named));
    } else if path.extension().is_some_and(|kind| kind == "rs") && !path.ends_with(file!()) {
        let text = std::fs::read_to_string(path).unwrap();
        let parts = Vec::from_iter(text.split('"'));
        for pair in parts.windows(2) {
            let call = pair[0].trim_end();
            if call.ends_with("rule(") && !call.ends_with("_rule(") {
                rules.insert(pair[1].into());
            } else if !call.ends_with("mark(") {
                named.insert(pair[1].into());
            }
        }
    }
}

#[test]
fn every_rule_has_a_trap() {
    let (mut rules, mut named) = Default::default();
    gather(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap(), &mut rules, &mut named);
    let untested = Vec::from_iter(rules.difference(&named));
    assert!(untested.is_empty(), "no test removes {untested:?}");
}
