//! Tickets that lapse, are withdrawn or are renewed, and the counts of their use.

use crate::admissions::opened;
use crate::stage::*;
use keelway_format::{
    Action, Change, Grants, NotYet, PublicKey, SecretKey, Ticket, Time, decode, wire::Request,
};
use keelway_protocol::{Command, Draft, Outcome, Read};
use keelway_roster::Record;
use keelway_sim::{App, Failure, World, ms};

const LAPSED: Outcome = Outcome::NotYet(NotYet::TicketLapsed);

/// An app, and the operator that has given it a ticket for a minute.
struct Customer {
    world: World,
    app: App,
    host: SecretKey,
}

impl Customer {
    fn new() -> Result<Self, Failure> {
        let mut world = opened()?;
        world.run_for(ms(12_000))?;
        let mut new = Self { app: world.app_under(root()), host: world.operator_keys[G].clone(), world };
        new.show(A, new.ticket(&new.host, 60_000))?;
        expect(new.send(new.app.creation())? == Outcome::Saved(1), "it creates").map(|()| new)
    }

    fn ticket(&self, operator: &SecretKey, lifetime_ms: u64) -> Ticket {
        let now = self.world.time();
        let draft = Ticket::draft(self.app.owner.public(), now, now.plus_ms(3_600_000));
        Ticket { writes_until: Some(now.plus_ms(lifetime_ms)), ..draft }
            .signed(operator, self.world.network())
    }

    fn show(&mut self, node: usize, ticket: Ticket) -> Verdict {
        self.world.request(node, Request::Ticket(Box::new(ticket)));
        self.world.run_for(ms(100))
    }

    fn send(&mut self, action: Action) -> Result<Outcome, Failure> {
        let user = self.world.user(&[D], false);
        let write = self.world.send(user, Draft::new(self.app.ns, &self.app.owner, action), ms(10_000));
        self.world.await_outcome(write)
    }

    fn writes(&mut self, does: bool, what: &'static str) -> Verdict {
        let outcome = self.send(Action::data("bid"))?;
        expect(if does { matches!(outcome, Outcome::Saved(_)) } else { outcome == LAPSED }, what)
    }

    /// Writes to the roster, and gives every node time to read it.
    fn record(&mut self, key: &SecretKey, action: Action) -> Verdict {
        let user = self.world.user(&[D], false);
        self.world.save(user, self.world.network(), key, action)?;
        self.world.run_for(ms(3_000))
    }

    fn withdraw(&mut self, operator: &SecretKey, key: PublicKey) -> Verdict {
        self.record(operator, Record::Withdrawal { key, through: Time(0) }.action())
    }

    /// The members restart from their checkpoints.
    fn restart(&mut self) -> Verdict {
        [A, B, C]
            .into_iter()
            .for_each(|node| _ = self.world.command(node, keelway_core::Command::Checkpoint));
        self.world.run_for(ms(500))?;
        [A, B, C].into_iter().for_each(|node| self.world.kill(node));
        [A, B, C].into_iter().for_each(|node| self.world.start(node));
        self.world.make_leader(root(), B)
    }

    fn end(mut self) -> Verdict {
        self.world.judge(&[self.app]).map(drop)
    }
}

#[test]
fn a_lapsed_ticket_stops_only_data_until_any_node_is_shown_the_next() {
    needs("core.tickets_are_passed_on", "the renewal counts", || {
        let mut it = Customer::new()?;
        it.writes(true, "the ticket is in force")?;
        it.world.run_for(ms(60_000))?;
        it.restart()?;
        it.writes(false, "the ticket has lapsed")?;
        let keys = vec![it.world.new_key().public()];
        for change in [Change::Revoke { keys, grants: Grants::Fall }, Change::Trim { floor: 3 }] {
            expect(matches!(it.send(Action::change(change))?, Outcome::Saved(_)), "nothing stops these")?;
        }
        it.show(F, it.ticket(&it.host, 60_000))?;
        it.writes(true, "the renewal counts")?;
        it.world.run_for(ms(60_000))?;
        expect(matches!(it.send(Action::change(Change::Delete))?, Outcome::Saved(_)), "nor a deletion")?;
        it.end()
    });
}

