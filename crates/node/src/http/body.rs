//! A request's body, within limits of size and time.

use super::Problem;
use crate::budget::Hold;
use axum::{body::Body, http::StatusCode};
use futures::TryStreamExt;
use std::time::Duration;

/// More than the largest write takes in Base64.
const BODY_BYTES: usize = keelway_format::limits::WRITE_BYTES * 3 / 2;
const BODY_PATIENCE: Duration = Duration::from_secs(30);

pub async fn read_body(body: Body, charge: &mut Hold) -> Result<Vec<u8>, Problem> {
    let slow =
        |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "timeout", "the body took too long", "send it again");
    tokio::time::timeout(BODY_PATIENCE, collect(body, charge)).await.map_err(slow)?
}

/// Copies a body into one buffer, since each chunk that is kept keeps a whole buffer of the connection's.
async fn collect(body: Body, charge: &mut Hold) -> Result<Vec<u8>, Problem> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(chunk) = chunks.try_next().await.map_err(Problem::bad_request)? {
        if bytes.len() + chunk.len() > BODY_BYTES {
            let why = "the body is too large";
            return Err(Problem::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                "too_large",
                why,
                "keep a payload within 1 MiB",
            ));
        }
        bytes.extend_from_slice(&chunk);
        charge.grow_to(bytes.capacity());
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::{Budget, keeping};
    use std::sync::Arc;

    #[tokio::test]
    async fn no_chunk_of_a_body_is_kept_and_all_of_it_is_charged() {
        let (budget, buffer) = (Arc::new(Budget::default()), Arc::new(()));
        let chunks = (0..1000).map(move |_| {
            assert_eq!(Arc::strong_count(&buffer), 1);
            std::io::Result::Ok(keeping("x".into(), buffer.clone()))
        });
        let mut charge = budget.open_account().hold(0);
        let bytes = collect(Body::from_stream(futures::stream::iter(chunks)), &mut charge).await;
        assert!(bytes.is_ok_and(|bytes| bytes == [b'x'; 1000]) && budget.bytes() >= 1000);
    }
}
