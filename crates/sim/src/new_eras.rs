//! What scripts need to look into a recovery, and to judge the era that it begins.

use crate::dice::Source;
use crate::world::{Failure, World};
use keelway_check::Record;
use keelway_format::recovery::{Answer, Call, Step};
use keelway_format::wire::Reply;
use keelway_format::{Hash, NsId, SecretKey, Seq};

impl World {
    /// Judges only what clients are told from now on, since a decree may take back what they were told before.
    pub fn judge_afresh(&mut self) {
        let open = self.calls.readings.iter().filter(|(_, reading)| reading.end.is_none());
        Vec::from_iter(open.map(|(id, _)| *id)).into_iter().for_each(|id| self.cancel(id));
        self.calls.asks.clear();
        self.record = Record::default();
        self.record.allow_strangers();
    }

    /// Makes one call of the kind that the stewards' tools make, and demands an answer.
    pub fn call_node(
        &mut self,
        node: usize,
        step: Step,
        courier: Option<&SecretKey>,
    ) -> Result<Answer, Failure> {
        let (call, user) = (
            Call::new(self.network, self.key_of(node), self.dice.of(Source::Stewards).seed(), step, courier),
            self.user(&[node], false),
        );
        let socket = self.send_call(user, node, &call);
        self.demand("a call is answered", |world| world.calls.tools[&socket].is_some())?;
        self.hang_up(socket);
        self.dismiss(user);
        match self.calls.tools.remove(&socket).flatten().flatten() {
            Some(Reply::Recovered { answer, .. }) => answer.open(self.network, &call),
            Some(Reply::Declined { why: keelway_format::Decline::Busy { .. }, .. }) => Some(Answer::Wait),
            _ => None,
        }
        .ok_or(Failure::Unexpected("the node signs an answer"))
    }

    /// Lets so many more changes to the node's disk succeed, and then has its process die and start again.
    pub fn crash_after(&mut self, node: usize, changes: u32) {
        self.hosts[node].may_stop = true;
        self.hosts[node].memory.crash_after(changes);
    }

    /// How many times the node has started.
    pub fn lives(&self, node: usize) -> u32 {
        self.hosts[node].lives
    }

    /// The size and root of a namespace in the node's index.
    pub fn held(&self, node: usize, ns: NsId) -> (Seq, Hash) {
        let stored = keelway_store::load(&self.hosts[node].disk, ns, Default::default()).unwrap_or_default();
        (stored.tree.size(), stored.tree.root())
    }
}
