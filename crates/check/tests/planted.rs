//! Each test plants one fault in a sound history, and expects the checker to name it.

use keelway_check::*;
use keelway_format::*;

const NETWORK: NsId = NsId([9; 32]);
const CLIENT: ClientId = ClientId(0);
const DEADLINE: Time = Time(1000);

fn key(n: u8) -> SecretKey {
    SecretKey::from_seed([n; 32])
}

/// Key 0 owns a namespace, key 1 writes and key 2 reads. Entries 4 and 5 are acknowledged bids.
struct History {
    ns: NsId,
    record: Record,
    log: Vec<Entry>,
    nonce: u64,
}

impl History {
    fn new() -> Self {
        let first = FirstPolicy::plain(NETWORK, key(0).public(), "auction");
        let mut history = Self { ns: first.id(), record: Record::default(), log: Vec::new(), nonce: 0 };
        history.save(0, Action::Create(Box::new(first)));
        history.save(0, Action::change(Change::Grant { role: Role::Writer, keys: vec![key(1).public()] }));
        history.save(0, Action::change(Change::Grant { role: Role::Reader, keys: vec![key(2).public()] }));
        history.save(1, Action::data("100"));
        history.save(1, Action::data("110"));
        history
    }

    fn body(&mut self, action: Action) -> Body {
        self.nonce += 1;
        Body::new(self.ns, WriteId::Auto { deadline: DEADLINE, nonce: self.nonce }, action)
    }

    fn send(&mut self, signer: u8, action: Action) -> Write {
        let write = self.body(action).sign(&key(signer));
        self.record.sent(&write);
        write
    }

    fn land(&mut self, write: &Write) -> Seq {
        let seq = self.log.len() as Seq + 1;
        let log = &mut self.log;
        write
            .clone()
            .for_each_entry(|write| log.push(Entry { seq: log.len() as Seq + 1, time: Time(10), write }));
        seq
    }

    fn save(&mut self, signer: u8, action: Action) -> Write {
        let write = self.send(signer, action);
        let seq = self.land(&write);
        self.record.answered(CLIENT, &write, Outcome::Saved(seq));
        write
    }

    fn revoke(&mut self, revoked: u8) {
        self.save(
            0,
            Action::change(Change::Revoke { keys: vec![key(revoked).public()], grants: Grants::Stand }),
        );
    }

    fn read(&mut self, reader: u8, seqs: &[Seq]) {
        let reader = self.record.reader(CLIENT, self.ns, Some(key(reader).public()), Some(seqs[0]));
        self.record.read(reader, seqs.iter().map(|seq| &self.log[*seq as usize - 1]));
    }

    /// The verdict, which must also be that of the saved record.
    fn breaches(self) -> Vec<Breach> {
        let checker = Checker::new(NETWORK, self.record);
        let mut file = Vec::new();
        let mut archive = ArchiveWriter::new(&mut file, NETWORK, checker.record()).unwrap();
        archive.entries(self.ns, &self.log.iter().cloned().map(Logged::from).collect::<Vec<_>>()).unwrap();
        archive.end_of_log(self.ns, 0).unwrap();
        archive.finish().unwrap();
        checker.whole_log(self.ns, self.log);
        let report = checker.finish();
        assert_eq!(check_archive(&file[..]).unwrap(), report);
        assert!(check_archive(&file[..file.len() - 1]).is_err(), "a cut file has no verdict");
        report.violations.into_iter().map(|violation| violation.breach).collect()
    }
}

#[test]
fn a_sound_history_is_clean() {
    let mut h = History::new();
    let retried = h.log[3].write.clone();
    h.revoke(1);
    h.record.answered(CLIENT, &retried, Outcome::Saved(4));
    let late = h.send(1, Action::data("120"));
    h.record.answered(CLIENT, &late, Outcome::Refused(Refusal::Revoked { at: 6 }));
    let unanswered = h.send(0, Action::data("sold"));
    h.record.answered(CLIENT, &unanswered, Outcome::Unknown);
    h.land(&unanswered);
    h.read(2, &[1, 2, 3, 4, 5, 6, 7]);
    h.read(2, &[4, 5]);
    let ask = h.record.ask(CLIENT, h.ns);
    h.record.told(ask, 7);
    assert_eq!(h.breaches(), []);
}

#[test]
fn a_write_numbered_below_an_entry_that_was_known_before_it_was_sent() {
    let history = |sent_us, is_read| {
        let mut h = History::new();
        h.record.timed_write(h.ns, 1, 90, 95);
        h.record.timed_write(h.ns, 4, sent_us, 40);
        if is_read {
            h.record.timed_read(h.ns, 5, 20)
        } else {
            h.record.timed_write(h.ns, 5, 10, 20)
        }
        h.breaches()
    };
    for is_read in [false, true] {
        assert_eq!(history(20, is_read), []);
        assert_eq!(history(21, is_read), [Breach::NumberedInThePast { seq: 4, known: 5 }]);
    }
}