#[test]
fn a_leader_that_was_away_for_a_renewal_asks_for_it() {
    needs("core.renewals_are_sought", "the renewal counts", || {
        let mut it = Customer::new()?;
        it.world.kill(C);
        it.show(A, it.ticket(&it.host, 600_000))?;
        it.world.run_for(ms(60_000))?;
        it.world.start(C);
        it.world.make_leader(root(), C)?;
        it.writes(true, "the renewal counts")?;
        it.end()
    });
}

#[test]
fn only_its_own_operator_withdraws_a_ticket_and_a_later_one_counts_again() {
    needs("core.withdrawals_are_stored", "it stays withdrawn", || {
        let mut it = Customer::new()?;
        let (app, host, rival) = (it.app.owner.public(), it.host.clone(), it.world.operator_keys[F].clone());
        let unused = it.ticket(&host, 600_000);
        it.withdraw(&rival, app)?;
        it.withdraw(&rival, host.public())?;
        it.withdraw(&host, host.public())?;
        it.show(A, it.ticket(&rival, 0))?;
        it.writes(true, "nobody has withdrawn this ticket")?;
        it.withdraw(&host, app)?;
        it.show(A, unused)?;
        it.writes(false, "every earlier ticket is withdrawn")?;
        it.restart()?;
        it.writes(false, "it stays withdrawn")?;
        it.show(F, it.ticket(&host, 60_000))?;
        it.writes(true, "a later ticket counts")?;
        it.end()
    });
}

#[test]
fn an_operator_that_invents_apps_gets_few_of_them_passed_on_and_holds_up_no_renewal() {
    const FEW: &str = "few of the invented tickets are passed on";
    needs("core.passed_tickets_are_bounded", FEW, || {
        let mut it = Customer::new()?;
        let (rival, now) = (it.world.operator_keys[F].clone(), it.world.time());
        it.world.run_for(ms(61_000))?;
        it.writes(false, "the ticket has lapsed")?;
        it.world.take_letters();
        for _ in 0..150 {
            for node in it.world.nodes() {
                let draft = Ticket::draft(it.world.new_key().public(), now, now.plus_ms(60_000));
                it.world.request(node, Request::Ticket(Box::new(draft.signed(&rival, it.world.network()))));
            }
            it.world.run_for(ms(5))?;
        }
        let sent = it.world.take_letters().into_iter().filter(|letter| letter.kind == "Tickets");
        let to_a = sent.filter(|letter| letter.from == B && letter.to == A);
        let count: usize =
            to_a.map(|letter| decode::<Vec<Ticket>>(&letter.body).map_or(0, |all| all.len())).sum();
        // B starts about 64 and passes on about 256, of the 384 or more that the others start.
        expect((200..340).contains(&count), FEW)?;
        it.show(F, it.ticket(&it.host, 60_000))?;
        it.writes(true, "another operator's renewal counts")?;
        it.end()
    });
}

#[test]
fn each_write_is_counted_once_and_each_read_where_it_is_served() {
    holds(|| {
        let mut it = Customer::new()?;
        let totals = |it: &Customer| {
            let counts = it.world.nodes().flat_map(|node| it.world.app_counts(node));
            let own = counts.filter(|one| one.app == it.app.owner.public());
            own.fold([0; 2], |[written, read], one| [written + one.written_bytes, read + one.read_bytes])
                .map(|bytes| bytes / 10_000)
        };
        let read = Read::new(it.app.ns).key(&it.app.owner);
        for node in [E, F] {
            let user = it.world.user(&[node], false);
            it.world.call(user, Command::Read(read.clone().follow()));
        }
        for leader in [A, B] {
            it.world.make_leader(root(), leader)?;
            it.world.run_for(ms(1_000))?;
            it.send(Action::data(vec![0; 10_000]))?;
            it.world.run_for(ms(1_000))?;
        }
        expect(totals(&it) == [2, 4], "two writes have gone to two gateways")?;
        let user = it.world.user(&[G], false);
        it.world.call(user, Command::Read(read));
        it.world.run_for(ms(1_000))?;
        it.restart()?;
        expect(totals(&it) == [2, 6], "a range counts too, and the counts outlast a restart")
    });
}
