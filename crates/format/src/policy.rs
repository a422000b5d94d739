//! First policies and the changes that follow them.

use crate::ids::{Domain, Hash, NsId, PublicKey, Seq, Time};
use crate::limits;
use crate::network::Genesis;
use crate::setting::Setting;
use borsh::{BorshDeserialize, BorshSerialize};

/// Entry 1 of a namespace. Its hash is the namespace's ID.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FirstPolicy {
    pub network: Network,
    pub name: String,
    pub owners: Owners,
    /// Left empty by default, so that owner and name give the ID offline.
    #[borsh(deserialize_with = "crate::codec::short_list")]
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Network {
    Id(NsId),
    /// The namespace is the roster of a new network, whose ID is its own.
    Founding(Box<Genesis>),
}

impl FirstPolicy {
    /// The first policy that `owner` and `name` stand for.
    pub fn plain(network: NsId, owner: PublicKey, name: &str) -> Self {
        Self {
            network: Network::Id(network),
            name: name.into(),
            owners: Owners::one(owner),
            changes: Vec::new(),
        }
    }

    /// How the name of a group's log begins, if the group reads this app or namespace.
    pub fn group_prefix(source: NsId, is_app: bool) -> String {
        format!("group/{}/{source}/", if is_app { "app" } else { "ns" })
    }

    pub fn is_group(&self) -> bool {
        let source = self.name.split('/').nth(2).and_then(|id| id.parse().ok());
        source.is_some_and(|id| {
            [true, false].iter().any(|is_app| self.name.starts_with(&Self::group_prefix(id, *is_app)))
        })
    }

    pub fn id(&self) -> NsId {
        NsId(Hash::of(Domain::FirstPolicy, self).0)
    }
}

/// Any `threshold` of `keys`, which are sorted and distinct.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owners {
    pub threshold: u8,
    pub keys: Vec<PublicKey>,
}

impl Owners {
    pub fn one(key: PublicKey) -> Self {
        Self { threshold: 1, keys: vec![key] }
    }

    pub fn new(threshold: u8, mut keys: Vec<PublicKey>) -> Self {
        keys.sort_unstable();
        keys.dedup();
        Self { threshold, keys }
    }

    /// Names these owners as the ones who may recover a namespace, without showing who they are.
    pub fn commitment(&self) -> Hash {
        Hash::of(Domain::Owners, self)
    }
}

/// Owners outrank admins, who outrank inviters, who outrank writers and readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Role {
    Reader,
    Writer,
    Inviter,
    Admin,
}

/// A change of policy. One at N governs N+1 onward.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Grant {
        role: Role,
        keys: Vec<PublicKey>,
    },
    /// For ever. `grants` settles what becomes of the rights that these keys gave.
    Revoke {
        keys: Vec<PublicKey>,
        grants: Grants,
    },
    /// Whether anybody may read.
    SetPublic(bool),
    /// Whether any key that isn't revoked may write data.
    SetOpen(bool),
    SetOwners(Owners),
    /// Sets or clears the [`Owners::commitment`] of those who may recover the namespace.
    SetRecovery(Option<Hash>),
    /// Signed by the committed recovery owners, who become the owners.
    Recover(Owners),
    /// No data from here on.
    Close,
    /// No data stamped at or after this time. It can be moved until it has passed.
    CloseAt(Option<Time>),
    /// Drops the data entries numbered below `floor`.
    Trim {
        floor: Seq,
    },
    /// Drops all data and refuses everything from here on. The ID stays taken.
    Delete,
    /// Sets both limits.
    SetRetention(Retention),
    /// Sets all three parts.
    SetPlacement(Placement),
    /// The owners' consent to go on in `era` from the entries that were recovered. Unless it is `open`, the
    /// namespace admits only its owners until another `Resume` opens it.
    Resume {
        era: crate::Era,
        open: bool,
    },
    /// Sets these fields together, and leaves the others. They are in the order of their variants, each once.
    /// Make it with [`Change::set`], and read any variant's fields with [`Change::settings`].
    Set(#[borsh(deserialize_with = "crate::codec::short_list")] Vec<Setting>),
    /// Gives each key all of two or more roles, which ascend. Make it with [`Change::grant`].
    GrantRoles {
        roles: Vec<Role>,
        keys: Vec<PublicKey>,
    },
    /// In an app's catalog: the app's namespaces are to give each key these roles, which ascend. It gives no right in
    /// the catalog itself.
    AppGrant {
        roles: Vec<Role>,
        keys: Vec<PublicKey>,
    },
    /// Replaces the keys that stand for this app: admins that outrank the others. Owners appoint them, and each of them
    /// can hand that on.
    SetOverseers {
        app: NsId,
        keys: Vec<PublicKey>,
    },
    /// Ends each key's grants of these roles, which ascend. The rights that it gave stand. Only a grant that is signed
    /// [since](crate::Since) gives it such a role again. Make it with [`Change::withdraw`].
    Withdraw {
        roles: Vec<Role>,
        keys: Vec<PublicKey>,
        copy_of: Option<Original>,
    },
}