#[test]
fn a_batch_that_is_split_doubled_or_not_allowed() {
    let breaches = |plant: fn(&mut History, Write)| {
        let mut h = History::new();
        h.save(0, Action::change(Change::set([Setting::Batches(true)])));
        let batch = h.save(1, Action::batch(["a", "b", "c"]));
        plant(&mut h, batch);
        h.breaches()
    };
    assert_eq!(breaches(|h, _| h.read(2, &[8, 9])), []);
    assert_eq!(breaches(|h, _| _ = h.log.pop()), [Breach::Split { seq: 9 }]);
    assert_eq!(breaches(|h, batch| _ = h.land(&batch)), [Breach::Doubled { first: 7, second: 10 }]);
    let answered_inside = |h: &mut History, batch| h.record.answered(CLIENT, &batch, Outcome::Saved(8));
    assert!(breaches(answered_inside).contains(&Breach::ChangedAck { seq: 8 }));
    let revoked_inside = |h: &mut History, _| {
        let last = h.log.pop().unwrap();
        h.revoke(1);
        h.land(&last.write);
    };
    let unauthorized = Breach::Unauthorized { seq: 10, why: Forbidden::Revoked { at: 9 } };
    assert!(
        [Breach::Split { seq: 9 }, unauthorized].iter().all(|one| breaches(revoked_inside).contains(one))
    );
    let turned_off = |h: &mut History, _| {
        h.save(0, Action::change(Change::set([Setting::Batches(false)])));
        h.save(1, Action::batch(["d", "e"]));
    };
    assert_eq!(
        breaches(turned_off),
        [11, 12].map(|seq| Breach::Unauthorized { seq, why: Forbidden::NoBatches })
    );
}

#[test]
fn a_lost_ack() {
    let mut h = History::new();
    h.log.pop();
    assert_eq!(h.breaches(), [Breach::LostAck { seq: 5, size: 4 }]);
}

#[test]
fn a_doubled_write() {
    let mut h = History::new();
    h.land(&h.log[3].write.clone());
    assert_eq!(h.breaches(), [Breach::Doubled { first: 4, second: 6 }]);
}

#[test]
fn a_named_write_doubled_under_a_later_deadline() {
    let mut h = History::new();
    for deadline in [Time(50), Time(60)] {
        let write = Body::new(h.ns, WriteId::from_text("order-1", deadline), Action::data("x")).sign(&key(1));
        h.record.sent(&write);
        h.land(&write);
    }
    assert_eq!(h.breaches(), [Breach::Doubled { first: 6, second: 7 }]);
}

#[test]
fn a_gap_or_a_repeat_in_a_read() {
    let mut h = History::new();
    h.read(2, &[1, 2, 4, 5, 5]);
    assert_eq!(h.breaches(), [Breach::Gap { expected: 3, got: 4 }, Breach::Repeated { expected: 6, got: 5 }]);
}

#[test]
fn a_gap_in_the_log_unless_it_was_trimmed() {
    let mut h = History::new();
    h.log.remove(3);
    assert_eq!(h.breaches(), [Breach::LogGap { expected: 4, got: 5 }]);

    let mut h = History::new();
    h.read(2, &[3, 4, 5]);
    h.save(0, Action::change(Change::Trim { floor: 5 }));
    h.log.remove(3);
    assert_eq!(h.breaches(), []);
}

#[test]
fn differing_content() {
    let mut h = History::new();
    let sound = h.log[4].clone();
    h.log[4].write = h.send(1, Action::data("999"));
    h.read(2, &[3, 4, 5]);
    h.log[4] = sound;
    assert_eq!(h.breaches(), [Breach::Differs { first: 3, last: 5 }]);
}

#[test]
fn an_entry_after_a_revocation() {
    let mut h = History::new();
    h.revoke(1);
    h.save(1, Action::data("120"));
    assert_eq!(h.breaches(), [Breach::Unauthorized { seq: 7, why: Forbidden::Revoked { at: 6 } }]);
}

#[test]
fn an_entry_by_a_key_that_may_only_read() {
    let mut h = History::new();
    h.save(2, Action::data("120"));
    assert_eq!(h.breaches(), [Breach::Unauthorized { seq: 6, why: Forbidden::NotWriter }]);
}

