//! A group's dead-letter namespace, which records all that the group goes past without having dealt with it.

use super::piece::{Notice, Piece};
use crate::client::Client;
use base64::{Engine, engine::general_purpose::STANDARD};
use keelway_format::{Action, Entry, NsId, Refusal, SecretKey, Seq};
use keelway_protocol::{Access, Draft, Outcome, Read, ReadError, Start};
use serde_json::{Value, json};
use std::sync::Arc;

/// A longer payload might not fit one letter as JSON text, so it goes as Base64, in parts of the second size.
const TEXT_BYTES: usize = 128 << 10;
const PART_BYTES: usize = 512 << 10;

pub(crate) struct DeadLetters {
    pub ns: NsId,
    pub group: NsId,
    pub key: Arc<SecretKey>,
}

impl DeadLetters {
    /// Records a piece's entries or its notice, in order. Each letter is named for what it records, so that a worker
    /// which takes over adds no second one.
    pub async fn record(&self, client: &Client, piece: &Piece, error: &str) -> Result<(), String> {
        if piece.ns() == self.ns {
            return Err("the group reads its own dead letters".into());
        }
        let notice = piece.notice.iter().map(|notice: &Notice| json!(notice));
        for mut letter in Vec::from_iter(piece.entries.iter().flat_map(letters_of).chain(notice)) {
            let era = piece.after.era_of(letter["seq"].as_u64().unwrap_or_default());
            let (kind, part) = (letter["kind"].as_str().unwrap_or_default(), letter["part"].as_u64());
            let id =
                format!("{} {} {kind} {}@{era} {}", self.group, piece.ns(), letter["seq"], part.unwrap_or(0));
            (letter["group"], letter["error"]) = (json!(self.group), json!(error));
            if era > 0 {
                letter["era"] = json!(era);
            }
            self.keep(client, &id, letter.to_string()).await?;
        }
        Ok(())
    }

    /// Sees to it that the namespace has a letter of this name. A name stays taken once its letter is trimmed, so the next
    /// letter is named after that one. A key that may not read takes every earlier letter for trimmed.
    async fn keep(&self, client: &Client, name: &str, letter: String) -> Result<(), String> {
        let draft = Draft::shared(self.ns, self.key.clone(), Action::data(letter));
        let read = Read { access: Access::Key(self.key.clone()), ..Read::new(self.ns) };
        let mut id = name.to_owned();
        while let Some(at) = number_in(client.send(draft.clone().id(&id).question()).await.outcome)? {
            match client.look(&read, Start::At(at)).await {
                Ok(_) => return Ok(()),
                Err(ReadError::Trimmed { .. } | ReadError::NotReader) => id = format!("{name} after {at}"),
                Err(error) => return Err(error.to_string()),
            }
        }
        number_in(client.send(draft.id(id)).await.outcome).map(drop)
    }
}

/// The number of the letter that has a write's name. It is None if the write only asked, and there is none.
fn number_in(outcome: Outcome) -> Result<Option<Seq>, String> {
    match outcome {
        // An earlier letter may have had other words for the error.
        Outcome::Saved(at) | Outcome::Refused(Refusal::Conflict { at }) => Ok(Some(at)),
        Outcome::Refused(Refusal::SeqPassed { .. }) => Ok(None),
        outcome => Err(outcome.to_string()),
    }
}

fn letters_of(entry @ Entry { seq, time, write }: &Entry) -> Vec<Value> {
    let (kind, signer) = (write.body.action.kind(), write.signatures().next().map(|(key, _)| key));
    let with = |mut letter: Value| {
        (letter["ns"], letter["seq"], letter["time"]) = (json!(write.body.ns), json!(seq), json!(time.0));
        (letter["kind"], letter["signer"]) = (json!(kind), json!(signer));
        if let Some(batch) = entry.batch() {
            letter["batch"] = json!({"first": batch.start(), "last": batch.end()});
        }
        letter
    };
    let Some(payload) = write.payload() else { return vec![with(json!({}))] };
    match str::from_utf8(payload) {
        Ok(text) if text.len() <= TEXT_BYTES => vec![with(json!({"data": text}))],
        _ if payload.len() <= PART_BYTES => vec![with(json!({"data_b64": STANDARD.encode(payload)}))],
        _ => {
            let (parts, each) = (payload.len().div_ceil(PART_BYTES), payload.chunks(PART_BYTES).zip(1..));
            let letter = |(bytes, part): (&[u8], u32)| {
                with(json!({"data_b64": STANDARD.encode(bytes), "part": part, "parts": parts}))
            };
            each.map(letter).collect()
        }
    }
}
