//! The pieces that a braid's strands carry.

#[path = "../../crates/node/src/peers/braid/pieces.rs"]
#[allow(dead_code, reason = "the node uses the rest")]
mod braid;

use braid::{Pieces, StrandId};

/// An end that has sent a few pieces, which the other may confirm.
fn talker() -> (Pieces, Vec<u8>) {
    let mut pieces = Pieces::default();
    let sent = ["one", "two", "three"].map(|text| pieces.cut(text.as_bytes(), StrandId(1))).concat();
    (pieces, sent)
}

pub(crate) fn seed() -> Vec<u8> {
    let (mut pieces, sent) = talker();
    [sent, pieces.notice(Some(StrandId(7))).to_vec()].concat()
}

/// Hearing the same bytes again adds nothing to the stream.
pub fn pieces(bytes: &[u8]) {
    let mut pieces = talker().0;
    let [first, again] = [bytes; 2].map(|mut rest| {
        while let Ok(Some(_)) = pieces.hear(&mut rest) {}
        pieces.take(&mut Vec::new())
    });
    assert!(first <= bytes.len() && again == 0);
}
