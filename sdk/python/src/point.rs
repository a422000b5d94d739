//! Numbers, and the cursors, receipts and heads that carry their eras.

use crate::client::Head;
use crate::errors::parse;
use crate::outcome::Saved;
use crate::reader::Places;
use crate::settings::Number;
use keelway_client::format::{Era, NsId};
use keelway_client::{Point, PointError};
use pyo3::{exceptions::PyValueError, prelude::*};

/// A point as the caller gave it. A cursor may have places in several namespaces.
pub enum Given {
    Point(Point),
    Cursor(Places),
}

impl FromPyObject<'_, '_> for Given {
    type Error = PyErr;

    fn extract(value: Borrowed<PyAny>) -> PyResult<Self> {
        Ok(Self::Point(if let Ok(saved) = value.cast::<Saved>() {
            saved.get().written.point().expect("a saved write has a receipt")
        } else if let Ok(head) = value.cast::<Head>() {
            let Head { ns, size, era, .. } = head.get();
            Point::After { ns: parse(ns)?, seq: *size, era: *era }
        } else if let Ok(text) = value.extract::<String>() {
            if text.contains(':') {
                return Places::new(text.as_bytes(), "the cursor").map(Self::Cursor);
            }
            text.parse().map_err(invalid)?
        } else {
            value.extract::<Number<u64>>()?.0.into()
        }))
    }
}

impl Given {
    pub fn point(self, ns: NsId) -> PyResult<Point> {
        match self {
            Self::Point(point) => Ok(point),
            Self::Cursor(places) => places.get(ns).map(Point::from).ok_or_else(|| {
                PyValueError::new_err(format!("the cursor has no place in namespace {ns}: give one that has"))
            }),
        }
    }
}

/// The era for which a write is signed, given the point that it names and its `era` argument.
pub fn era_of(ns: NsId, point: Option<Point>, era: Option<Given>) -> PyResult<Option<Era>> {
    let era = era.map(|era| era.point(ns)?.as_era().map_err(invalid)).transpose()?;
    Point::common_era(ns, point, era).map_err(invalid)
}

fn invalid(error: PointError) -> PyErr {
    PyValueError::new_err(error.to_string())
}
