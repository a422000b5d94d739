//! A network that repairs itself quickly, with writers whose every answer is checked at the end.

use keelway_check::{Checker, ClientId, Outcome, Record};
use keelway_client::{Client, Read, audit, new_key};
use keelway_devnet::{Devnet, Spec};
use keelway_format::{Change, FirstPolicy, NsId, Placement, SecretKey};
use keelway_node::config::Repair;
use keelway_ops::{
    Http,
    survey::{self, Survey},
};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

/// Long enough that only a hang reaches it.
const PATIENCE: Duration = Duration::from_secs(180);
const GLANCE: Duration = Duration::from_millis(250);

pub fn quick() -> Repair {
    let ms = |ms| Some(Duration::from_millis(ms));
    Repair { review_every: ms(800), dead_after: ms(2000), lasting: ms(1000), ..Repair::default() }
}

pub struct Load {
    pub devnet: Devnet,
    pub client: Client,
    owner: SecretKey,
    record: Arc<Mutex<Record>>,
    writers: JoinSet<u64>,
    stop: CancellationToken,
    _folder: TempDir,
}

impl Load {
    pub async fn start(spec: Spec) -> Self {
        Self::start_from(env!("CARGO_BIN_EXE_keelway").as_ref(), spec).await
    }

    pub async fn start_from(binary: &std::path::Path, spec: Spec) -> Self {
        let folder = TempDir::new().unwrap();
        let devnet = Devnet::start(folder.path(), binary, &spec).unwrap();
        let client = Client::connect(devnet.urls(), devnet.network()).await.unwrap().with_timeout(PATIENCE);
        let (record, writers, stop) = Default::default();
        Self { devnet, client, owner: new_key(), record, writers, stop, _folder: folder }
    }

    pub async fn create(&self, name: &str, placement: Placement) -> NsId {
        let plain = FirstPolicy::plain(self.devnet.network(), self.owner.public(), name);
        let changes = vec![Change::SetPublic(true), Change::SetPlacement(placement)];
        let (ns, created) = self.client.create_with(&self.owner, FirstPolicy { changes, ..plain });
        let created = created.await;
        let outcome = Outcome::Saved(created.saved().unwrap());
        self.record.lock().unwrap().answered(ClientId(0), &created.write.unwrap(), outcome);
        ns
    }

    #[allow(dead_code, reason = "only the test of upgrades uses it")]
    pub async fn write_once(&self, ns: NsId, payload: &'static str) {
        let written = self.client.write(ns, &self.owner, payload).await;
        let outcome = Outcome::Saved(written.saved().unwrap());
        self.record.lock().unwrap().answered(ClientId(0), &written.write.unwrap(), outcome);
    }

    /// Writes to `ns` until the end, with this pause after each answer. Every write must be saved.
    pub fn write(&mut self, ns: NsId, payload_bytes: usize, pause: Duration) {
        let (client, key, record, stop) =
            (self.client.clone(), self.owner.clone(), self.record.clone(), self.stop.clone());
        self.writers.spawn(async move {
            let mut saved = 0;
            loop {
                let written = client.write(ns, &key, vec![b'x'; payload_bytes]).await;
                let outcome = Outcome::Saved(written.saved().unwrap());
                record.lock().unwrap().answered(ClientId(0), &written.write.unwrap(), outcome);
                saved += 1;
                if stop.run_until_cancelled(tokio::time::sleep(pause)).await.is_none() {
                    return saved;
                }
            }
        });
    }

    /// Creates namespaces that each get five small writes a second.
    pub async fn quiet(&mut self, count: usize) -> Vec<NsId> {
        let create = async |at| self.create(&format!("quiet {at}"), Placement::default()).await;
        let all = futures::future::join_all((0..count).map(create)).await;
        all.iter().for_each(|ns| self.write(*ns, 100, Duration::from_millis(200)));
        all
    }

    pub async fn until(&self, what: &str, is_so: impl Fn(&Survey) -> bool) -> Survey {
        let (began, http) = (Instant::now(), Http::new(PATIENCE));
        loop {
            match survey::take(&self.client, &http, &[]).await {
                Ok(survey) if is_so(&survey) => {
                    println!("{what}: after {:.1?}", began.elapsed());
                    return survey;
                }
                survey => assert!(
                    began.elapsed() < PATIENCE,
                    "never: {what}: {:?}",
                    survey.map(|all| all.committees)
                ),
            }
            tokio::time::sleep(GLANCE).await;
        }
    }

    /// Stops the writers. A client that knows only the network's ID and node `at` then reads every log, which
    /// must bear out every receipt, and makes a write in each whose receipt must check offline.
    pub async fn check(mut self, at: usize) {
        self.stop.cancel();
        let saved: u64 = std::mem::take(&mut self.writers).join_all().await.into_iter().sum();
        let (network, mut record) = (self.devnet.network(), self.record.lock().unwrap().clone());
        let stranger =
            Client::connect([&self.devnet.nodes()[at].url], network).await.unwrap().with_timeout(PATIENCE);
        let namespaces: Vec<_> = record.namespaces().collect();
        for ns in &namespaces {
            let written = stranger.write(*ns, &self.owner, "last").await;
            let file = stranger.receipt_file(&written).unwrap();
            let check = |chunks: Vec<audit::Chunk>| chunks.into_iter().map(audit::Chunk::check).collect();
            audit::verify(network, &file[..], check, |_| ()).unwrap();
            record.answered(
                ClientId(1),
                written.write.as_ref().unwrap(),
                Outcome::Saved(written.saved().unwrap()),
            );
        }
        let checker = Checker::new(network, record);
        for ns in namespaces {
            let (mut reader, mut entries) = (stranger.read(Read::new(ns)).await.unwrap(), Vec::new());
            while let Some(batch) = reader.next_batch().await {
                entries.extend(batch.unwrap().entries);
            }
            checker.whole_log(ns, entries);
        }
        let report = checker.finish();
        println!("{saved} writes saved under load. {report}");
        assert!(report.is_clean() && report.entries > saved, "{report}");
    }
}
