//! What a client may conclude about a close, from one head and the answers that come after it.

use super::{json::bytes, publish};
use crate::room::*;
use keelway_format::*;
use keelway_log::{ClosingBounds, ClosingState};
use serde_json::{Value, json};

const OPEN: Option<bool> = Some(false);
const CLOSED: Option<bool> = Some(true);
const UNKNOWN: Option<bool> = None;

fn at(second: u64) -> Time {
    START.plus_ms(1000 * second)
}

struct Case {
    room: Room,
    bounds: ClosingBounds,
    steps: Vec<Value>,
}

impl Case {
    /// A lot that closes at 10 s and keeps data for 1,000 s. A bid at 5 s has extended it to 65 s, unless it came first.
    fn new(bid_is_first: bool) -> Self {
        let mut case = Self { room: Room::new(), bounds: ClosingBounds::default(), steps: Vec::new() };
        let rules =
            [Setting::CloseAt(Some(at(10))), Setting::MaxAge(Some(1_000_000)), Setting::Extend(Some(60_000))];
        let mut actions = [Action::change(Change::set(rules)), bid()];
        actions.rotate_left(bid_is_first.into());
        case.room.time = at(5);
        actions.into_iter().for_each(|action| _ = case.room.must(&[OWNER], action));
        case
    }

    fn change(mut self, change: Change) -> Self {
        self.room.must(&[OWNER], Action::change(change));
        self
    }

    /// Gives the client an answer of this kind, from a committee of `era`.
    #[track_caller]
    fn tell(mut self, kind: &str, second: u64, era: Era, expected: Option<bool>) -> Self {
        self.room.time = at(second);
        let (head, mut entries) = (self.room.head().item, Vec::new());
        match kind {
            "policy" => {
                entries = self.room.policy_entries();
                self.bounds = ClosingBounds::new(&entries, &head, era);
            }
            "unread" => {
                entries.push(self.room.entries[self.bounds.unread().unwrap() as usize - 1].clone());
                self.bounds.learn(entries[0].time, era);
            }
            "entry" => {
                entries.extend(self.room.entries.last().cloned());
                self.bounds.see(&entries[0]);
            }
            "dropped" => self.bounds.learn_dropped(&head, era),
            _ => self.bounds.see_head(&head, era),
        }
        let ClosingState { closes_at, closed } = self.bounds.state();
        assert_eq!(closed, expected);
        let page = PolicyPage { entries, more: false, head: self.room.head() };
        self.steps
            .push(json!({"kind": kind, "era": era, "bytes": bytes(&page), "unread": self.bounds.unread(),
                               "closes_at": closes_at.map(|time| time.0), "closed": closed}));
        self
    }
}

#[test]
fn a_close_is_concluded_from_one_history() {
    let (lot, resume) = (|| Case::new(false), || Change::Resume { era: 1, open: true });
    let surveyed = || lot().tell("policy", 20, 0, OPEN).tell("unread", 20, 0, OPEN);
    let late = || lot().tell("policy", 2000, 0, UNKNOWN);
    let cases = [
        ("a head past the extension", surveyed().tell("head", 64, 0, OPEN).tell("head", 65, 0, CLOSED)),
        ("a head with more entries", surveyed().change(Change::CloseAt(None)).tell("head", 65, 0, OPEN)),
        ("the last bid has aged out", late().tell("dropped", 2000, 0, CLOSED)),
        (
            "a trim between two reads",
            late().change(Change::Trim { floor: 9 }).tell("dropped", 2000, 0, UNKNOWN),
        ),
        ("a recovery before the read", late().tell("unread", 2000, 1, UNKNOWN)),
        ("a recovery before the head", late().tell("dropped", 2000, 1, UNKNOWN)),
        ("a bid before the first extension", Case::new(true).tell("policy", 20, 0, CLOSED)),
        ("deleted", lot().change(Change::Delete).tell("policy", 6, 0, CLOSED).tell("head", 7, 1, CLOSED)),
        ("frozen", lot().tell("policy", 70, 1, UNKNOWN).tell("unread", 70, 1, UNKNOWN)),
        (
            "frozen, then resumed",
            surveyed().tell("head", 70, 1, UNKNOWN).change(resume()).tell("entry", 70, 1, CLOSED),
        ),
    ];
    publish(
        "closing",
        &json!({"cases": cases.map(|(name, case)| json!({"name": name, "steps": case.steps}))}),
    );
}
