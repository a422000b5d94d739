//! An operator's leave for an app to use the network.

use crate::ids::{Domain, Hash, NsId, PublicKey, Time};
use crate::signature::{Claim, Purpose, SecretKey, Signature};
use borsh::{BorshDeserialize, BorshSerialize, io};

/// Begins a ticket that lapses. Any other begins with its operator's type of key, which is never this.
const LAPSING: u8 = 255;

/// Lets `app` create namespaces until it expires. It is no secret, since only that key can use it.
/// It is never in a log, and has no say in what a namespace accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub operator: PublicKey,
    /// The key that signs the first entries. Of several signers it is the lowest.
    pub app: PublicKey,
    /// A later ticket replaces an earlier one.
    pub issued: Time,
    pub expires: Time,
    /// After this the ticket has lapsed, and lets the app's namespaces take no more data.
    pub writes_until: Option<Time>,
    /// What the app may put on any one node. The limits outlast its expiry.
    pub max_namespaces: u64,
    pub max_bytes: u64,
    pub signature: Signature,
}

impl BorshSerialize for Ticket {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { operator, app, issued, expires, writes_until, max_namespaces, max_bytes, signature } =
            self;
        writes_until.iter().try_for_each(|until| (LAPSING, until).serialize(writer))?;
        (operator, app, issued, expires, max_namespaces, max_bytes, signature).serialize(writer)
    }
}

impl BorshDeserialize for Ticket {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (writes_until, operator) = match u8::deserialize_reader(reader)? {
            LAPSING => (Some(Time::deserialize_reader(reader)?), PublicKey::deserialize_reader(reader)?),
            first => (None, PublicKey::deserialize_reader(&mut io::Read::chain(&[first][..], &mut *reader))?),
        };
        let (app, issued, expires, max_namespaces, max_bytes, signature) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { operator, app, issued, expires, writes_until, max_namespaces, max_bytes, signature })
    }
}

impl Ticket {
    /// Fills in `operator` and `signature`.
    #[must_use]
    pub fn signed(mut self, operator: &SecretKey, network: NsId) -> Self {
        self.operator = operator.public();
        self.signature = operator.sign(Purpose::Ticket, &self.claim(network).digest);
        self
    }

    /// A ticket with no limits and no signature.
    pub fn draft(app: PublicKey, issued: Time, expires: Time) -> Self {
        let (operator, signature) = (PublicKey::default(), Signature([0; 64]));
        Self {
            operator,
            app,
            issued,
            expires,
            writes_until: None,
            max_namespaces: u64::MAX,
            max_bytes: u64::MAX,
            signature,
        }
    }

    pub fn claim(&self, network: NsId) -> Claim {
        let Self { operator, app, issued, expires, writes_until, max_namespaces, max_bytes, signature } =
            *self;
        let terms = (network, app, issued, expires, max_namespaces, max_bytes);
        let digest = match writes_until {
            None => Hash::of(Domain::Ticket, &terms),
            Some(until) => Hash::of(Domain::LapsingTicket, &(terms, until)),
        };
        Claim { key: operator, purpose: Purpose::Ticket, digest, signature }
    }
}
