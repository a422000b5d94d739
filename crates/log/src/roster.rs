//! The changes that the roster refuses, whoever signs them.

use keelway_format::{Change, Setting};

/// Whether a network could not go on if its roster took this change. Every node and client must be able to
/// read the roster from entry 1, and nodes must be able to add to it.
///
/// A leader refuses such a change as malformed. Once it has a number it passes, because 0.2.0 accepted it.
pub fn harms_roster(change: &Change) -> bool {
    let harms = |setting: &Setting| {
        use Setting::{
            Batches, BytesPerKey, MaxAge, MaxBytes, MaxPayload, Public, Withdrawals, WritesPerKey,
        };
        setting.time().is_some()
            || matches!(
                setting,
                Public(false) | Batches(_) | Withdrawals(_) | MaxAge(Some(_)) | MaxBytes(Some(_))
            )
            || matches!(setting, MaxPayload(Some(_)) | WritesPerKey(Some(_)) | BytesPerKey(Some(_)))
    };
    matches!(change, Change::Delete | Change::Close | Change::Trim { .. } | Change::Withdraw { .. })
        || change.settings().iter().any(harms)
}