#[test]
fn an_entry_that_nobody_sent() {
    for strangers in [false, true] {
        let mut h = History::new();
        let mut write = h.body(Action::data("120")).sign(&key(1));
        h.land(&write);
        write.body = h.body(Action::data("130"));
        h.land(&write);
        if strangers {
            h.record.allow_strangers();
            assert_eq!(h.breaches(), [Breach::Forged { seq: 7 }]);
        } else {
            let breaches = h.breaches();
            assert!([6, 7].iter().all(|&seq| breaches.contains(&Breach::NeverSent { seq })), "{breaches:?}");
        }
    }
}

#[test]
fn a_forged_write_in_the_log() {
    let mut h = History::new();
    let forged = Write { body: h.body(Action::data("1")), signers: h.log[3].write.signers.clone() };
    h.record.forged(&forged);
    h.land(&forged);
    assert_eq!(h.breaches(), [Breach::Forged { seq: 6 }]);
}

#[test]
fn a_view_that_goes_backward_or_sees_what_is_lost() {
    let mut h = History::new();
    let (own, other) = (h.record.ask(CLIENT, h.ns), h.record.ask(ClientId(1), h.ns));
    h.record.told(own, 4);
    h.record.told(other, 4);
    h.record.told(other, 6);
    assert_eq!(h.breaches(), [Breach::Backward { knew: 5, told: 4 }, Breach::LostRead { seq: 6, size: 5 }]);
}

#[test]
fn a_refused_write_in_the_log() {
    let mut h = History::new();
    let (write, why) = (h.send(1, Action::data("120")), Refusal::Expired { now: Time(1001) });
    h.record.answered(CLIENT, &write, Outcome::Refused(why));
    h.land(&write);
    assert_eq!(h.breaches(), [Breach::RefusedInLog { seq: 6, why }]);
}

#[test]
fn a_saved_write_signed_again_and_refused_as_revoked() {
    let mut h = History::new();
    let signed =
        |at| Body::new(h.ns, WriteId::from_text("order-1", Time(at)), Action::data("x")).sign(&key(1));
    let (first, retry, why) = (signed(50), signed(60), Refusal::Revoked { at: 7 });
    h.record.sent(&first);
    h.land(&first);
    h.revoke(1);
    h.record.answered(CLIENT, &retry, Outcome::Refused(why));
    assert_eq!(h.breaches(), [Breach::RefusedInLog { seq: 6, why }]);
}

#[test]
fn a_refusal_whose_reason_is_false() {
    for why in [Refusal::Revoked { at: 3 }, Refusal::Closed, Refusal::Conflict { at: 4 }] {
        let mut h = History::new();
        let write = h.send(1, Action::data("120"));
        h.record.answered(CLIENT, &write, Outcome::Refused(why));
        assert_eq!(h.breaches(), [Breach::FalseRefusal { why }]);
    }
}

#[test]
fn two_writes_acknowledged_with_one_number() {
    let mut h = History::new();
    let write = h.send(1, Action::data("120"));
    h.record.answered(CLIENT, &write, Outcome::Saved(5));
    assert_eq!(h.breaches(), [Breach::ChangedAck { seq: 5 }, Breach::NumberReused { seq: 5 }]);
}

#[test]
fn a_write_ahead_of_the_one_it_must_follow() {
    let mut h = History::new();
    let first = h.send(1, Action::data("120"));
    let second = Body { order: Order::After(first.body.id), ..h.body(Action::data("130")) }.sign(&key(1));
    h.record.sent(&second);
    h.land(&second);
    h.land(&first);
    assert_eq!(h.breaches(), [Breach::OutOfOrder { seq: 6 }]);
}

#[test]
fn a_write_past_its_deadline_or_its_expected_number() {
    let mut h = History::new();
    let write = Body { expect_seq: Some(5), ..h.body(Action::data("120")) }.sign(&key(1));
    h.record.sent(&write);
    h.land(&write);
    h.log[5].time = DEADLINE.plus_ms(1);
    assert_eq!(
        h.breaches(),
        [Breach::PastDeadline { seq: 6 }, Breach::UnexpectedSeq { seq: 6, expected: 5 }]
    );
}

#[test]
fn data_given_to_an_ungranted_or_revoked_reader() {
    let mut h = History::new();
    h.revoke(2);
    h.save(1, Action::data("120"));
    h.read(3, &[1, 2, 3]);
    h.read(3, &[4]);
    h.read(2, &[5, 6]);
    h.read(2, &[7]);
    assert_eq!(h.breaches(), [Breach::Leaked { seq: 4 }, Breach::Leaked { seq: 7 }]);
}

#[test]
fn a_log_that_was_never_shown() {
    let h = History::new();
    let report = Checker::new(NETWORK, h.record).finish();
    assert_eq!(report.violations, [Violation { ns: h.ns, breach: Breach::Unread }]);
}
