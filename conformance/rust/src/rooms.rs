//! The calls on a namespace's close, and on an app's rights.

use anyhow::{Context, Result};
use keelway_client::Client;
use keelway_client::format::{NsId, PublicKey, Role, SecretKey, Time};
use serde_json::{Value, json};

#[derive(serde::Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Op {
    Closing { to_the_end: bool },
    AppCreate { name: String },
    AppGrant { keys: Vec<PublicKey>, role: String },
    AppRevoke { keys: Vec<PublicKey> },
    AppInvite { guest: PublicKey, expires: u64 },
}

impl Op {
    pub async fn run(self, client: &Client, ns: NsId, key: &SecretKey) -> Result<Value> {
        let app = client.app(ns, key);
        Ok(match self {
            Self::Closing { to_the_end } => {
                let mut watch = client.closing(ns, key.into()).await?;
                while to_the_end && watch.changed().await?.is_some() {}
                let state = watch.state();
                json!({"closes_at": state.closes_at.map(|time| time.0), "closed": state.closed})
            }
            Self::AppCreate { name } => json!({"ns": app.create(&name).await?}),
            Self::AppGrant { keys, role } => {
                let all = [Role::Reader, Role::Writer, Role::Inviter, Role::Admin];
                let role = all.into_iter().find(|one| one.name() == role).context("there is no such role")?;
                app.grant(&keys, &[role]).await.map(|()| json!({}))?
            }
            Self::AppRevoke { keys } => app.revoke(&keys, false).await.map(|()| json!({}))?,
            Self::AppInvite { guest, expires } => {
                json!({"text": app.invite(guest, false, Time(expires)).to_string()})
            }
        })
    }
}
