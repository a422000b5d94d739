//! A namespace's closing time, with its extensions.

use crate::errors::{Raised, Subject};
use crate::key::seconds;
use crate::{session::Session, task::Task};
use futures::lock::Mutex;
use keelway_client::{ClosingState, ClosingWatch};
use pyo3::prelude::*;
use std::sync::Arc;

#[pyclass(frozen, module = "keelway._native")]
pub struct Watch(Arc<(Mutex<ClosingWatch>, Subject)>, Arc<Session>);

/// The closing time, and whether the namespace has closed.
pub fn state(ClosingState { closes_at, closed }: ClosingState) -> (Option<f64>, Option<bool>) {
    (closes_at.map(seconds), closed)
}

impl Watch {
    pub fn new(watch: ClosingWatch, subject: Subject, session: Arc<Session>) -> Self {
        Self(Arc::new((watch.into(), subject)), session)
    }
}

#[pymethods]
impl Watch {
    /// The state once it differs from `told`, so that a wait which is cancelled as it ends loses nothing.
    fn changed(&self, told: (Option<f64>, Option<bool>)) -> PyResult<Task> {
        let shared = self.0.clone();
        self.1.ask(|client| async move {
            let mut watch = shared.0.lock().await;
            if state(watch.state()) == told {
                watch.changed().await.map_err(|error| shared.1.error(error, client.trust()))?;
            }
            Ok::<_, Raised>(state(watch.state()))
        })
    }
}
