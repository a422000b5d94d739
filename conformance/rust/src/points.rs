//! The writes that name a point in a log.

use keelway_client::format::{Action, Change, NsId, PublicKey, SecretKey};
use keelway_client::{Draft, Point, PointError};
use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
pub struct At {
    what: String,
    keys: Vec<PublicKey>,
    point: Value,
    era: Option<Value>,
}

impl At {
    pub fn draft(self, ns: NsId, key: &SecretKey, kept: Option<Point>) -> Result<Draft, PointError> {
        let read = |given: &Value| match given.as_str() {
            Some("kept") => kept.ok_or(PointError::Malformed),
            Some(text) => text.parse(),
            None => given.as_u64().map(Point::from).ok_or(PointError::Malformed),
        };
        let point = read(&self.point)?;
        let draft = match self.what.as_str() {
            "write" => Draft::data(ns, key, "next").expect(point),
            "revoke" => Draft::revoke_after(ns, key, self.keys, point),
            "trim" => Draft::trim(ns, key, point),
            _ => Draft::new(ns, key, Action::change(Change::Delete)).in_era_of(point.as_era()?),
        }?;
        match &self.era {
            Some(era) => draft.in_era_of(read(era)?.as_era()?),
            None => Ok(draft),
        }
    }
}
