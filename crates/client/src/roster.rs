//! Reads the network's list of operators and nodes.

use crate::{Client, Read, ReadError};
use keelway_roster::Roster;

impl Client {
    /// The roster as it is now. The client's trust learns the handovers in it.
    pub async fn roster(&self) -> Result<Roster, ReadError> {
        let mut reader = self.read(Read::new(self.network())).await?;
        let mut roster = Roster::founded(self.trust().directory().expect("it has verified a head").genesis());
        while let Some(batch) = reader.next_batch().await {
            for entry in batch?.entries {
                // Any node may post handovers, and those that do not check are worth nothing.
                let _ = self.trust().learn(&roster.fold(&entry).handovers);
            }
        }
        Ok(roster)
    }
}
