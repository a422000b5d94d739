//! A stopped node's backup reads past damage to its journal's last seconds.

use crate::stage::*;
use crate::stored_heads::stopped_backup;
use keelway_format::Action;
use keelway_protocol::Draft;
use keelway_recover::backup;
use keelway_sim::ms;
use std::io::Cursor;

#[test]
fn no_bad_byte_makes_a_false_backup_or_costs_another_namespace_an_entry() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (user, other, ns) = (stage.via(A), stage.app_under(root()), stage.app.ns);
        stage.create(A, &other)?;
        stage.run_for(ms(12_000))?;
        stage.save(user, other.ns, &other.owner, Action::data("alone"))?;
        stage.bid(A, "next")?;
        let drafts = [
            Draft::data(other.ns, &other.owner, "ahead"),
            Draft::data(other.ns, &other.owner, "beside"),
            Draft::data(ns, &stage.bidder, "shared"),
        ];
        for write in drafts.map(|draft| stage.send(user, draft, ms(10_000))) {
            stage.await_outcome(write)?;
        }
        let last = stage.bid(A, "the last")?;
        stage.run_for(ms(700))?;
        [A, B, C].into_iter().for_each(|node| stage.cut_power(node));

        let files = stage.hosts[B].memory.disk().files;
        let (segment, len) = files.list().unwrap().pop().unwrap();
        let bytes = files.read(segment, 0, len).unwrap().unwrap();
        let place =
            |text: &str| bytes.windows(text.len()).position(|found| found == text.as_bytes()).unwrap();
        for at in (0..len as usize).filter(|at| *at < 80 || *at + 300 > place("alone")) {
            files.write(segment, at as u32, &[bytes[at] ^ 1]).unwrap();
            let file = Cursor::new(stopped_backup(&stage, B));
            files.write(segment, at as u32, &[bytes[at]]).unwrap();
            backup::verify(stage.network(), file.clone(), &backup::in_turn).unwrap();
            let is_whole =
                backup::export(stage.network(), file, ns, Vec::new()).is_ok_and(|all| all.last == last);
            assert!(is_whole || (at > place("alone") && at != place("beside")), "byte {at}");
        }
        Ok(())
    });
}
