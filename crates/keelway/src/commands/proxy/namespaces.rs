//! Creating namespaces, and changing their settings.

use super::call::{Answer, As, Body, Call, Failures, NoBody, Ns, Number, Outcomes, usage};
use crate::commands::{change::spare_roster, create::checked_name, ns, repeats::Asked};
use crate::report::Report;
use axum::Json;
use keelway_client::{AppError, Changes, Point};
use keelway_format::{Change, NsId, Setting, Time};
use serde::Deserialize;
use serde_json::Value;
use serde_with::rust::double_option;
use utoipa::{IntoParams, ToSchema};

/// A field that is left out stays as it is, and null clears one. Times are milliseconds since the Unix epoch.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Whether anybody may read.
    public: Option<bool>,
    /// Whether any key that is not revoked may write.
    open: Option<bool>,
    #[serde(default, with = "double_option")]
    close_at: Option<Option<u64>>,
    #[serde(default, with = "double_option")]
    max_age_ms: Option<Option<u64>>,
    #[serde(default, with = "double_option")]
    max_bytes: Option<Option<u64>>,
    own_committee: Option<bool>,
    #[serde(default, with = "double_option")]
    members: Option<Option<u8>>,
    sites: Option<Vec<String>>,
    #[serde(default, with = "double_option")]
    max_payload: Option<Option<u32>>,
    #[serde(default, with = "double_option")]
    writes_per_key: Option<Option<Rate>>,
    #[serde(default, with = "double_option")]
    bytes_per_key: Option<Option<Rate>>,
    /// It stays open past `close_at` until this long after the last data.
    #[serde(default, with = "double_option")]
    extend_ms: Option<Option<u64>>,
    #[serde(default, with = "double_option")]
    close_by: Option<Option<u64>>,
    /// Whether it takes atomic batches.
    batches: Option<bool>,
    /// Whether keys may leave, and inviters withdraw roles.
    withdrawals: Option<bool>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Rate {
    amount: u64,
    per_ms: u64,
}

