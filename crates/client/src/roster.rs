//! Reads the network's list of operators and nodes.

use crate::{Client, Doubt, Draft, Outcome, Read, ReadError};
use keelway_format::Refusal;
use keelway_roster::Roster;

impl Client {
    /// The roster as it is now. The client's trust learns the decrees and handovers in it.
    pub async fn roster(&self) -> Result<Roster, ReadError> {
        let mut reader = self.read(Read::new(self.network())).await?;
        let mut roster = Roster::founded(self.trust().directory().expect("it has verified a head").genesis());
        while let Some(batch) = reader.next_batch().await {
            for entry in batch?.entries {
                // Any node may post handovers, and those that do not check are worth nothing.
                let folded = roster.fold(&entry);
                folded.decrees.into_iter().for_each(|proof| drop(self.trust().learn_decree(&proof.into())));
                let _ = self.trust().learn(&folded.handovers);
            }
        }
        Ok(roster)
    }

    /// As [`Client::roster`], from a node that might replay an old one or deny that there is any.
    ///
    /// No earlier certificate fits a write by a new key, and this one's refusal states the roster's size.
    pub async fn proved_roster(&self) -> Result<Roster, ReadError> {
        let question = Draft::data(self.network(), &crate::new_key(), "").question();
        let seen = match self.send(question).await.outcome {
            Outcome::Refused(Refusal::SeqPassed { last }) => last,
            Outcome::Unknown(doubt) => return Err(ReadError::Timeout(doubt)),
            _ => return Err(ReadError::Timeout(Doubt::Unavailable)),
        };
        let roster = match seen {
            0 => Roster::founded(self.trust().directory().expect("it has verified a receipt").genesis()),
            _ => self.roster().await?,
        };
        if roster.size < seen { Err(ReadError::Behind { size: roster.size, seen }) } else { Ok(roster) }
    }
}
