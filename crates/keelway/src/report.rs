//! A write's outcome, as every command that writes prints it.

use crate::{context::Context, exit::Exit, home::Label, print, print::Out};
use anyhow::{Context as _, Result};
use keelway_client::{AppError, Outcome, Point, ReadError, Written};
use keelway_format::{Change, NotYet, NsId, Refusal, WriteId};
use serde::Serialize;
use std::{collections::HashSet, fmt};

#[derive(Debug, Serialize, utoipa::ToSchema)]
#[schema(as = Written)]
pub struct Report {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub ns: Option<NsId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// `saved`, `refused`, `not_yet` or `unknown`.
    outcome: &'static str,
    pub seq: Option<u64>,
    /// An atomic batch's last number. `seq` is its first.
    #[serde(skip_serializing_if = "Option::is_none")]
    last_seq: Option<u64>,
    /// The era of `seq`, if the namespace has been recovered.
    #[serde(skip_serializing_if = "Option::is_none")]
    era: Option<u32>,
    /// One word, for programs.
    reason: Option<&'static str>,
    /// The cause and its cure, for people.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// What `--id` takes to retry this write. None if it was never signed, and so never sent.
    pub id: Option<String>,
    /// How many keys a grant or a revocation names.
    #[serde(skip_serializing_if = "Option::is_none")]
    keys: Option<usize>,
    /// A file for `verify`, in Base64, if the proxy was asked for one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
    /// How long until the key's rate allows this write.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_ms: Option<u64>,
    /// The earliest `close_at` with which the leader would take this setting.
    #[serde(skip_serializing_if = "Option::is_none")]
    close_at: Option<u64>,
    #[serde(skip)]
    pub exit: Exit,
    /// Whether the command has `--id`. Those that do not are simply repeated.
    #[serde(skip)]
    takes_id: bool,
}

impl Report {
    /// `name` is the text behind a named ID, which the write holds only as a hash.
    pub fn new(written: &Written, name: Option<&str>, signer: Option<&Label>) -> Self {
        let automatic = written.id().filter(|id| matches!(id, WriteId::Auto { .. }));
        let (outcome, reason) = match written.outcome {
            Outcome::Saved(_) => ("saved", None),
            Outcome::Refused(why) => ("refused", Some(why.code())),
            Outcome::NotYet(why) => ("not_yet", Some(why.code())),
            Outcome::Unknown(why) => ("unknown", Some(why.code())),
        };
        Self {
            ns: None,
            name: None,
            outcome,
            seq: written.saved().ok(),
            last_seq: written.seqs().ok().filter(|all| all.end() > all.start()).map(|all| *all.end()),
            era: written.saved().ok().map(|_| written.era()).filter(|era| *era > 0),
            reason,
            message: explain(written.outcome, signer),
            id: automatic
                .and_then(|_| written.printed_id())
                .or(name.map(Into::into))
                .or_else(|| written.printed_id()),
            takes_id: true,
            keys: None,
            receipt: None,
            retry_ms: if let Outcome::NotYet(NotYet::OverRate { retry_ms }) = written.outcome {
                Some(retry_ms)
            } else {
                None
            },
            close_at: match written.outcome {
                Outcome::NotYet(NotYet::ClosesEarly { close_at }) => Some(close_at.0),
                _ => None,
            },
            exit: written.outcome.into(),
        }
    }

    /// The result of a call for a whole app. A failure names its namespace, and a success has no one number.
    pub fn of_app(catalog: NsId, result: Result<(), AppError>, signer: &Label) -> Result<Self> {
        let bare = |outcome| Self::new(&Written::bare(outcome), None, None);
        let Err(error) = result else {
            return Ok(Self { ns: Some(catalog), seq: None, ..bare(Outcome::Saved(0)) });
        };
        let ns = error.ns();
        let place = format!("in {} {ns}", if ns == catalog { "the catalog" } else { "the app's namespace" });
        let report = match error.written() {
            Err(ReadError::Trimmed { floor }) => Self {
                reason: Some("trimmed"),
                message: Some(format!(
                    "the entries below {floor} are trimmed, so the namespaces that only they listed are not reached: \
                     repeat the creation of each that is still in use"
                )),
                ..bare(Outcome::NotYet(NotYet::NotEntitled))
            },
            written => Self::new(&written.context(place.clone())?, None, Some(signer)),
        };
        let message = report.message.as_ref().map(|why| format!("{place}: {why}"));
        // The call is repeated whole, and takes no ID.
        Ok(Self { ns: Some(ns), message, id: None, ..report })
    }

    #[must_use]
    pub fn about(self, ns: NsId, name: &str) -> Self {
        Self { ns: Some(ns), name: Some(name.into()), ..self }
    }

