//! What a sound file proves, as JSON. It is the same in every client.

use super::verify::{Report, Stamp, Summary};
use keelway_format::{Entry, Verdict, json::EntryJson};
use serde_json::{Value, json};

impl Report {
    pub fn json(&self) -> Value {
        match self {
            Self::Export(Summary { head, first, last, era, resumed, .. }) => {
                let mut json = json!({"valid": true, "kind": "export", "ns": head.ns, "first_seq": first,
                                      "last_seq": last, "size": head.size, "root": head.root, "time": head.time.0});
                if *era > 0 {
                    json["era"] = json!(era);
                    json["resumed"] =
                        resumed.iter().map(|(era, seq)| json!({"era": era, "seq": seq})).collect();
                }
                json
            }
            Self::Receipt { receipt, write, era, stamp } => {
                let (outcome, seq, reason) = match receipt.verdict {
                    Verdict::Saved(seq) => ("saved", Some(seq), None),
                    Verdict::Refused(why) => ("refused", None, Some(why.code())),
                };
                let mut json = json!({"valid": true, "kind": "receipt", "ns": receipt.ns, "outcome": outcome,
                                      "seq": seq, "reason": reason});
                match stamp {
                    Some(Stamp::At(time)) => json["time"] = time.0.into(),
                    Some(Stamp::NoLaterThan(time)) => json["no_later_than"] = time.0.into(),
                    None => {}
                }
                if *era > 0 {
                    json["era"] = json!(era);
                }
                // A repeated creation is answered "saved at 1", and the entry may be another owner's.
                if let Some(write) = write.as_deref().filter(|_| seq != Some(1)) {
                    let entry = Entry { seq: 0, time: Default::default(), write: write.clone() };
                    let EntryJson { signer, signers, data, data_b64, kind, .. } = EntryJson::new(&entry);
                    // Any set of the owners gets the same number, so the receipt does not show which of them signed.
                    let signer = signer.filter(|_| signers.is_empty());
                    json["write"] =
                        json!({"kind": kind, "signer": signer, "data": data, "data_b64": data_b64});
                    if let Some(batch) = write.body.action.atomic() {
                        json["write"]["entries"] = batch.count().into();
                    }
                }
                json
            }
            Self::Fork(conflict) => json!({"valid": true, "kind": "fork", "conflict": conflict.to_string()}),
        }
    }
}
