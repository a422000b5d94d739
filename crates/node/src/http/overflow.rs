//! What callers get from a node that has all the clients that it takes.
//!
//! A few more connections are let in for a few seconds. On them, probes and other nodes' health checks are answered as
//! usual, and all else is told why not, over TLS too.

use super::Problem;
use crate::sockets::{Admission, Share, Sockets};
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::{Router, response::IntoResponse, response::Response};
use std::{sync::Arc, time::Duration};
use tokio::net::TcpStream;

const CONNECTIONS: usize = 32;
const CONNECTIONS_PER_ADDRESS: usize = 4;
/// How long such a connection may stay silent, and how long it may last.
pub const FIRST_BYTE: Duration = Duration::from_secs(2);
pub const STAY: Duration = Duration::from_secs(5);

const SERVED: [&str; 5] = ["/livez", "/readyz", "/v1/seats", "/v1/children", "/v1/stopping"];
const CODE: &str = "too_many_connections";
const WHY: &str = "this node takes no more connections, or none from this address";
const HINT: &str = "share one connection, or use another node";

pub fn admission(sockets: Arc<Sockets>) -> Arc<Admission> {
    Admission::new(sockets, Share::Strangers, CONNECTIONS, CONNECTIONS_PER_ADDRESS)
}

/// `router` as a caller over the limit sees it.
pub fn narrow(router: Router) -> Router {
    router.layer(middleware::from_fn(answer))
}

async fn answer(request: Request, next: Next) -> Response {
    let mut answer = if SERVED.contains(&request.uri().path()) {
        next.run(request).await
    } else {
        let problem = Problem::new(StatusCode::TOO_MANY_REQUESTS, CODE, WHY, HINT);
        ([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], problem).into_response()
    };
    answer.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    answer
}

/// Answers in clear text without reading or waiting, for a caller that is silent or finds even these places taken.
pub fn turn_away(stream: &TcpStream) {
    let headers = "content-type: application/json\r\naccess-control-allow-origin: *\r\nconnection: close";
    let body = serde_json::json!({"code": CODE, "message": WHY, "hint": HINT}).to_string();
    let answer = format!(
        "HTTP/1.1 429 Too Many Requests\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    _ = socket2::SockRef::from(stream).send(answer.as_bytes());
}
