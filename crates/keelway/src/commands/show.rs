//! `keelway ns show`.

use crate::{context::Context, exit::Exit, print::Out};
use anyhow::Result;
use keelway_format::NsId;
use keelway_ops::survey;
use serde_json::{Value, json};

pub async fn run(context: &Context, out: &mut Out, ns: NsId) -> Result<Exit> {
    match super::ns::location(context, ns).await {
        Ok(location) => out.fields(&location).map(|()| Exit::Done),
        Err(error)
            if Exit::of(&error) == Exit::Unknown
                && let Some(stall) = stall(context, ns).await =>
        {
            out.fields(&stall).map(|()| Exit::Unknown)
        }
        Err(error) => Err(error),
    }
}

/// Why the namespace's committee does not answer, by the nodes' own word. None if they know of no reason.
async fn stall(context: &Context, ns: NsId) -> Option<Value> {
    let client = context.client().ok().filter(|client| client.url().is_some())?;
    let http = super::operate::http(context);
    let survey = survey::take(client, &http).await.ok()?;
    let covering = survey.committees.iter().filter(|(prefix, _)| prefix.covers(ns));
    let (prefix, committee) = covering.max_by_key(|(prefix, _)| prefix.bit_len())?;
    let stall = survey.stalls(&[]).into_iter().find(|stall| stall.committee == *prefix)?;
    let members = Vec::from_iter(committee.everyone().map(|member| survey.name(member)));
    Some(json!({
        "ns": ns, "last_seq": null, "committee": prefix, "members": members, "leader": null,
        "stalled": format!("its committee has no quorum: {}", stall.why()), "advice": stall.advice(),
    }))
}
