//! One connection. Namespaces are IDs here; Python resolves names.

use crate::errors::{closed, connect_error, parse, read_error};
use crate::key::{Key, seconds, time};
use crate::reader::Feed;
use crate::task::{Task, check_process, enter_runtime};
use crate::writer::{Data, Lane, saved};
use keelway_client::format::{Change, FirstPolicy, Grants, PublicKey, Role};
use keelway_client::{Access, Client, Draft, Options, Read, Start};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::{sync::Mutex, time::Duration};

/// The ID of the namespace that `owner` creates under `name`. It needs no connection.
#[pyfunction]
pub fn namespace_id(network: &str, owner: &str, name: &str) -> PyResult<String> {
    Ok(FirstPolicy::plain(parse(network)?, parse(owner)?, name).id().to_string())
}

/// A namespace's certified state.
#[pyclass(frozen, get_all, module = "keelway")]
pub struct Head {
    ns: String,
    size: u64,
    root: String,
    time: f64,
}

#[pymethods]
impl Head {
    fn __repr__(&self) -> String {
        format!("Head(ns='{}', size={})", self.ns, self.size)
    }
}

/// A change of policy that takes one value at most.
#[derive(FromPyObject)]
enum Value {
    Flag(bool),
    Whole(u64),
    Real(f64),
}

#[pyclass(frozen, module = "keelway._native")]
pub struct Connection(Mutex<Option<Client>>);