impl Settings {
    fn list(self) -> anyhow::Result<Vec<Setting>> {
        let rate = |Rate { amount, per_ms }| keelway_format::Rate { amount, per_ms };
        let settings = [
            self.public.map(Setting::Public),
            self.open.map(Setting::Open),
            self.close_at.map(|time| Setting::CloseAt(time.map(Time))),
            self.max_age_ms.map(Setting::MaxAge),
            self.max_bytes.map(Setting::MaxBytes),
            self.own_committee.map(Setting::OwnCommittee),
            self.members.map(Setting::Members),
            self.sites.map(Setting::Sites),
            self.max_payload.map(Setting::MaxPayload),
            self.writes_per_key.map(|limit| Setting::WritesPerKey(limit.map(rate))),
            self.bytes_per_key.map(|limit| Setting::BytesPerKey(limit.map(rate))),
            self.extend_ms.map(Setting::Extend),
            self.close_by.map(|time| Setting::CloseBy(time.map(Time))),
            self.batches.map(Setting::Batches),
            self.withdrawals.map(Setting::Withdrawals),
        ];
        let settings = Vec::from_iter(settings.into_iter().flatten());
        anyhow::ensure!(
            !Change::set(settings.clone()).keeps_nothing(),
            usage("a max_age_ms or max_bytes of 0 would drop all data: for no limit, give null")
        );
        Ok(settings)
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Creation {
    name: String,
    /// The name or ID of a catalog to list it in, which must exist and have the key as an owner.
    app: Option<String>,
    settings: Option<Settings>,
}

/// Creates a namespace. It is safe to repeat.
///
/// Later calls can give its name only if the key is the profile's. Otherwise they give `ns`.
#[utoipa::path(post, path = "/v1/ns", tag = "namespaces", params(As), request_body = Creation, responses(Outcomes))]
pub async fn create(call: Call, Body(Creation { name, app, settings }): Body<Creation>) -> Answer<Report> {
    call.proxy.need_admin()?;
    let (Call { client, signer, .. }, context) = (&call, &call.proxy.context);
    let settings = settings.unwrap_or_default().list()?;
    let checked = checked_name(&name)?;
    let app = app.map(|app| context.ns(&app)).transpose()?.map(|catalog| client.app(catalog, &signer.key));
    if let Some(app) = &app
        && let Err(error) = app.need_owner().await
    {
        return Ok(Report::of_app(app.catalog(), Err(error), &signer.name)?);
    }
    let (ns, created) = client.create(&signer.key, checked);
    let mut written = created.await;
    let asked = Asked { context, ns, key: &signer.key, waits: Default::default() };
    if written.saved().is_ok()
        && let Some((last, _)) = asked.finish_creation(&name, settings, app.as_ref()).await?
    {
        written = last;
    }
    Ok(Report::new(&written, None, Some(&signer.name)).about(ns, &name))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Changing {
    /// Of one key's changes under this ID, at most one is ever saved. An `Idempotency-Key` header does the same.
    id: Option<String>,
    /// The change takes this number, or the one after this cursor, or none.
    #[param(inline)]
    expect_seq: Option<Number>,
    /// After a recovery, the era that a deletion or a number without `@ERA` means, or a cursor of it. The default is 0.
    #[param(inline)]
    era: Option<Number>,
}

impl Call<Changing> {
    pub async fn change(&self, ns: NsId, changes: Changes) -> Answer<Report> {
        self.change_at(None, ns, changes).await
    }

    async fn sync_after(&self, ns: NsId, changes: &Changes) -> Result<(), AppError> {
        match self.client.app_to_sync(ns, &self.signer.key, changes).await? {
            Some(app) => app.sync().await,
            None => Ok(()),
        }
    }

    /// For changes that were made from `point`, which says what era they are for.
    pub async fn change_at(&self, point: Option<Point>, ns: NsId, changes: Changes) -> Answer<Report> {
        self.proxy.need_admin()?;
        spare_roster(&self.proxy.context, ns, changes.list()).map_err(usage)?;
        let id = self.id(self.query.id.clone())?;
        if id.as_deref() == Some("") {
            return Err(usage("the change's ID is empty: give one, or leave it out").into());
        }
        let Changing { expect_seq, era, .. } = &self.query;
        let (expect_seq, era) = Number::resolve(ns, expect_seq.as_ref(), era.as_ref(), point)?;
        let changes = changes.named(id).expecting(expect_seq).in_era(era).alone();
        let written = self.client.change_all(ns, &self.signer.key, &changes).await;
        if written.saved().is_ok()
            && let Err(error) = self.sync_after(ns, &changes).await
        {
            let mut report = Report::of_app(ns, Err(error), &self.signer.name)?;
            report.message =
                report.message.map(|why| format!("it is saved in {ns}, but its app needs a sync: {why}"));
            return Ok(report);
        }
        let report = Report::new(&written, changes.id(), Some(&self.signer.name)).counting(changes.list());
        Ok(report.naming_eras(&self.proxy.context, &written, "era=").await)
    }
}

/// Sets the given fields in one entry, and leaves the others.
///
/// The entry also sets a later `close_at` if a first extension needs that to cover the last data. That time stays if
/// the extension is shortened, until it is set again.
#[utoipa::path(patch, path = "/v1/ns/{ns}", tag = "namespaces", params(Ns, As, Changing), request_body = Settings, responses(Outcomes))]
pub async fn set(Ns { ns }: Ns, call: Call<Changing>, Body(settings): Body<Settings>) -> Answer<Report> {
    let settings =
        Some(settings.list()?).filter(|list| !list.is_empty()).ok_or_else(|| usage("give a setting"))?;
    call.change(ns, Changes::new(vec![Change::set(settings)])).await
}

/// Refuses all data from now on, for ever.
#[utoipa::path(
    post,
    path = "/v1/ns/{ns}/close",
    tag = "namespaces",
    params(Ns, As, Changing),
    responses(Outcomes)
)]
pub async fn close(Ns { ns }: Ns, call: Call<Changing>, _: NoBody) -> Answer<Report> {
    call.change(ns, Changes::new(vec![Change::Close])).await
}

/// Drops all data and refuses every later write, for ever.
#[utoipa::path(
    delete,
    path = "/v1/ns/{ns}",
    tag = "namespaces",
    params(Ns, As, Changing),
    responses(Outcomes)
)]
pub async fn delete(Ns { ns }: Ns, call: Call<Changing>, _: NoBody) -> Answer<Report> {
    call.change(ns, Changes::new(vec![Change::Delete])).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Trim {
    /// The lowest number to keep, or a cursor to drop all that it has read.
    below: Number,
}

/// Drops old data, for ever.
#[utoipa::path(post, path = "/v1/ns/{ns}/trim", tag = "namespaces", params(Ns, As, Changing), request_body = Trim, responses(Outcomes))]
pub async fn trim(Ns { ns }: Ns, call: Call<Changing>, Body(Trim { below }): Body<Trim>) -> Answer<Report> {
    let below = below.point()?;
    call.change_at(Some(below), ns, Changes::new(vec![Change::Trim { floor: below.floor() }])).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resumption {
    era: u32,
    /// Whether to admit only the owners.
    shut: Option<bool>,
}

/// Lets a namespace go on after a recovery, though its last entries may be lost.
#[utoipa::path(post, path = "/v1/ns/{ns}/resume", tag = "namespaces", params(Ns, As, Changing), request_body = Resumption, responses(Outcomes))]
pub async fn resume(
    Ns { ns }: Ns,
    mut call: Call<Changing>,
    Body(Resumption { era, shut }): Body<Resumption>,
) -> Answer<Report> {
    call.proxy.need_admin()?;
    let open = shut != Some(true);
    let (asked, key) = (Change::Resume { era, open }, &*call.signer.key);
    // Its first steps would be the consent to an era that the caller has not named.
    let steps = match call.client.resumable(ns, key.into(), open).await? {
        (present, true) if present == era => match call.client.begin_resumption(ns, key, open).await? {
            Ok((_, steps)) => steps,
            Err(unsaved) => return Ok(Report::new(&unsaved, None, Some(&call.signer.name))),
        },
        _ => Vec::new(),
    };
    call.query.era.get_or_insert(Number::Whole(era.into()));
    call.change(ns, Changes::new(if steps.last() == Some(&asked) { steps } else { vec![asked] })).await
}

/// The owners and settings, as `keelway ns policy --json` prints them.
#[utoipa::path(get, path = "/v1/ns/{ns}", tag = "namespaces", params(Ns, As),
    responses((status = 200, description = "The policy.", body = Object), Failures))]
pub async fn policy(Ns { ns }: Ns, call: Call) -> Answer<Json<Value>> {
    let context = call.proxy.context.signing_as(call.signer.name)?;
    Ok(Json(ns::summary(&context, &context.trail(ns).await?).await?))
}

/// The size and the nodes that order it, as `keelway ns show --json` prints them. They are a node's word.
#[utoipa::path(get, path = "/v1/ns/{ns}/committee", tag = "namespaces", params(Ns),
    responses((status = 200, description = "The committee.", body = Object), Failures))]
pub async fn locate(Ns { ns }: Ns, call: Call) -> Answer<Json<Value>> {
    Ok(Json(ns::location(&call.proxy.context, ns).await?))
}
