//! Reads a workload file, and names the file, the line and the cure of the first mistake in it.
//!
//! A file may extend another. Its keys and `[network]` keys replace the base's, a section replaces
//! the base's section of the same name, and other sections are added.

use super::Workload;
use super::validate::{At, Mistake};
use anyhow::{Context, Result, anyhow, ensure};
use std::path::Path;
use toml::de::DeTable;
use toml::{Table, Value};

const MOST_BASES: usize = 8;

impl Workload {
    pub fn read(path: &Path) -> Result<Self> {
        Ok(read(path, 0)?.0)
    }

    /// `path` is for messages, and for finding a base.
    pub fn parse(path: &Path, text: &str) -> Result<Self> {
        Ok(parse(path, text, 0)?.0)
    }
}

fn read(path: &Path, depth: usize) -> Result<(Workload, Table)> {
    let cure = || format!("cannot read the workload file {}", path.display());
    parse(path, &std::fs::read_to_string(path).with_context(cure)?, depth)
}

fn parse(path: &Path, text: &str, depth: usize) -> Result<(Workload, Table)> {
    let text = text.trim_start_matches('\u{feff}');
    let place = |offset: Option<usize>| {
        let line = 1 + text.bytes().take(offset.unwrap_or(0)).filter(|byte| *byte == b'\n').count();
        format!("{}, line {line}", path.display())
    };
    let misread = |error: toml::de::Error| {
        anyhow!("{}: {}", place(error.span().map(|span| span.start)), error.message().trim_end())
    };
    let (alone, own): (Workload, Table) =
        (toml::from_str(text).map_err(misread)?, text.parse().map_err(misread)?);
    let whole = match &alone.extends {
        None => own.clone(),
        Some(base) => {
            let here = place(offset(text, "", 0, "extends"));
            ensure!(
                depth < MOST_BASES,
                "{here}: the files extend each other in a circle: remove one `extends`"
            );
            let base = path.with_file_name("").join(base);
            ensure!(
                base.is_file(),
                "{here}: there is no file {}: give a path from this file's folder",
                base.display()
            );
            extend(read(&base, depth + 1)?.1, &own)
        }
    };
    let workload: Workload = whole.clone().try_into().map_err(misread)?;
    let Err(Mistake { at: At(section, nth), key, cure }) = workload.check() else {
        return Ok((workload, whole));
    };
    let own_nth = match whole.get(section).and_then(|tables| tables.get(nth)) {
        None => Some(0),
        Some(table) => own
            .get(section)
            .and_then(Value::as_array)
            .and_then(|own| own.iter().rposition(|own| own.to_string() == table.to_string())),
    };
    Err(match own_nth {
        Some(nth) => anyhow!("{}: `{key}` {cure}", place(offset(text, section, nth, key))),
        None => {
            anyhow!("{}: in the base's [[{section}]], `{key}` {cure}", place(offset(text, "", 0, "extends")))
        }
    })
}

fn extend(mut base: Table, own: &Table) -> Table {
    for (key, value) in own {
        match (base.get_mut(key), value.clone()) {
            (Some(Value::Table(old)), Value::Table(new)) => old.extend(new),
            (Some(Value::Array(tables)), Value::Array(new)) => {
                let mut replaceable: Vec<_> = tables.iter().map(|table| table.get("name").cloned()).collect();
                for table in new {
                    match replaceable
                        .iter()
                        .position(|name| name.is_some() && name.as_ref() == table.get("name"))
                    {
                        Some(at) => (tables[at], replaceable[at]) = (table, None),
                        None => tables.push(table),
                    }
                }
            }
            (_, value) => drop(base.insert(key.clone(), value)),
        }
    }
    base
}

/// Where a key is in the text, or else its table.
fn offset(text: &str, section: &str, nth: usize, key: &str) -> Option<usize> {
    let document = DeTable::parse(text).ok()?;
    let Some(section) = document.get_ref().get(section) else {
        return Some(document.get_ref().get(key)?.span().start);
    };
    let table = section.get_ref().get(nth).unwrap_or(section);
    Some(table.get_ref().get(key).unwrap_or(table).span().start)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOUND: &str = "seconds = 3\n[network]\nnodes = 3\n\n[[namespaces]]\nname = \"room\"\n\n\
        [[writes]]\nname = \"bids\"\nto = \"room\"\nrate = 10\n\n[[faults]]\nat = 1\ndo = \"kill\"\n";

    #[test]
    fn a_byte_order_mark_and_crlf_change_nothing() {
        let windows = format!("\u{feff}{}", SOUND.replace('\n', "\r\n"));
        let read = |text| format!("{:?}", Workload::parse("w.toml".as_ref(), text).unwrap());
        assert_eq!(read(&windows), read(SOUND));
    }

    #[test]
    fn a_mistake_names_its_file_line_and_cure() {
        for (right, wrong, line, cure) in [
            ("rate =", "rat =", 11, "expected one of `name`, `to`, `keys`, `rate`"),
            ("to = \"room\"", "to = \"Room\"", 10, "use one of: room"),
            ("\"kill\"", "\"Kill\"", 15, "expected one of `kill`"),
            ("at = 1", "at = 9", 14, "make it from 0 to 3"),
            ("nodes = 3", "nodes = 2", 3, "make it from 3 to"),
            ("rate = 10\n", "", 8, "give a `rate`"),
            ("rate = 10", "rate = nan", 11, "make it from 0 to"),
            ("seconds = 3", "\nseconds = -1", 2, "make it from 0.1"),
            ("\"kill\"", "\"slow-disk\"", 13, "`ms` is missing"),
        ] {
            let error =
                Workload::parse("w.toml".as_ref(), &SOUND.replace(right, wrong)).unwrap_err().to_string();
            assert!(error.starts_with(&format!("w.toml, line {line}: ")) && error.contains(cure), "{error}");
        }
    }

    #[test]
    fn a_file_extends_its_base_and_mistakes_keep_their_own_lines() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("base.toml"), SOUND).unwrap();
        let path = folder.path().join("w.toml");
        let text = "extends = 'base.toml'\nnetwork.sites = 2\n[[writes]]\nname = 'bids'\nto = 'room'\nrate = 20\n\
            [[faults]]\nat = 2\ndo = 'freeze'\n";
        let workload = Workload::parse(&path, text).unwrap();
        assert_eq!((workload.seconds, workload.network.nodes, workload.network.sites), (3.0, 3, 2));
        assert_eq!((workload.writes.len(), workload.writes[0].rate, workload.faults.len()), (1, 20.0, 2));

        let error = |right, wrong| {
            std::fs::write(&path, text.replace(right, wrong)).unwrap();
            Workload::read(&path).unwrap_err().to_string()
        };
        assert!(error("at = 2", "at = 4").contains("w.toml, line 8: `at` is 4"));
        assert!(
            error("network.sites = 2", "seconds = 0.5").contains("line 1: in the base's [[faults]], `at`")
        );
        assert!(error("base.toml", "bass.toml").contains("line 1: there is no file"));
        assert!(error("base.toml", "w.toml").contains("in a circle"));
    }
}
