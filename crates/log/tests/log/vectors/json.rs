//! How values are spelt in the vectors.

use borsh::BorshSerialize;
use keelway_format::*;
use serde_json::{Value, json};

pub fn bytes(value: &impl BorshSerialize) -> String {
    hex::encode(encode(value))
}

pub fn id(id: &WriteId) -> Value {
    match id {
        WriteId::Auto { deadline, nonce } => {
            json!({"kind": "Auto", "deadline": deadline.0, "nonce": nonce.to_string()})
        }
        WriteId::Named { deadline, name } => {
            json!({"kind": "Named", "deadline": deadline.0, "name": hex::encode(name)})
        }
    }
}

fn owners(owners: &Owners) -> Value {
    json!({"threshold": owners.threshold, "keys": owners.keys})
}

fn setting(setting: &Setting) -> Value {
    let value = setting.time().map_or(json!(setting), |time| json!(time.0));
    json!({"name": setting.name(), "value": value})
}

fn change(change: &Change) -> Value {
    match change {
        Change::Grant { role, keys } => json!({"kind": "Grant", "role": format!("{role:?}"), "keys": keys}),
        Change::Revoke { keys, grants: Grants::FallAfter(seq) } => {
            json!({"kind": "Revoke", "keys": keys, "grants": "FallAfter", "seq": seq})
        }
        Change::Revoke { keys, grants } => {
            json!({"kind": "Revoke", "keys": keys, "grants": format!("{grants:?}")})
        }
        Change::SetPublic(public) => json!({"kind": "SetPublic", "public": public}),
        Change::SetOpen(open) => json!({"kind": "SetOpen", "open": open}),
        Change::SetOwners(new) => json!({"kind": "SetOwners", "owners": owners(new)}),
        Change::SetRecovery(commitment) => json!({"kind": "SetRecovery", "commitment": commitment}),
        Change::Recover(new) => {
            json!({"kind": "Recover", "owners": owners(new), "commitment": new.commitment()})
        }
        Change::Resume { era, open } => json!({"kind": "Resume", "era": era, "open": open}),
        Change::Set(settings) => {
            json!({"kind": "Set", "settings": Vec::from_iter(settings.iter().map(setting))})
        }
        Change::GrantRoles { roles, keys } | Change::AppGrant { roles, keys } => {
            let roles = Vec::from_iter(roles.iter().map(|role| format!("{role:?}")));
            json!({"kind": crate::room::variant(change), "roles": roles, "keys": keys})
        }
        Change::SetOverseers { app, keys } => json!({"kind": "SetOverseers", "app": app, "keys": keys}),
        Change::Withdraw { roles, keys, copy_of } => {
            let roles = Vec::from_iter(roles.iter().map(|role| format!("{role:?}")));
            json!({"kind": "Withdraw", "roles": roles, "keys": keys, "copy_of_bytes": bytes(copy_of)})
        }
        Change::Close => json!({"kind": "Close"}),
        Change::CloseAt(time) => json!({"kind": "CloseAt", "time": time.map(|time| time.0)}),
        Change::Trim { floor } => json!({"kind": "Trim", "floor": floor}),
        Change::Delete => json!({"kind": "Delete"}),
        Change::SetRetention(Retention { max_age_ms, max_bytes }) => {
            json!({"kind": "SetRetention", "max_age_ms": max_age_ms, "max_bytes": max_bytes})
        }
        Change::SetPlacement(Placement { own_committee, members, sites }) => {
            json!({"kind": "SetPlacement", "own_committee": own_committee, "members": members, "sites": sites})
        }
    }
}

pub fn first_policy(first: &FirstPolicy) -> Value {
    json!({
        "network": match first.network { Network::Id(id) => Some(id), Network::Founding(_) => None },
        "name": first.name,
        "owners": owners(&first.owners),
        "changes": first.changes.iter().map(change).collect::<Vec<_>>(),
        "bytes": bytes(first),
        "id": first.id(),
    })
}

pub fn invitation(invitation: &Invitation) -> Value {
    json!({
        "issuer": invitation.issuer,
        "may_read": invitation.may_read,
        "expires": invitation.expires.time().0,
        "signature": bytes(&invitation.signature),
        "bytes": bytes(invitation),
    })
}

pub fn write(write: &Write) -> Value {
    let (hashed, body) = (Hashed::new(write.clone()), &write.body);
    let action = match &body.action {
        Action::Data { payload, .. } => json!({
            "kind": "Data",
            "payload": write.payload().map(hex::encode),
            "payload_hash": payload.hash(),
            "invitation": body.action.invitation().map(invitation),
        }),
        Action::Create(first) => json!({"kind": "Create", "first_policy": first_policy(first)}),
        Action::Change(inner) => json!({"kind": "Change", "change": change(inner)}),
    };
    let signature = |(key, signature)| json!({"key": key, "signature": bytes(&signature)});
    json!({
        "ns": body.ns,
        "id": id(&body.id),
        "after": body.order.predecessor().map(|before| id(&before.id)),
        "after_signing": body.order.predecessor().and_then(|before| before.signing).map(|nonce| nonce.to_string()),
        "signing": body.order.nonce().map(|nonce| nonce.to_string()),
        "expect_seq": body.expect_seq,
        "action": action,
        "author": if write.author() == Author::Owners { "Owners" } else { "Key" },
        "signatures": write.signatures().map(signature).collect::<Vec<_>>(),
        "content": hashed.content,
        "digest": hashed.digest,
        "message": hex::encode(Purpose::Write.message(&hashed.digest)),
        "hash": hashed.hash,
        "fingerprint": bytes(&hashed.fingerprint),
        "bytes": bytes(write),
    })
}

pub fn head(head: &Head) -> Value {
    json!({"ns": head.ns, "size": head.size, "root": head.root, "policy_hash": head.policy_hash, "time": head.time.0})
}
