//! `keelway proxy`: a whole client behind plain HTTP. It signs what goes out, and checks what comes back.
//!
//! Whoever can call it can sign as its keys. So it listens on loopback only, and asks for a bearer
//! token, which neither another local user nor a web page in a local browser has.
//! Its OpenAPI document is made from the same handlers and types that serve the calls.

mod apps;
mod budget;
mod call;
mod connections;
mod health;
mod namespaces;
mod proofs;
mod reads;
mod rights;
mod workers;
mod writes;

use crate::context::{Context, Signer};
use crate::{exit::Exit, home::Label, print, print::Out, signals};
use anyhow::{Context as _, Result, ensure};
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::{Json, Router, middleware, routing};
use budget::Budget;
use call::Error;
use serde_json::json;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio_util::sync::CancellationToken;
use utoipa::OpenApi as _;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::{router::OpenApiRouter, routes};

const MIN_TOKEN_BYTES: usize = 16;
const LAST_ANSWERS: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(id = "proxy")]
pub struct Args {
    /// On 127.0.0.1 [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    /// What callers must send as `Authorization: Bearer TOKEN` [default: a random one]
    #[arg(long, env = "KEELWAY_PROXY_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// More local keys that callers may sign as, with commas
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    keys: Vec<Label>,
    /// Let callers sign as any local key, and make new ones
    #[arg(long, conflicts_with = "keys")]
    all_keys: bool,
    /// Let callers also create namespaces, change policies, and sign invitations and tokens
    #[arg(long)]
    admin: bool,
    /// Only print the OpenAPI document
    #[arg(long)]
    openapi: bool,
}

struct Proxy {
    context: Arc<Context>,
    signer: Signer,
    /// Those that have been loaded.
    keys: Mutex<BTreeMap<Label, Signer>>,
    all_keys: bool,
    admin: bool,
    token: String,
    budget: Arc<Budget>,
    workers: workers::Workers,
    metrics: health::Metrics,
    stop: CancellationToken,
    /// Each call that may write shares this until it has its answer.
    writing: tokio::sync::RwLock<()>,
}

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Keelway proxy", description = "Signs writes with local keys, and checks the proofs of all that it reads."),
    components(schemas(Error)),
    security(("token" = []))
)]
struct Document;

fn routes() -> (Router<Arc<Proxy>>, utoipa::openapi::OpenApi) {
    let (routes, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(rights::list_keys, rights::new_key))
        .routes(routes!(namespaces::create))
        .routes(routes!(namespaces::policy, namespaces::set, namespaces::delete))
        .routes(routes!(namespaces::close))
        .routes(routes!(namespaces::trim))
        .routes(routes!(namespaces::resume))
        .routes(routes!(namespaces::locate))
        .routes(routes!(writes::write, reads::stream))
        .routes(routes!(writes::write_batch))
        .routes(routes!(writes::write_atomic))
        .routes(routes!(reads::read))
        .routes(routes!(reads::stream_app))
        .routes(routes!(apps::app_grant))
        .routes(routes!(apps::app_withdraw))
        .routes(routes!(apps::app_revoke))
        .routes(routes!(apps::app_sync))
        .routes(routes!(apps::app_invite))
        .routes(routes!(rights::grant))
        .routes(routes!(rights::withdraw))
        .routes(routes!(rights::revoke))
        .routes(routes!(rights::invite))
        .routes(routes!(rights::token))
        .routes(routes!(proofs::may_write))
        .routes(routes!(proofs::export))
        .routes(routes!(proofs::verify))
        .routes(routes!(workers::join))
        .routes(routes!(workers::next_turn, workers::leave))
        .routes(routes!(workers::lag))
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    (routes, document)
}

impl Args {
    pub async fn run(self, context: &Arc<Context>, out: &mut Out) -> Result<Exit> {
        let (routes, document) = routes();
        if self.openapi {
            return out.json(&document).map(|()| Exit::Done);
        }
        let token = self.token.unwrap_or_else(|| hex::encode(rand::random::<[u8; 16]>()));
        let too_short =
            format!("the token must have at least {MIN_TOKEN_BYTES} characters: leave it out to get one");
        ensure!(token.len() >= MIN_TOKEN_BYTES, Exit::Usage.because(too_short));
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;
        let signer = context.signer()?;
        context.client_with(budget::tuning())?.ready().await?;
        let stop = signals::defer()?;
        let load = |name: Label| Ok((name.clone(), Signer { key: context.home.key(&name)?.into(), name }));
        let proxy = Arc::new(Proxy {
            context: context.clone(),
            keys: Mutex::new(
                self.keys.into_iter().chain([signer.name.clone()]).map(load).collect::<Result<_>>()?,
            ),
            signer,
            all_keys: self.all_keys,
            admin: self.admin,
            token,
            budget: Arc::default(),
            workers: Default::default(),
            metrics: Default::default(),
            stop: stop.clone(),
            writing: Default::default(),
        });
        let listener = (tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, self.port)).await)
            .with_context(|| format!("cannot listen on port {}: pick another with --port", self.port))?;
        let url = format!("http://{}", listener.local_addr()?);
        out.fields(&json!({"url": url, "token": proxy.token}))?;
        out.flush()?;
        print::note(format_args!(
            "Signing as {}. Try: curl -H 'Authorization: Bearer TOKEN' -d hello {url}/v1/ns/NAME/entries",
            proxy.signer.name
        ));
        let listener = connections::Listener::new(listener, proxy.budget.clone());
        let routes = routes
            .route("/openapi.json", routing::get(Json(document)))
            .route("/metrics", routing::get(health::metrics))
            .fallback(async || Error::no_route("no_such_path").with(StatusCode::NOT_FOUND))
            .method_not_allowed_fallback(async || {
                Error::no_route("wrong_method").with(StatusCode::METHOD_NOT_ALLOWED)
            })
            .layer(DefaultBodyLimit::disable())
            .layer(middleware::from_fn_with_state(proxy.clone(), call::guard))
            .layer(middleware::from_fn_with_state(proxy.clone(), health::count))
            .route("/livez", routing::get(health::live))
            .route("/readyz", routing::get(health::ready))
            .with_state(proxy.clone())
            .into_make_service_with_connect_info::<connections::Caller>();
        // A call of several writes can take many time-outs. Only a caller that has stalled is cut off.
        let overdue = async {
            stop.cancelled().await;
            tokio::time::sleep(context.global.timeout).await;
            let _no_more = proxy.writing.write().await;
            tokio::time::sleep(LAST_ANSWERS).await;
        };
        tokio::select! {
            served = axum::serve(listener, routes).with_graceful_shutdown(stop.clone().cancelled_owned()) => served?,
            () = overdue => {}
        }
        proxy.workers.leave_all().await;
        Ok(Exit::Done)
    }
}