    /// Has `other_era` name both eras and what to pass. `option` is what comes before an era that is passed.
    pub async fn naming_eras(mut self, context: &Context, written: &Written, option: &str) -> Self {
        if let (Outcome::NotYet(NotYet::OtherEra), Some(write)) = (written.outcome, &written.write)
            && let Ok(present) = context.present_era(write.body.ns).await
        {
            let signed = write.body.order.era();
            self.message = Some(format!(
                "it means the entries of era {signed}, and the log is now that of era {present}. If you have read \
                 this log, give its numbers as N@{present}, or add `{option}{present}`. A number from before a \
                 recovery may now stand for another entry, so read the log again first"
            ));
        }
        self
    }

    #[must_use]
    pub fn without_flag(self) -> Self {
        Self { takes_id: false, ..self }
    }

    #[must_use]
    pub fn counting(self, changes: &[Change]) -> Self {
        let named = changes.iter().flat_map(Change::listed_keys);
        Self { keys: Some(named.collect::<HashSet<_>>().len()).filter(|count| *count > 0), ..self }
    }

    /// One result of several. As text, a failure is not data and goes to standard error.
    pub fn list(&self, out: &mut Out) -> Result<Exit> {
        if out.json || self.exit == Exit::Done {
            out.result(self, self)?;
        } else {
            print::note(self);
        }
        Ok(self.exit)
    }

    /// A command's only result. If it cannot be printed it goes to standard error, and the exit code is
    /// never that of a local failure, after which a script would write again.
    pub fn show(&self, out: &mut Out) -> Result<Exit> {
        match self.list(out).and_then(|_| out.flush()) {
            Err(error) if Exit::of(&error) != Exit::Done => {
                let id = self.id.as_ref().map(|id| format!(", under the ID {id}")).unwrap_or_default();
                print::note(format_args!("error: {error:#}\nThe result was: {self}{id}"));
                Ok(if self.exit == Exit::Done { Exit::Unknown } else { self.exit })
            }
            _ => Ok(self.exit),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(name) = &self.name {
            write!(f, "{name}: ")?;
        }
        match (self.seq, &self.message) {
            (Some(seq), _) => write!(f, "saved at {}", Point::printed(seq, self.era.unwrap_or(0)))?,
            (None, why) => write!(f, "{}: {}", self.outcome.replace('_', " "), why.as_deref().unwrap_or(""))?,
        }
        if let Some(last) = self.last_seq {
            write!(f, " to {}", Point::printed(last, self.era.unwrap_or(0)))?;
        }
        match &self.id {
            Some(id) if matches!(self.exit, Exit::Unknown | Exit::NotYet) => {
                if self.takes_id {
                    write!(f, " (to retry, add --id {id})")
                } else {
                    write!(f, " (it is safe to repeat the command)")
                }
            }
            _ => Ok(()),
        }
    }
}

fn explain(outcome: Outcome, signer: Option<&Label>) -> Option<String> {
    Some(match (outcome, signer) {
        (Outcome::Saved(_), _) => return None,
        (Outcome::Refused(Refusal::Revoked { at }), Some(key)) => format!("{key} was revoked at {at}"),
        (Outcome::NotYet(NotYet::NotWriter), Some(key)) => {
            format!("{key} is not a writer, and needs a `keelway grant` or an invitation")
        }
        (Outcome::NotYet(NotYet::NotEntitled), Some(key)) => {
            format!("{key}, or its inviter, lacks the right to do this; `keelway ns policy` shows who has it")
        }
        (Outcome::NotYet(why @ NotYet::Withdrawn { at }), _) => {
            format!(
                "{why}: a guest needs a `keelway grant` in place of its invitation, and a proposal `--since {at}`"
            )
        }
        (Outcome::NotYet(why @ NotYet::TicketLapsed), _) => {
            format!("{why}: its owner gets another, and runs `keelway ticket use`")
        }
        (Outcome::NotYet(NotYet::NoTicket), _) => {
            "this key has no current ticket: ask an operator for one, then run `keelway ticket use`".into()
        }
        (Outcome::NotYet(NotYet::OverQuota), _) => {
            "the app is over its quota: get a larger ticket, and run `keelway ticket use`".into()
        }
        (Outcome::NotYet(why @ NotYet::NoWithdrawals), _) => {
            format!("{why}, with `keelway ns set --withdrawals`")
        }
        (Outcome::NotYet(NotYet::NoBatches), _) => {
            "the namespace takes no batches: its owners allow them with `keelway ns set --batches`".into()
        }
        (Outcome::NotYet(NotYet::NoNamespace), _) => {
            "there is no such namespace; `keelway ns create` makes one".into()
        }
        (Outcome::Refused(why), _) => why.to_string(),
        (Outcome::NotYet(why), _) => why.to_string(),
        (Outcome::Unknown(why), _) => why.to_string(),
    })
}
