//! Whose tickets a node honours. The command line turns the others away, so only a script can show one to a node.

use crate::stage::*;
use keelway_format::{NotYet, Ticket};
use keelway_protocol::{Command, Draft, Outcome};
use keelway_sim::{Detail, Plan, World, ms};

#[test]
fn only_a_ticket_that_an_operator_has_signed_lets_an_app_create() {
    holds(|| {
        let mut world = World::new(Plan { tickets: true, ..plan() }, 0, Detail::Story);
        world.make_leader(root(), A)?;
        let (app, stranger, operator) =
            (world.app_under(root()), world.new_key(), world.operator_keys[A].clone());
        let draft = Ticket::draft(app.owner.public(), world.time(), world.time().plus_ms(600_000));
        let [foreign, real] = [&stranger, &operator].map(|key| draft.signed(key, world.network()));
        let forged = Ticket { operator: operator.public(), ..foreign };
        let no_ticket = Outcome::NotYet(NotYet::NoTicket);
        for (ticket, outcome) in [(foreign, no_ticket), (forged, no_ticket), (real, Outcome::Saved(1))] {
            let user = world.user(&[A], false);
            world.call(user, Command::UseTicket(Box::new(ticket)));
            let creation = world.send(user, Draft::new(app.ns, &app.owner, app.creation()), ms(2_000));
            expect(world.await_outcome(creation)? == outcome, "only the operator's ticket counts")?;
        }
        world.judge(&[app]).map(drop)
    });
}
