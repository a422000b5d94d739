use keelway_devnet::{Devnet, Spec};
use keelway_format::{Action, Body, Change, FirstPolicy, NsId, SecretKey, Time, Write, WriteId, encode};
use keelway_node::Config;
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_keelway-devnet");
/// Only ends a test that would otherwise hang.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Net {
    pub devnet: Devnet,
    pub folder: TempDir,
    pub owner: SecretKey,
}

pub fn now() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64)
}

pub fn sign(ns: NsId, key: &SecretKey, action: Action) -> Write {
    Body::new(ns, WriteId::Auto { deadline: now().plus_ms(120_000), nonce: rand::random() }, action).sign(key)
}

pub fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(2 * PATIENCE)).build().into()
}

pub fn parse(answer: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> (u16, Value) {
    let mut answer = answer.unwrap();
    (answer.status().as_u16(), answer.body_mut().read_json().unwrap())
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came to be that {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

impl Net {
    pub fn start(nodes: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let devnet =
            Devnet::start(folder.path(), Path::new(BINARY), &Spec { nodes, ..Spec::default() }).unwrap();
        Self { devnet, folder, owner: SecretKey::from_seed([7; 32]) }
    }

    /// Restarts a node with other settings.
    pub fn reconfigure(&self, at: usize, change: impl FnOnce(&mut Config)) {
        let file = &self.devnet.nodes()[at].config;
        let mut config = Config::read(file).unwrap();
        change(&mut config);
        std::fs::write(file, toml::to_string(&config).unwrap()).unwrap();
        self.devnet.restart(at).unwrap();
    }

    pub fn url(&self, at: usize, path: &str) -> String {
        format!("{}{path}", self.devnet.nodes()[at].url)
    }

    pub fn get(&self, at: usize, path: &str) -> (u16, Value) {
        parse(agent().get(self.url(at, path)).call())
    }

    pub fn post(&self, at: usize, write: &Write) -> (u16, Value) {
        let url = self.url(at, &format!("/v1/ns/{}/writes?timeout=60s", write.body.ns));
        parse(agent().post(url).send(encode(write)))
    }

    /// Writes as the owner, and returns the number.
    #[track_caller]
    pub fn save(&self, at: usize, ns: NsId, action: Action) -> u64 {
        let (status, answer) = self.post(at, &sign(ns, &self.owner, action));
        assert_eq!(status, 200, "{answer}");
        answer["seq"].as_u64().unwrap()
    }

    pub fn create(&self, name: &str, public: bool) -> NsId {
        let mut first = FirstPolicy::plain(self.devnet.network(), self.owner.public(), name);
        first.changes.extend(public.then_some(Change::SetPublic(true)));
        let ns = first.id();
        assert_eq!(self.save(0, ns, Action::Create(Box::new(first))), 1);
        ns
    }

    /// The payloads of all data entries.
    #[track_caller]
    pub fn payloads(&self, at: usize, ns: NsId) -> Vec<String> {
        let (status, answer) = self.get(at, &format!("/v1/ns/{ns}/entries?timeout=60s"));
        assert_eq!(status, 200, "{answer}");
        let data = answer["entries"].as_array().unwrap().iter().filter(|entry| entry["kind"] == "data");
        data.map(|entry| entry["data"].as_str().unwrap().into()).collect()
    }

    pub fn leader(&self, asked: usize, ns: NsId) -> usize {
        let (_, shown) = self.get(asked, &format!("/v1/ns/{ns}?timeout=60s"));
        self.devnet.find(shown["leader"].as_str().unwrap()).unwrap()
    }

    /// The fields of each event that has data, until the stream ends.
    pub fn events(&self, at: usize, path: &str, last_id: Option<u64>) -> impl Iterator<Item = Event> + use<> {
        let mut request = agent().get(self.url(at, path)).header("accept", "text/event-stream");
        if let Some(id) = last_id {
            request = request.header("last-event-id", id.to_string());
        }
        let answer = request.call().unwrap();
        assert_eq!(answer.status(), 200);
        let mut event = Event::default();
        BufReader::new(answer.into_body().into_reader()).lines().map_while(Result::ok).filter_map(
            move |line| {
                match line.split_once(": ") {
                    Some(("id", id)) => event.id = id.parse().unwrap(),
                    Some(("event", name)) => event.name = name.into(),
                    Some(("data", data)) => event.data = serde_json::from_str(data).unwrap(),
                    _ => {}
                }
                line.is_empty().then(|| std::mem::take(&mut event)).filter(|event| !event.data.is_null())
            },
        )
    }
}

#[derive(Debug, Default)]
pub struct Event {
    pub id: u64,
    pub name: String,
    pub data: Value,
}

/// The most that the node's process has had in memory.
pub fn peak_bytes(net: &Net) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", net.devnet.pid(0).unwrap())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    kib.trim().parse::<usize>().unwrap() << 10
}
