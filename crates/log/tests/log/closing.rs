//! The soft close.

use crate::room::*;
use keelway_format::{Action, Change, Setting, Time};
use keelway_log::{ClosingBounds, Log};

#[test]
fn a_first_extension_counts_from_itself_if_there_is_data() {
    for (has_bid, closes_ms) in [(true, 602_000), (false, 8_000)] {
        let (mut room, closes_at) = (Room::new(), Some(START.plus_ms(closes_ms)));
        room.must(&[OWNER], Action::change(Change::CloseAt(Some(START.plus_ms(8_000)))));
        if has_bid {
            room.must(&[OWNER], bid());
        }
        room.time = START.plus_ms(2_000);
        room.must(&[OWNER], Action::change(Change::set([Setting::Extend(Some(600_000))])));
        assert_eq!(room.policy().closing_time(), closes_at);

        // A row that 0.4.0 stored has no time for its last data.
        let restored =
            Log::restore(room.network(), room.ns(), room.log.tree().clone(), room.policy_entries());
        assert_eq!(restored.with_data_time(Time(0)).policy().unwrap().closing_time(), closes_at);
        assert_eq!(
            ClosingBounds::new(&room.policy_entries(), &room.head().item).state().closes_at,
            closes_at
        );
    }
}
