//! One connection. Namespaces are IDs here; Python resolves names.

use crate::app_rights::AppRights;
use crate::apps::{self, GroupName, Lag, Origin, Turns, group_error};
use crate::closing::{self, Watch};
use crate::errors::{Raised, Subject, connect_error, parse};
use crate::key::{Key, seconds, time};
use crate::outcome::{Failure, Saved};
use crate::point::{Given, era_of};
use crate::proofs::{self, Policy, export_error};
use crate::reader::{Feed, Places, Source};
use crate::session::Session;
use crate::settings::Number;
use crate::task::{Task, is_forked};
use crate::writer::{Data, Lane};
use futures::{TryFutureExt, channel::oneshot, future::join_all};
use keelway_client::format::{Action, Change, FirstPolicy, Grants, NsId};
use keelway_client::{Access, Changes, Cursor, Draft, Group, Options, Point, Read, Start, Written};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::{sync::Arc, time::Duration};

/// Numbers the lists that are read, each of which has one consumer.
static LISTS: AtomicU32 = AtomicU32::new(0);

/// The ID of the namespace that `owner` creates under `name`. It needs no connection.
#[pyfunction]
pub fn namespace_id(network: &str, owner: &str, name: &str) -> PyResult<String> {
    Ok(FirstPolicy::plain(parse(network)?, parse(owner)?, name).id().to_string())
}

/// A namespace's certified state.
#[pyclass(frozen, get_all, module = "keelway")]
pub struct Head {
    pub ns: String,
    pub size: u64,
    root: String,
    time: f64,
    pub era: u32,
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
    Real(f64),
}

fn draft(
    ns: &str,
    key: &Key,
    action: Action,
    id: Option<String>,
    (expected, era): (Option<Given>, Option<Given>),
) -> PyResult<Draft> {
    let ns = parse(ns)?;
    let expected = expected.map(|given| given.point(ns)).transpose()?;
    Ok(Draft {
        id: write_id(id)?,
        expect_seq: expected.map(Point::expected),
        era: era_of(ns, expected, era)?,
        ..Draft::shared(ns, key.0.clone(), action)
    })
}

#[pyclass(frozen, module = "keelway._native")]
pub struct Connection(Arc<Session>);

impl Connection {
    /// Takes the write now. The task only waits for its outcome.
    fn send(&self, draft: Draft) -> PyResult<impl Future<Output = PyResult<Saved>> + use<>> {
        let (done, result) = self.reporter(draft.ns, draft.id.clone());
        self.0.open()?.send_with(draft, done);
        Ok(result)
    }

    fn change_all(&self, ns: &str, key: &Key, changes: Changes, id: Option<String>) -> PyResult<Task> {
        let (client, ns, key) = (self.0.open()?, parse(ns)?, key.0.clone());
        let changes = changes.named(write_id(id)?);
        let (done, result) = self.reporter(ns, changes.id().map(Into::into));
        client.change_all_with(ns, key, changes, done);
        Ok(Task::new(result))
    }

