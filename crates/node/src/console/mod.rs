//! The console: a page that is compiled in as it is written, and the overview of the network that it draws.
//!
//! It has no rights of its own. The overview holds only what every node tells anybody, and the page reads
//! namespaces through the HTTP API with the token that its user pastes.

mod history;
mod laggards;
mod overview;
mod unseen;
mod watcher;

use crate::http::Api;
use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;
use std::sync::Arc;
use watcher::Watcher;

/// The page may load and call nothing but this node, and the browser refuses to parse any string as markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! page {
    ($name:literal, $kind:expr) => {
        ($name, $kind, include_str!(concat!("../../console/page/", $name)))
    };
}

const FILES: [(&str, &str, &str); 14] = [
    page!("index.html", "text/html; charset=utf-8"),
    page!("style.css", "text/css; charset=utf-8"),
    page!("icon.svg", "image/svg+xml"),
    page!("api.js", SCRIPT),
    page!("committees.js", SCRIPT),
    page!("dom.js", SCRIPT),
    page!("hottest.js", SCRIPT),
    page!("key.js", SCRIPT),
    page!("known.js", SCRIPT),
    page!("main.js", SCRIPT),
    page!("namespace.js", SCRIPT),
    page!("network.js", SCRIPT),
    page!("plot.js", SCRIPT),
    page!("policy.js", SCRIPT),
];

/// Every link is relative, so the console works under any path that a proxy gives the node.
pub fn routes(api: Arc<Api>) -> Router<Arc<Api>> {
    let headers = |kind| {
        [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ]
    };
    let (watcher, to_page) = (Watcher::start(api), get(async || Redirect::temporary("console/")));
    let overview = move || async move { (headers("application/json"), watcher.overview().await) };
    let router = Router::new()
        .route("/", to_page.clone())
        .route("/console", to_page)
        .route("/console/overview.json", get(overview));
    FILES.into_iter().fold(router, |router, (name, kind, text)| {
        let path = format!("/console/{}", name.trim_end_matches("index.html"));
        router.route(&path, get(move || async move { (headers(kind), text) }))
    })
}
