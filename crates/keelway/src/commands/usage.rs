//! `keelway usage`.

use crate::{context::Context, exit::Exit, print, print::Out, values};
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use keelway_format::{Token, Usage, limits};
use keelway_ops::{roster, usage};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// The key that holds the ticket: a public key, or a local key's name [default: the key that signs]
    #[arg(value_name = "KEY")]
    app: Option<String>,
}

impl Args {
    pub async fn run(self, context: &Context, out: &mut Out) -> Result<Exit> {
        let (client, key) = (context.client()?, context.signer()?.key);
        let app = self.app.map_or(Ok(key.public()), |app| context.home.public_key(&app))?;
        let roster = roster::glance(client, context.global.timeout).await;
        if let Some(roster) = &roster {
            ensure!(
                key.public() == app || roster.operators.contains_key(&key.public()),
                Exit::NotYet.because("only an app and the operators may see its use: pass such a --key")
            );
            roster.check_version(keelway_roster::version::V0_6)?;
        }
        let token =
            Token::sign(&key, client.network(), values::local_time().plus_ms(limits::TOKEN_AHEAD_MS / 6));
        let totals =
            usage::gather(client, &super::operate::http(context), roster.as_ref(), app, token).await?;
        let Usage { namespaces, stored_bytes, written_bytes, read_bytes } = totals.usage;
        if out.json {
            out.json(&totals)?;
        } else {
            let [stored, written, read] =
                [stored_bytes, written_bytes, read_bytes].map(|one| ByteSize(one).to_string());
            out.fields(
                &json!({"namespaces": namespaces, "stored": stored, "written": written, "read": read}),
            )?;
        }
        for (node, why) in &totals.missing {
            print::note(format_args!("The totals lack the counts of {node}: {why}"));
        }
        Ok(if totals.may_grow() { Exit::Unknown } else { Exit::Done })
    }
}