impl Connection {
    fn client(&self) -> PyResult<Client> {
        check_process()?;
        self.0.lock().expect("no holder panics").clone().ok_or_else(closed)
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(urls: Vec<String>, network: &str, timeout: f64) -> PyResult<Self> {
        let timeout = Duration::try_from_secs_f64(timeout)
            .map_err(|_| PyValueError::new_err("timeout is a number of seconds, 0 or more"))?;
        check_process()?;
        let _runtime = enter_runtime();
        let client = Client::start(Options { timeout, ..Options::new(urls, parse(network)?) });
        Ok(Self(Mutex::new(Some(client.map_err(connect_error)?))))
    }

    fn ready(&self) -> PyResult<Task> {
        let client = self.client()?;
        Ok(Task::new(async move { client.ready().await.map_err(connect_error) }))
    }

    fn close(&self) {
        self.0.lock().expect("no holder panics").take();
    }

    fn url(&self) -> PyResult<Option<String>> {
        Ok(self.client()?.url())
    }

    fn time(&self, ns: &str) -> PyResult<Task> {
        let (client, ns) = (self.client()?, parse(ns)?);
        Ok(Task::new(async move { client.time(ns).await.map(seconds).map_err(connect_error) }))
    }

    fn dial_leader(&self, ns: &str) -> PyResult<Task> {
        let (client, ns) = (self.client()?, parse(ns)?);
        Ok(Task::new(async move {
            client.dial_leader(ns).await.map_err(|error| read_error(error, client.trust()))
        }))
    }

    fn use_ticket(&self, ticket: &str) -> PyResult<()> {
        self.client()?.use_ticket(parse(ticket)?);
        Ok(())
    }

    fn create(&self, name: &str, key: &Key) -> PyResult<Task> {
        let client = self.client()?;
        let (ns, pending) = client.create(&key.0, name);
        Ok(Task::new(async move { saved(pending.await, None, client.trust()).map(|_| ns.to_string()) }))
    }

    fn write(
        &self,
        ns: &str,
        key: &Key,
        data: Data,
        id: Option<String>,
        expect_seq: Option<u64>,
        invitation: Option<&str>,
    ) -> PyResult<Task> {
        let client = self.client()?;
        let mut draft =
            Draft { id: id.clone(), expect_seq, ..Draft::shared(parse(ns)?, key.0.clone(), data.action()) };
        if let Some(invitation) = invitation {
            draft = draft.invitation(parse(invitation)?);
        }
        let pending = client.send(draft);
        Ok(Task::new(async move { saved(pending.await, id, client.trust()) }))
    }

    fn grant(&self, ns: &str, key: &Key, keys: Vec<String>, role: &str) -> PyResult<Task> {
        let (client, ns, key, keys) = (self.client()?, parse(ns)?, key.0.clone(), public_keys(&keys)?);
        let role = [Role::Reader, Role::Writer, Role::Inviter, Role::Admin]
            .into_iter()
            .find(|known| known.name() == role);
        let role =
            role.ok_or_else(|| PyValueError::new_err("role is 'reader', 'writer', 'inviter' or 'admin'"))?;
        Ok(Task::new(async move { saved(client.grant(ns, &key, role, &keys).await, None, client.trust()) }))
    }

    fn revoke(&self, ns: &str, key: &Key, keys: Vec<String>, fall_after: Option<u64>) -> PyResult<Task> {
        let (client, ns, key, keys) = (self.client()?, parse(ns)?, key.0.clone(), public_keys(&keys)?);
        let grants = match fall_after {
            None => Grants::Stand,
            Some(0) => Grants::Fall,
            Some(seq) => Grants::FallAfter(seq),
        };
        Ok(Task::new(
            async move { saved(client.revoke(ns, &key, &keys, grants).await, None, client.trust()) },
        ))
    }

    fn change(&self, ns: &str, key: &Key, kind: &str, value: Option<Value>) -> PyResult<Task> {
        let change = match (kind, value) {
            ("set_public", Some(Value::Flag(on))) => Change::SetPublic(on),
            ("set_open", Some(Value::Flag(on))) => Change::SetOpen(on),
            ("close", None) => Change::Close,
            ("close_at", None) => Change::CloseAt(None),
            ("close_at", Some(Value::Real(at))) => Change::CloseAt(Some(time(at))),
            ("trim", Some(Value::Whole(floor))) => Change::Trim { floor },
            ("delete", None) => Change::Delete,
            _ => return Err(PyValueError::new_err(format!("{kind} does not take this value"))),
        };
        let client = self.client()?;
        let pending = client.change(parse(ns)?, &key.0, change);
        Ok(Task::new(async move { saved(pending.await, None, client.trust()) }))
    }

    fn writer(&self, ns: &str, key: &Key) -> PyResult<Lane> {
        let client = self.client()?;
        Ok(Lane::new(client.writer(parse(ns)?, &key.0), client.trust().clone()))
    }

    fn head(&self, ns: &str, key: Option<&Key>, token: Option<&str>) -> PyResult<Task> {
        let (client, ns, access) = (self.client()?, parse(ns)?, access(key, token)?);
        Ok(Task::new(async move {
            let head = client.head(ns, access).await.map_err(|error| read_error(error, client.trust()))?.item;
            PyResult::Ok(Head {
                ns: ns.to_string(),
                size: head.size,
                root: head.root.to_string(),
                time: seconds(head.time),
            })
        }))
    }

    fn read(&self, ns: &str, key: Option<&Key>, token: Option<&str>, range: Range) -> PyResult<Task> {
        let Range(start, to, follow, wait) = range;
        let from = match start {
            Place::Seq(seq) => Start::At(seq),
            Place::Text(text) if text == "last" => Start::Last,
            Place::Text(text) if text == "next" => Start::Next,
            Place::Text(cursor) => Start::After(parse(&cursor)?),
        };
        let read = Read { access: access(key, token)?, from, to, follow, wait, ..Read::new(parse(ns)?) };
        let client = self.client()?;
        Ok(Task::new(async move {
            let reader = client.read(read).await.map_err(|error| read_error(error, client.trust()))?;
            PyResult::Ok(Feed::new(reader, client.trust().clone()))
        }))
    }
}

/// Start, end, follow and wait.
#[derive(FromPyObject)]
struct Range(Place, Option<u64>, bool, bool);

#[derive(FromPyObject)]
enum Place {
    Seq(u64),
    Text(String),
}

fn access(key: Option<&Key>, token: Option<&str>) -> PyResult<Access> {
    Ok(match (token, key) {
        (Some(token), _) => Access::Token(parse(token)?),
        (None, Some(key)) => Access::Key(key.0.clone()),
        (None, None) => Access::Public,
    })
}

fn public_keys(keys: &[String]) -> PyResult<Vec<PublicKey>> {
    keys.iter().map(|key| parse(key)).collect()
}