    /// A callback for one outcome, and the wait for it. The callback holds the session.
    fn reporter(
        &self,
        ns: NsId,
        name: Option<String>,
    ) -> (impl FnOnce(Written) + Send + use<>, impl Future<Output = PyResult<Saved>> + use<>) {
        let ((sender, receiver), session) = (oneshot::channel(), self.0.clone());
        let done = move |written: Written| {
            let failure = Failure::of_call(ns, name);
            failure.see(0, &written);
            drop(sender.send((failure, written, session)));
        };
        let result = async move {
            let (failure, written, session) = receiver.await.expect("each write gets its outcome");
            failure.result(written, session.client.trust())
        };
        (done, result)
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(urls: Vec<String>, network: &str, timeout: f64, stay: bool) -> PyResult<Self> {
        let timeout = Duration::try_from_secs_f64(timeout)
            .map_err(|_| PyValueError::new_err("timeout is a number of seconds, 0 or more"))?;
        Session::start(Options { timeout, stay, ..Options::new(urls, parse(network)?) }).map(Self)
    }

    fn ready(&self) -> PyResult<Task> {
        self.0.ask(|client| async move { client.ready().await.map_err(connect_error) })
    }

    /// Closes now. The task, if there is one, waits for the open writes. A forked child has none.
    fn close(&self) -> Option<Task> {
        self.0.close();
        (!is_forked()).then(|| Task::new(self.0.clone().flush()))
    }

    fn url(&self) -> PyResult<Option<String>> {
        Ok(self.0.open()?.url())
    }

    fn time(&self, ns: &str) -> PyResult<Task> {
        let ns = parse(ns)?;
        self.0.ask(|client| async move { client.time(ns).await.map(seconds).map_err(connect_error) })
    }

    fn dial_leader(&self, subject: Subject) -> PyResult<Task> {
        self.0.ask(|client| async move {
            client.dial_leader(subject.ns).await.map_err(|error| subject.error(error, client.trust()))
        })
    }

    fn use_ticket(&self, ticket: &str) -> PyResult<()> {
        self.0.open()?.use_ticket(parse(ticket)?);
        Ok(())
    }

    fn create(&self, name: &str, key: &Key, accept_era: u32) -> PyResult<Task> {
        keelway_client::check_name(name).map_err(|error| PyValueError::new_err(error.to_string()))?;
        let client = self.0.open()?.with_accept_era(accept_era);
        let first = FirstPolicy::plain(client.network(), key.0.public(), name);
        let ns = first.id();
        let (done, saved) = self.reporter(ns, None);
        client.send_with(Draft::shared(ns, key.0.clone(), Action::Create(first.into())), done);
        Ok(Task::new(saved.map_ok(move |_| ns.to_string())))
    }

    fn resume(&self, subject: Subject, key: &Key, open: bool) -> PyResult<Task> {
        let key = key.0.clone();
        self.0.ask(|client| async move {
            let written = client.resume(subject.ns, &key, open).await;
            let written = written.map_err(|error| subject.error(error, client.trust()))?;
            let saved = |written| Failure::of_call(subject.ns, None).result(written, client.trust());
            Ok::<_, Raised>(written.map(saved).transpose()?)
        })
    }

    fn write(
        &self,
        ns: &str,
        key: &Key,
        data: Data,
        id: Option<String>,
        expected: (Option<Given>, Option<Given>),
        invitation: Option<&str>,
    ) -> PyResult<Task> {
        let mut draft = draft(ns, key, data.action(), id, expected)?;
        if let Some(invitation) = invitation {
            draft = draft.invitation(parse(invitation)?);
        }
        self.send(draft).map(Task::new)
    }

    fn write_batch(
        &self,
        ns: &str,
        key: &Key,
        all: Vec<Data>,
        id: Option<String>,
        expected: (Option<Given>, Option<Given>),
    ) -> PyResult<Task> {
        self.send(draft(ns, key, Action::batch(all), id, expected)?).map(Task::new)
    }

    fn grant(
        &self,
        ns: &str,
        key: &Key,
        keys: Vec<String>,
        roles: Vec<String>,
        id: Option<String>,
    ) -> PyResult<Task> {
        let roles = crate::key::roles(&roles)?;
        let changes = Changes::of_keys(&key.public_keys(&keys)?, |keys| Change::grant(roles.clone(), keys));
        self.change_all(ns, key, changes, id)
    }

    fn withdraw(
        &self,
        ns: &str,
        key: &Key,
        keys: Vec<String>,
        roles: Vec<String>,
        id: Option<String>,
    ) -> PyResult<Task> {
        let roles = crate::key::roles(&roles)?;
        let changes =
            Changes::of_keys(&key.public_keys(&keys)?, |keys| Change::withdraw(roles.clone(), keys));
        self.change_all(ns, key, changes, id)
    }

    fn revoke(
        &self,
        ns: &str,
        key: &Key,
        keys: Vec<String>,
        fall_after: Option<Given>,
        id: Option<String>,
        era: Option<Given>,
    ) -> PyResult<Task> {
        let point = fall_after.map(|given| given.point(parse(ns)?)).transpose()?;
        let grants = match point.map(Point::seq) {
            None => Grants::Stand,
            Some(0) => Grants::Fall,
            Some(seq) => Grants::FallAfter(seq),
        };
        let changes = Changes::of_keys(&key.public_keys(&keys)?, |keys| Change::Revoke { keys, grants });
        self.change_all(ns, key, changes.in_era(era_of(parse(ns)?, point, era)?), id)
    }

    fn trim(
        &self,
        ns: &str,
        key: &Key,
        floor: Given,
        id: Option<String>,
        era: Option<Given>,
    ) -> PyResult<Task> {
        let point = floor.point(parse(ns)?)?;
        let changes = Changes::new(vec![Change::Trim { floor: point.floor() }]);
        self.change_all(ns, key, changes.in_era(era_of(parse(ns)?, Some(point), era)?), id)
    }

    fn change(
        &self,
        ns: &str,
        key: &Key,
        kind: &str,
        value: Option<Value>,
        id: Option<String>,
        era: Option<Given>,
    ) -> PyResult<Task> {
        let change = match (kind, value) {
            ("set_public", Some(Value::Flag(on))) => Change::SetPublic(on),
            ("set_open", Some(Value::Flag(on))) => Change::SetOpen(on),
            ("close", None) => Change::Close,
            ("close_at", None) => Change::CloseAt(None),
            ("close_at", Some(Value::Real(at))) => Change::CloseAt(Some(time(at)?)),
            ("delete", None) => Change::Delete,
            _ => return Err(PyValueError::new_err(format!("{kind} does not take this value"))),
        };
        self.change_all(ns, key, Changes::new(vec![change]).in_era(era_of(parse(ns)?, None, era)?), id)
    }

    fn set(
        &self,
        ns: &str,
        key: &Key,
        settings: BTreeMap<String, Bound<PyAny>>,
        id: Option<String>,
    ) -> PyResult<Task> {
        if settings.is_empty() {
            return Err(PyValueError::new_err("give a setting, such as public=True"));
        }
        let settings = settings.iter().map(|(name, value)| crate::settings::setting(name, value));
        self.change_all(ns, key, Changes::new(vec![Change::set(settings.collect::<PyResult<Vec<_>>>()?)]), id)
    }

    fn writer(&self, ns: &str, key: &Key) -> PyResult<Lane> {
        Lane::new(&self.0, parse(ns)?, &key.0)
    }

    fn head(&self, subject: Subject, key: Option<&Key>, token: Option<&str>) -> PyResult<Task> {
        let access = access(key, token)?;
        self.0.ask(|client| async move {
            let head = client.head(subject.ns, access).await;
            let head = head.map_err(|error| subject.error(error, client.trust()))?;
            let (era, head) = (head.certificate.statement.era(), head.item);
            let (ns, root) = (head.ns.to_string(), head.root.to_string());
            Ok::<_, Raised>(Head { ns, size: head.size, root, time: seconds(head.time), era })
        })
    }

    fn policy(&self, subject: Subject, key: Option<&Key>, token: Option<&str>) -> PyResult<Task> {
        let access = access(key, token)?;
        self.0.ask(|client| async move {
            let failed = |error| subject.error(error, client.trust());
            let trail = client.policy_trail(subject.ns, access.clone()).await.map_err(failed)?;
            let closing = client.closing_at(&trail, access).await.map_err(failed)?;
            Ok::<_, Raised>(Policy(trail, closing.state()))
        })
    }

    fn export(
        &self,
        subject: Subject,
        path: std::path::PathBuf,
        key: Option<&Key>,
        range: (Option<u64>, Option<u64>),
    ) -> PyResult<Task> {
        let access = access(key, None)?;
        self.0.ask(|client| async move {
            let failed = |error| export_error(error, &subject, client.trust());
            proofs::save(
                client.export(subject.ns, access, range.0, range.1).await.map_err(failed)?,
                &path,
                failed,
            )
            .await
        })
    }

    fn receipt(&self, saved: &Saved, key: Option<&Key>) -> PyResult<Task> {
        let (written, access) = (saved.written.clone(), access(key, None)?);
        self.0.ask(|client| async move {
            client.dated_receipt(&written, access).await.ok_or_else(crate::outcome::no_receipt)
        })
    }

    fn rotate(
        &self,
        ns: &str,
        key: &Key,
        owners: Vec<String>,
        threshold: Number<u8>,
        id: Option<String>,
    ) -> PyResult<Task> {
        let owners = keelway_client::format::Owners::new(threshold.0, key.public_keys(&owners)?);
        self.change_all(ns, key, Changes::new(vec![Change::SetOwners(owners)]), id)
    }

    fn closing(&self, subject: Subject, key: Option<&Key>, token: Option<&str>) -> PyResult<Task> {
        let (access, session) = (access(key, token)?, self.0.clone());
        self.0.ask(|client| async move {
            let watch = client
                .closing(subject.ns, access)
                .await
                .map_err(|error| subject.error(error, client.trust()))?;
            let state = closing::state(watch.state());
            Ok::<_, Raised>((Watch::new(watch, subject, session), state))
        })
    }

    fn locate(&self, subject: Subject) -> PyResult<Task> {
        self.0.ask(|client| async move {
            let mut location =
                client.locate(subject.ns).await.map_err(|error| subject.error(error, client.trust()))?;
            location.members.sort_by_key(|member| member.key != location.leader);
            Ok::<_, Raised>(Vec::from_iter(
                location.members.into_iter().map(|member| (member.name, member.url)),
            ))
        })
    }

    fn app(&self, catalog: &str, key: &Key, accept_era: u32) -> PyResult<AppRights> {
        AppRights::new(&self.0, parse(catalog)?, key, accept_era)
    }

    fn read_app(
        &self,
        app: Subject,
        key: Option<&Key>,
        places: Option<&Places>,
        start: Place,
        since: Option<f64>,
        follow: bool,
    ) -> PyResult<Task> {
        let since = since.map(crate::key::time).transpose()?;
        let read =
            Read { access: access(key, None)?, from: start.try_into()?, since, follow, ..Read::new(app.ns) };
        let (places, session) = (places.map(Places::all).unwrap_or_default(), self.0.clone());
        self.0.ask(|client| async move {
            let reader =
                client.read_app(read, places).await.map_err(|error| app.error(error, client.trust()))?;
            Ok::<_, Raised>(Turns::new(Origin::App(reader.into()), app, session))
        })
    }

    fn join(
        &self,
        group: GroupName,
        follow: bool,
        lease: f64,
        own_places: bool,
        rules: apps::Rules,
    ) -> PyResult<Task> {
        let ((group, source), session) = (group.split(), self.0.clone());
        let group = rules.apply(group)?;
        self.0.ask(|client| async move {
            let worker = client.join(Group { follow, lease: apps::lease(lease), own_places, ..group }).await;
            let worker = worker.map_err(|error| group_error(error, &source, client.trust()))?;
            Ok::<_, Raised>(Turns::new(Origin::Group(worker), source, session))
        })
    }

    fn lag(&self, group: GroupName) -> PyResult<Task> {
        let (group, source) = group.split();
        self.0.ask(|client| async move {
            let lag = client.lag(&group).await.map_err(|error| group_error(error, &source, client.trust()));
            lag.map(|lag| Lag::new(group.id(&client), lag))
        })
    }

    fn seek(&self, group: GroupName, places: &Places) -> PyResult<Task> {
        let ((group, source), places): (_, Vec<Cursor>) = (group.split(), places.all());
        self.0.ask(|client| async move {
            client.seek(&group, &places).await.map_err(|error| group_error(error, &source, client.trust()))
        })
    }

    /// A lone read's failure to start is the task's. Those of a list come among the entries.
    fn read(
        &self,
        subjects: Subjects,
        key: Option<&Key>,
        token: Option<&str>,
        places: Option<&Places>,
        range: Range,
    ) -> PyResult<Task> {
        let (Range(start, to, follow, wait, since, latest), access) = (range, access(key, token)?);
        let (start, since) = (start.try_into()?, since.map(crate::key::time).transpose()?);
        let latest = latest
            .map(|seconds| Duration::try_from_secs_f64(seconds).ok().filter(|_| follow && to.is_none()));
        let why = "`latest` is a number of seconds, for a follow with no end";
        let latest = latest.map(|every| every.ok_or_else(|| PyValueError::new_err(why))).transpose()?;
        let group = matches!(subjects, Subjects::Many(_)).then(|| LISTS.fetch_add(1, Ordering::Relaxed));
        let open = |subject: Subject| {
            let from = places.and_then(|places| places.get(subject.ns)).map_or(start, Start::After);
            let read = Read {
                access: access.clone(),
                from,
                to,
                follow,
                wait,
                group,
                since,
                latest,
                ..Read::new(subject.ns)
            };
            Source::open(self.0.clone(), subject, read)
        };
        let (is_lone, opening) = match subjects {
            Subjects::One(subject) => (true, vec![open(subject)]),
            Subjects::Many(subjects) => (false, subjects.into_iter().map(open).collect()),
        };
        self.0.ask(|_| async move {
            let sources = join_all(opening).await;
            if is_lone {
                sources[0].check()?;
            }
            Ok::<_, Raised>(Feed::new(sources))
        })
    }
}

#[derive(FromPyObject)]
enum Subjects {
    One(Subject),
    Many(Vec<Subject>),
}

/// `start`, `to`, `follow`, `wait`, `since` and `latest`.
#[derive(FromPyObject)]
struct Range(Place, Option<u64>, bool, bool, Option<f64>, Option<f64>);

#[derive(FromPyObject)]
enum Place {
    Seq(u64),
    Text(String),
}

impl TryFrom<Place> for Start {
    type Error = PyErr;
    fn try_from(place: Place) -> PyResult<Self> {
        Ok(match place {
            Place::Seq(seq) => Self::At(seq),
            Place::Text(text) if text == "earliest" => Self::Earliest,
            Place::Text(text) if text == "last" => Self::Last,
            Place::Text(text) if text == "last-data" => Self::LastData,
            Place::Text(text) if text == "next" => Self::Next,
            Place::Text(_) => {
                return Err(PyValueError::new_err(
                    "start is a number, 'earliest', 'last', 'last-data' or 'next'",
                ));
            }
        })
    }
}

fn access(key: Option<&Key>, token: Option<&str>) -> PyResult<Access> {
    Ok(match (token, key) {
        (Some(token), _) => Access::Token(parse(token)?),
        (None, Some(key)) => Access::Key(key.0.clone()),
        (None, None) => Access::Public,
    })
}

/// An empty ID is a missing value, and would make all such writes one.
fn write_id(id: Option<String>) -> PyResult<Option<String>> {
    if id.as_deref() == Some("") {
        return Err(PyValueError::new_err("the write's id is empty: give one, or leave it out"));
    }
    Ok(id)
}
