//! Checks the keys of a revocation or a withdrawal against the policy before anything is sent.
//!
//! A log takes the revocation of any key at all. So a wrong key would be reported as saved, while the
//! key that was meant went on writing.

use crate::{context::Context, exit::Exit, keys, report::Report};
use anyhow::{Result, bail};
use keelway_client::{Outcome, ReadError, Written};
use keelway_format::{NsId, PublicKey, SecretKey};
use keelway_log::Log;
use std::collections::BTreeSet;

/// The most keys that a message lists.
const KEYS_SHOWN: usize = 20;

/// The keys of a revocation that no policy so far has named.
pub struct Ungranted(BTreeSet<PublicKey>);

impl Ungranted {
    pub fn new(keys: &[PublicKey]) -> Self {
        Self(keys.iter().copied().collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn strike_keys<'a>(&mut self, keys: impl IntoIterator<Item = &'a PublicKey>) {
        keys.into_iter().for_each(|key| _ = self.0.remove(key));
    }

    /// Strikes off the keys that this namespace has granted or revoked. An open one has granted all.
    pub fn strike(&mut self, log: &Log) -> Result<()> {
        let Some(policy) = log.policy() else { return Ok(()) };
        self.strike_keys(policy.holders());
        if self.0.len() <= KEYS_SHOWN {
            let public: Vec<_> = self.0.iter().map(|key| SecretKey::from_seed(key.0).public()).collect();
            if let Some(key) = policy.holders().find(|key| public.contains(key)) {
                bail!(
                    "nothing was sent, because that is the secret half of {}: give this public key",
                    key.printed()
                );
            }
        }
        if policy.is_open() {
            self.0.clear();
        }
        Ok(())
    }

    /// Fails unless every key has been struck off.
    pub fn refuse(&self, total: usize) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let mut list: String =
            self.0.iter().take(KEYS_SHOWN).map(|key| format!("  {}\n", key.printed())).collect();
        if self.0.len() > KEYS_SHOWN {
            list += &format!("  and {} more\n", self.0.len() - KEYS_SHOWN);
        }
        Err(Exit::Local.because(format!(
            "nothing was sent, because {} of {total} keys were never granted:\n{list}If one is wrong, {}. \
             To bar them all the same, such as guests whose invitations are unused, add --ungranted",
            self.0.len(),
            keys::CURE
        )))
    }
}

/// Fails if a key was never granted. Returns a result to show if the policy was not read in time.
pub async fn check(
    context: &Context,
    ns: NsId,
    keys: &[PublicKey],
    is_proposal: bool,
) -> Result<Option<Report>> {
    match policy(context, ns).await {
        Ok(log) if log.policy().is_none() && !is_proposal => {}
        Ok(log) => {
            let mut ungranted = Ungranted::new(keys);
            ungranted.strike(&log)?;
            ungranted.refuse(keys.len())?;
        }
        Err(error) if is_proposal => {
            return Err(error.context("the keys cannot be checked (--ungranted leaves that out)"));
        }
        Err(error) if is_hopeless(&error) => {}
        Err(error) => match error.downcast_ref() {
            Some(&ReadError::Timeout(why)) => {
                return Ok(Some(Report::new(&Written::bare(Outcome::Unknown(why)), None, None)));
            }
            _ => return Err(error),
        },
    }
    Ok(None)
}

/// The certified policy. Its signatures are not checked again, since a revocation is urgent.
pub async fn policy(context: &Context, ns: NsId) -> Result<Log> {
    let client = context.client()?;
    Ok(Log::of(client.network(), ns, Default::default(), client.policy_sum(ns, context.access()?).await?))
}

/// Whether a failure to read the policy shows that the committee will refuse the revocation too.
/// Whoever may revoke may read.
pub fn is_hopeless(error: &anyhow::Error) -> bool {
    use ReadError::{Deleted, NotFound, NotReader};
    matches!(error.downcast_ref(), Some(NotFound | NotReader | Deleted { .. }))
}
