//! Creation, grants, bans and handovers for a whole app.

use crate::errors::app_error;
use crate::key::{Key, roles, time};
use crate::session::Session;
use crate::settings::Number;
use crate::task::Task;
use futures::TryFutureExt;
use keelway_client::format::{NsId, Owners, PublicKey};
use keelway_client::{App, AppError, Handover};
use pyo3::{exceptions::PyValueError, prelude::*};
use std::sync::Arc;

/// One key's handle on an app. Calls that run together share its reads of the catalog.
#[pyclass(frozen, module = "keelway._native")]
pub struct AppRights {
    session: Arc<Session>,
    app: Arc<App>,
    key: Key,
}

impl AppRights {
    pub fn new(session: &Arc<Session>, catalog: NsId, key: &Key, accept_era: u32) -> PyResult<Self> {
        let app = session.open()?.with_accept_era(accept_era).app(catalog, &key.0).into();
        Ok(Self { session: session.clone(), app, key: Key(key.0.clone()) })
    }

    fn run<T, F>(&self, call: impl FnOnce(Arc<App>) -> F) -> PyResult<Task>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = Result<T, AppError>> + Send + 'static,
    {
        let steps = call(self.app.clone());
        self.session.ask(|client| steps.map_err(move |error| app_error(error, client.trust())))
    }

    /// A call that returns None.
    fn change<F>(&self, call: impl FnOnce(Arc<App>) -> F) -> PyResult<Task>
    where
        F: Future<Output = Result<(), AppError>> + Send + 'static,
    {
        self.run(|app| call(app).map_ok(|()| None::<bool>))
    }

    fn keys(&self, keys: &[String]) -> PyResult<Vec<PublicKey>> {
        if keys.is_empty() {
            return Err(PyValueError::new_err("give at least one key"));
        }
        self.key.public_keys(keys)
    }
}

#[pymethods]
impl AppRights {
    fn create(&self, name: String) -> PyResult<Task> {
        keelway_client::check_name(&name).map_err(|error| PyValueError::new_err(error.to_string()))?;
        self.run(|app| async move { app.create(&name).await.map(|ns| ns.to_string()) })
    }

    fn grant(&self, keys: Vec<String>, names: Vec<String>) -> PyResult<Task> {
        let (keys, roles) = (self.keys(&keys)?, roles(&names)?);
        self.change(|app| async move { app.grant(&keys, &roles).await })
    }

    fn withdraw(&self, keys: Vec<String>, names: Vec<String>) -> PyResult<Task> {
        let (keys, roles) = (self.keys(&keys)?, roles(&names)?);
        self.change(|app| async move { app.withdraw(&keys, &roles).await })
    }

    fn revoke(&self, keys: Vec<String>, grants_fall: bool) -> PyResult<Task> {
        let keys = self.keys(&keys)?;
        self.change(|app| async move { app.revoke(&keys, grants_fall).await })
    }

    fn sync(&self) -> PyResult<Task> {
        self.change(|app| async move { app.sync().await })
    }

    fn rotate(&self, owners: Vec<String>, threshold: Number<u8>, keep_recovery: bool) -> PyResult<Task> {
        let kind = if keep_recovery { Handover::RotationKeepingRecovery } else { Handover::Rotation };
        let handover = kind(Owners::new(threshold.0, self.keys(&owners)?));
        self.change(|app| async move { app.hand_over(&handover, Vec::new(), |_, _, _| {}).await })
    }

    fn recover(&self, owners: Vec<String>, threshold: Number<u8>) -> PyResult<Task> {
        let owners = Owners::new(threshold.0, self.keys(&owners)?);
        self.change(|app| async move { app.recover(owners).await })
    }

    fn invite(&self, guest: String, expires: f64, may_read: bool) -> PyResult<String> {
        Ok(self.app.invite(self.keys(&[guest])?[0], may_read, time(expires)?).to_string())
    }
}