/// What a withdrawal repeats. No node reads it. A key may be granted again afterwards, so clients must make each copy
/// only once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Original {
    /// The withdrawals in an app's catalog, up to this entry.
    App { app: NsId, era: crate::Era, seq: Seq },
    /// The write with this hash, which a recovery left out. See also [`Original::lesser`].
    Lost { write: Hash },
}

impl Original {
    /// For a lost write that no owner signed. Its hash ends in eight zeros, so that the owner who repeats it lends it no rank.
    pub fn lesser(mut write: Hash) -> Self {
        write.0[24..].fill(0);
        Self::Lost { write }
    }

    pub fn is_lesser(self) -> bool {
        matches!(self, Self::Lost { write } if self == Self::lesser(write))
    }
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Reader, Self::Writer, Self::Inviter, Self::Admin];
}

fn in_order(roles: impl IntoIterator<Item = Role>) -> Vec<Role> {
    Vec::from_iter(std::collections::BTreeSet::from_iter(roles))
}

impl Change {
    /// The one change that gives each key all these roles.
    pub fn grant(roles: impl IntoIterator<Item = Role>, keys: Vec<PublicKey>) -> Self {
        let roles = in_order(roles);
        if let [role] = roles[..] { Self::Grant { role, keys } } else { Self::GrantRoles { roles, keys } }
    }

    /// The one change that takes these roles from each key.
    pub fn withdraw(roles: impl IntoIterator<Item = Role>, keys: Vec<PublicKey>) -> Self {
        Self::Withdraw { roles: in_order(roles), keys, copy_of: None }
    }

    /// The roles and keys of a grant, be it for this namespace or for an app's.
    pub fn gives(&self) -> Option<(&[Role], &[PublicKey])> {
        match self {
            Self::Grant { keys, .. } | Self::GrantRoles { keys, .. } => Some((self.roles(), keys)),
            Self::AppGrant { roles, keys } => Some((roles, keys)),
            _ => None,
        }
    }

    /// The roles that this change gives. Only a grant has any.
    pub fn roles(&self) -> &[Role] {
        match self {
            Self::Grant { role, .. } => std::slice::from_ref(role),
            Self::GrantRoles { roles, .. } => roles,
            _ => &[],
        }
    }

    /// The keys that this change grants, revokes or withdraws roles from.
    pub fn listed_keys(&self) -> &[PublicKey] {
        match self {
            Self::Grant { keys, .. } | Self::GrantRoles { keys, .. } | Self::Revoke { keys, .. } => keys,
            Self::Withdraw { keys, .. } => keys,
            _ => &[],
        }
    }

    /// The keys that this change grants.
    pub fn granted_keys(&self) -> &[PublicKey] {
        if self.roles().is_empty() { &[] } else { self.listed_keys() }
    }

    /// Whether this sets a closing time so long before `now` that it must be a mistake, such as a time in
    /// seconds. It would close the namespace for ever, so clients do not sign it.
    pub fn closes_long_before(&self, now: Time) -> bool {
        self.closing_times().iter().any(|time| time.plus_ms(limits::CLOSING_PAST_MS) < now)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Grants {
    Stand,
    Fall,
    /// Those made at a higher number fall.
    FallAfter(Seq),
}

/// The default keeps everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retention {
    pub max_age_ms: Option<u64>,
    pub max_bytes: Option<u64>,
}

/// What a namespace asks of its committee. It never affects who may write.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    pub own_committee: bool,
    /// 3, 5 or 7. The default is the network's.
    pub members: Option<u8>,
    #[borsh(deserialize_with = "crate::codec::short_list")]
    pub sites: Vec<String>,
}
