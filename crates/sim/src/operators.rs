//! What operators do apart from their nodes: they give out tickets, and write to the roster.

use crate::dice::ms;
use crate::script::App;
use crate::trace::say;
use crate::world::{Failure, World};
use keelway_format::Ticket;
use keelway_protocol::{Command, Draft};
use keelway_roster::{Record, Standing};

/// Longer than any clock is ever wrong by.
const TICKET_LIFETIME_MS: u64 = 10 * 365 * 86_400_000;

impl World {
    /// Replaces the app's ticket, at every user that there is or will be. It does nothing if the network has none.
    pub fn issue_ticket(&mut self, app: &App, max_namespaces: u64, max_bytes: u64) {
        if !self.plan.tickets {
            return;
        }
        let key = app.owner.public();
        let issued = self.tickets.get(&key).map_or(self.time(), |last| last.issued.plus_ms(1));
        let draft = Ticket::draft(key, issued, issued.plus_ms(TICKET_LIFETIME_MS));
        let ticket =
            Ticket { max_namespaces, max_bytes, ..draft }.signed(&self.operator_keys[0], self.network);
        say!(self, Story, "the owner of {:?} may use {max_namespaces} namespaces, {max_bytes} bytes", app.ns);
        self.tickets.insert(key, ticket);
        (0..self.users.len()).for_each(|user| _ = self.call(user, Command::UseTicket(Box::new(ticket))));
    }

    /// A latecomer's operator lists it through the node `via`, and it reads the roster there as a client.
    pub fn join(&mut self, node: usize, via: usize) -> Result<(), Failure> {
        say!(self, Story, "n{node} joins");
        let (user, operator, roster) =
            (self.user(&[via], false), self.operator_keys[node].clone(), self.roster.clone());
        self.save(user, roster.ns, &operator, Record::Node(Box::new(self.cards[node].clone())).action())?;
        let entries = self.final_log(user, &roster)?;
        self.command(node, keelway_core::Command::Join { entries, root: None, handovers: Vec::new() });
        self.run_for(ms(1_000))
    }

    /// The node's operator writes this to the roster, and does not wait.
    pub fn post_standing(&mut self, user: usize, node: usize, standing: Standing) {
        say!(self, Story, "n{node}'s operator calls it {standing}");
        let action = Record::Standing(self.key_of(node), standing).action();
        self.send(user, Draft::new(self.roster.ns, &self.operator_keys[node], action), ms(20_000));
    }
}
