//! A member that catches up must not wait for a witness that will never come.

use crate::stage::*;

#[test]
fn a_new_voter_does_not_wait_for_witnesses_that_have_left() {
    needs("core.witnesses_sit_at_the_tip", STUCK, || {
        let mut stage = Stage::new()?;
        let backups = [D, E].map(|node| (node, stage.hosts[node].memory.backup()));
        stage.move_to(root(), &[A, D, E])?;
        stage.tell("A no longer knows that the move was committed, and D and E have to catch up again");
        stage.kill(A);
        for (node, backup) in &backups {
            stage.restore_image(*node, backup);
        }
        for node in [A, D, E] {
            stage.start(node);
        }
        stage.bid(A, "on the new members")?;
        stage.end()
    });
}
