//! Creation, grants, bans and handovers for a whole app.

use keelway_client::format::{Owners, PublicKey, Role, Time};
use keelway_client::{App, AppError};
use serde_json::{Value, json};

#[derive(serde::Deserialize)]
#[serde(tag = "what", rename_all = "snake_case")]
pub enum Op {
    Create { name: String },
    Grant { keys: Vec<PublicKey>, roles: Option<Vec<String>> },
    Withdraw { keys: Vec<PublicKey>, roles: Option<Vec<String>> },
    Revoke { keys: Vec<PublicKey>, grants_fall: Option<bool> },
    Sync,
    Rotate { keys: Vec<PublicKey> },
    Recover { keys: Vec<PublicKey> },
    Invite { guest: PublicKey, expires: u64 },
}

pub fn roles(names: Option<Vec<String>>) -> Vec<Role> {
    let names = names.unwrap_or_else(|| vec!["writer".into()]);
    let all = [Role::Reader, Role::Writer, Role::Inviter, Role::Admin];
    all.into_iter().filter(|role| names.iter().any(|name| name == role.name())).collect()
}

pub fn roles_or_all(names: Option<Vec<String>>) -> Vec<Role> {
    if names.is_some() { roles(names) } else { Role::ALL.into() }
}

impl Op {
    pub async fn run(self, app: &App) -> Result<Value, AppError> {
        match self {
            Self::Create { name } => return Ok(json!({"ns": app.create(&name).await?})),
            Self::Invite { guest, expires } => {
                return Ok(json!({"text": app.invite(guest, false, Time(expires)).to_string()}));
            }
            Self::Grant { keys, roles: names } => app.grant(&keys, &roles(names)).await?,
            Self::Withdraw { keys, roles } => app.withdraw(&keys, &roles_or_all(roles)).await?,
            Self::Revoke { keys, grants_fall } => app.revoke(&keys, grants_fall == Some(true)).await?,
            Self::Sync => app.sync().await?,
            Self::Rotate { keys } => app.rotate(Owners::new(1, keys)).await?,
            Self::Recover { keys } => app.recover(Owners::new(1, keys)).await?,
        }
        Ok(json!({}))
    }
}
