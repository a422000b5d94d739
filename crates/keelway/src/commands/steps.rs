//! The ID that an unfinished `ns create` prints.
//!
//! No one write can speak for the whole, since a run with other flags may have saved any of its steps. So the ID
//! lists them, as in `creation-SUM:public=MARK,listing=CATALOG`, and `fate` asks about each. Any text can be a
//! write's name, so SUM is a hash of the rest, which no name has by chance.

use super::closing::{self, Waits};
use crate::values;
use keelway_format::{Action, Change, Entry, NsId, Setting};
use std::time::Duration;

const LISTING: &str = "listing";

pub enum Step<'a> {
    /// `mark` tells the value that was asked for from others.
    Setting {
        name: &'a str,
        mark: &'a str,
    },
    Listing {
        catalog: NsId,
    },
}

/// None if the creation is a single write.
pub fn id(settings: &[Setting], waits: Waits, catalog: Option<NsId>) -> Option<String> {
    let setting = |setting: &Setting| match waits.of(setting) {
        Some(wait) => format!("{}=in{}", setting.name(), values::millis(wait)),
        None => format!("{}={}", setting.name(), value_mark(setting)),
    };
    let steps =
        Vec::from_iter(settings.iter().map(setting).chain(catalog.map(|ns| format!("{LISTING}={ns}"))));
    (!steps.is_empty()).then(|| sealed(&steps.join(",")))
}

fn sealed(steps: &str) -> String {
    format!("creation-{}:{steps}", mark_of(&Action::data(steps.to_owned())))
}

pub fn parse(id: &str) -> Option<Vec<Step<'_>>> {
    let (_, steps) = id.split_once(':').filter(|(_, steps)| sealed(steps) == id)?;
    let steps = steps.split(',').map(|step| match step.split_once('=')? {
        (LISTING, catalog) => Some(Step::Listing { catalog: catalog.parse().ok()? }),
        (name, mark) => Some(Step::Setting { name, mark }),
    });
    steps.collect()
}

/// Whether this setting of the entry has the value that `mark` stands for.
pub fn fits(entry: &Entry, setting: &Setting, mark: &str) -> bool {
    match mark.strip_prefix("in").and_then(|ms| ms.parse().ok()) {
        Some(ms) => closing::was_ahead(entry, setting, Duration::from_millis(ms)),
        None => value_mark(setting) == mark,
    }
}

fn value_mark(setting: &Setting) -> String {
    mark_of(&Action::change(Change::set([setting.clone()])))
}

fn mark_of(action: &Action) -> String {
    format!("{:.12}", action.content())
}
