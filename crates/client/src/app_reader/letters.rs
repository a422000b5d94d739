//! A group's dead-letter namespace, which records all that the group goes past without having dealt with it.
//!
//! A recovery can lose a letter and keep its entry. So each namespace's place comes with a note of its last letter.
//!
//! Groups may read each other's letters. A letter that quotes one says so, and is never quoted in turn.

use super::notes;
use super::piece::{Notice, Piece};
use crate::client::Client;
use base64::{Engine, engine::general_purpose::STANDARD};
use keelway_format::{Action, Entry, Era, NsId, Refusal, SecretKey, Seq, WriteId};
use keelway_protocol::{Access, Cursor, Draft, Outcome, Read, ReadError, Start, Written};
use serde_json::{Value, json};
use std::sync::Arc;

/// A longer payload might not fit one letter as JSON text, so it goes as Base64, in parts of the second size.
const TEXT_BYTES: usize = 128 << 10;
const PART_BYTES: usize = 512 << 10;

/// The field of a letter that quotes a letter. It holds the name of its own write, which no copy of the payload has.
const QUOTES: &str = "quotes_letter";

pub(crate) struct DeadLetters {
    pub ns: NsId,
    pub group: NsId,
    pub key: Arc<SecretKey>,
}

impl DeadLetters {
    /// Fails if a recovery may have lost letters for the entries up to `place`. A seek to a plain number accepts that.
    /// Otherwise it brings their `note` into the present era.
    pub async fn check(
        &self,
        client: &Client,
        note: &mut Option<Cursor>,
        place: Cursor,
    ) -> Result<(), ReadError> {
        let era = client.trust().era(self.ns);
        let Some(note) = note.as_mut().filter(|note| note.seq > 0 && note.era < era) else { return Ok(()) };
        match client.look(&self.read(), Start::After(Cursor::bare(self.ns, note.seq, note.era))).await {
            Ok(_) | Err(ReadError::Trimmed { .. }) => {}
            Err(ReadError::Diverged { .. } | ReadError::NotReader) if place.root.is_none() => note.seq = 0,
            Err(ReadError::Diverged { .. } | ReadError::NotReader) => {
                let error = format!(
                    "a recovery of {} may have lost dead letters for the entries up to there: seek to an earlier number \
                     to try them again, or to {} to go on without them",
                    self.ns,
                    Cursor::bare(place.ns, place.seq, place.era)
                );
                return Err(ReadError::Held { seq: place.seq, error });
            }
            Err(why) => {
                let error =
                    format!("its dead letters in {} cannot be checked after a recovery: {why}", self.ns);
                return Err(ReadError::Held { seq: place.seq, error });
            }
        }
        note.era = era;
        Ok(())
    }

    fn read(&self) -> Read {
        Read { access: Access::Key(self.key.clone()), ..Read::new(self.ns) }
    }

    /// Records a piece's entries or its notice, in order. Each letter is named for what it records, so that a worker
    /// which takes over adds no second one. Once all are there, the `noted` letter is the last.
    ///
    /// A key that may not read cannot see whether an earlier letter is trimmed. Its names therefore hold the note, so
    /// they stay the same until the group has gone past the piece, and are new if it comes back.
    pub async fn record(
        &self,
        client: &Client,
        noted: &mut Option<Cursor>,
        piece: &Piece,
        error: &str,
    ) -> Result<(), String> {
        if piece.ns() == self.ns {
            return Err("the group reads its own dead letters".into());
        }
        let mut note = *noted;
        let since = match client.look(&self.read(), Start::At(1)).await {
            Err(ReadError::NotReader) => Some(note.map_or((0, 0), |note| (note.seq, note.era))),
            Err(error @ (ReadError::Timeout(_) | ReadError::Stopped)) => return Err(error.to_string()),
            _ => None,
        };
        let notice = piece.notice.iter().map(|notice: &Notice| json!(notice));
        let entries = piece.entries.iter().filter(|entry| !is_letter_of_a_letter(entry));
        for mut letter in Vec::from_iter(entries.flat_map(letters_of).chain(notice)) {
            let era = piece.after.era_of(letter["seq"].as_u64().unwrap_or_default());
            let (kind, part) = (letter["kind"].as_str().unwrap_or_default(), letter["part"].as_u64());
            let id =
                format!("{} {} {kind} {}@{era} {}", self.group, piece.ns(), letter["seq"], part.unwrap_or(0));
            (letter["group"], letter["error"]) = (json!(self.group), json!(error));
            if era > 0 {
                letter["era"] = json!(era);
            }
            let (era, seq) = self.keep(client, &id, since, letter).await?;
            // The answer has told the client of any recovery, which the new note must not hide.
            self.check(client, &mut note, piece.before).await.map_err(|why| why.to_string())?;
            let (era, seq) = note.map_or((era, seq), |note| (era, seq).max((note.era, note.seq)));
            note = Some(Cursor { era, ..Cursor::mark(notes::letter_id(self.ns, piece.ns()), seq) });
        }
        *noted = note;
        Ok(())
    }

    /// Sees to it that the namespace has a letter of this name. A name stays taken once its letter is trimmed, so the next
    /// letter is named after that one. A key that may not read gives the note's number and era as `since`.
    async fn keep(
        &self,
        client: &Client,
        name: &str,
        since: Option<(Seq, Era)>,
        mut letter: Value,
    ) -> Result<(Era, Seq), String> {
        let mut id = since.map_or(name.to_owned(), |(seq, era)| format!("{name} since {seq}@{era}"));
        loop {
            letter.get_mut(QUOTES).into_iter().for_each(|own_name| *own_name = json!(id));
            let draft = Draft::shared(self.ns, self.key.clone(), Action::data(letter.to_string()));
            let asked = client.send(draft.clone().id(&id).question()).await;
            if let Outcome::Refused(Refusal::SeqPassed { .. }) = asked.outcome {
                return number_in(&client.send(draft.id(id)).await);
            }
            let (era, at) = number_in(&asked)?;
            if since.is_some() {
                return Ok((era, at));
            }
            match client.look(&self.read(), Start::At(at)).await {
                Ok(_) => return Ok((era, at)),
                Err(ReadError::Trimmed { .. }) => id = format!("{name} after {at}"),
                Err(error) => return Err(error.to_string()),
            }
        }
    }
}

/// The number of the letter that has a write's name.
fn number_in(written: &Written) -> Result<(Era, Seq), String> {
    match written.outcome {
        // An earlier letter may have had other words for the error.
        Outcome::Saved(at) | Outcome::Refused(Refusal::Conflict { at }) => Ok((written.era(), at)),
        outcome => Err(outcome.to_string()),
    }
}

/// An entry's payload, if that has the form of a letter.
fn as_letter(entry: &Entry) -> Option<Value> {
    let letter: Value = serde_json::from_slice(entry.write.payload()?).ok()?;
    ["group", "error", "ns"].iter().all(|field| letter[field].is_string()).then_some(letter)
}

fn is_letter_of_a_letter(entry: &Entry) -> bool {
    let id = entry.write.body.id;
    as_letter(entry).is_some_and(|letter| {
        letter[QUOTES].as_str().is_some_and(|name| WriteId::from_text(name, id.deadline()) == id)
    })
}

fn letters_of(entry @ Entry { seq, time, write }: &Entry) -> Vec<Value> {
    let (kind, signer) = (write.body.action.kind(), write.signatures().next().map(|(key, _)| key));
    let quotes_letter = as_letter(entry).is_some();
    let with = |mut letter: Value| {
        if quotes_letter {
            letter[QUOTES] = json!("");
        }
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
