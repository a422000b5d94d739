//! A message's bytes on a link, in the version that the link's ends have agreed on.
//!
//! A release that changes a message converts it here, to and from the form of the version before.

use super::peer::PeerMessage;
use keelway_format::{DecodeError, decode, encode_into};
use keelway_roster::Version;

#[cfg_attr(
    not(feature = "test-version"),
    expect(unused_variables, reason = "this release speaks one version")
)]
impl PeerMessage {
    pub fn put(&self, version: Version, frames: &mut Vec<u8>) {
        #[cfg(feature = "test-version")]
        frames.extend(super::test_version::frame_start(version));
        encode_into(self, frames);
    }

    pub fn take(version: Version, frame: &[u8]) -> Result<Self, DecodeError> {
        #[cfg(feature = "test-version")]
        let frame = (frame.strip_prefix(super::test_version::frame_start(version)))
            .ok_or_else(|| DecodeError("a message is not in its link's version".into()))?;
        decode(frame)
    }
}
