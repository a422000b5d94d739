//! Which web pages may call this node. Rights come from signatures and never from cookies, so by default any may.

use super::Problem;
use anyhow::{Context, Result};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use std::{sync::Arc, time::Duration};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

const PREFLIGHT_CACHE: Duration = Duration::from_secs(7200);

/// `None` stands for all.
#[derive(Clone)]
pub struct Origins(Option<Arc<[HeaderValue]>>);

impl Origins {
    pub fn new(origins: &[String]) -> Result<Self> {
        let read = |text: &String| {
            as_browsers_send(text).with_context(|| {
                format!("clients.origins has {text:?}, which no page matches: write each like https://example.com, or \"*\" for all")
            })
        };
        let listed = origins.iter().filter(|text| *text != "*").map(read).collect::<Result<_>>()?;
        let any = origins.is_empty() || origins.iter().any(|origin| origin == "*");
        Ok(Self((!any).then_some(listed)))
    }

    pub fn cors(&self) -> CorsLayer {
        CorsLayer::new()
            .allow_origin(
                self.0.as_ref().map_or(AllowOrigin::any(), |listed| AllowOrigin::list(listed.to_vec())),
            )
            .allow_methods([Method::GET, Method::POST])
            .allow_headers(AllowHeaders::mirror_request())
            .max_age(PREFLIGHT_CACHE)
    }
}

/// The `Origin` of the page at this URL. That of a local file or a sandboxed frame is `null`.
fn as_browsers_send(text: &str) -> Option<HeaderValue> {
    if text == "null" {
        return text.parse().ok();
    }
    let url = url::Url::parse(text).ok()?;
    let host = url.host_str().filter(|host| !host.contains(['*', ',']))?;
    let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
    format!("{}://{host}{port}", url.scheme()).parse().ok()
}

/// Browsers apply no CORS to a WebSocket, and send a plain POST before they ask. They do name the page in both.
pub async fn refuse_others(State(Origins(listed)): State<Origins>, request: Request, next: Next) -> Response {
    if listed
        .zip(request.headers().get(header::ORIGIN))
        .is_none_or(|(listed, origin)| listed.contains(origin))
    {
        return next.run(request).await;
    }
    let (why, hint) =
        ("this node does not serve this web page", "ask its operator to add it to clients.origins");
    Problem::new(StatusCode::FORBIDDEN, "wrong_origin", why, hint).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_matches_its_page_or_is_refused() {
        let read = |text: &str| Origins::new(&[text.into()]).map(|origins| origins.0.unwrap()[0].clone());
        for (written, sent) in [
            ("https://Shop.example.net", "https://shop.example.net"),
            (" HTTPS://bids.example.net:443/ ", "https://bids.example.net"),
            ("http://[::1]:8080/index.html?a#b", "http://[::1]:8080"),
            ("https://bücher.example", "https://xn--bcher-kva.example"),
            ("capacitor://localhost", "capacitor://localhost"),
            ("null", "null"),
        ] {
            assert_eq!(read(written).unwrap(), sent);
        }
        for written in
            ["lots.example.net", "localhost:3000", "https://*.example.net", "https://a,https://b", ""]
        {
            assert!(read(written).unwrap_err().to_string().contains("clients.origins"), "{written}");
        }
    }
}
