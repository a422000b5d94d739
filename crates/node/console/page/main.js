// Picks the view from the address (`#` or `#ID/LAST`), and refreshes it for as long as the tab is in sight.

import { get } from "./api.js";
import { byId, field, html, show } from "./dom.js";
import { showHottest } from "./hottest.js";
import { find, forget, remember } from "./known.js";
import { NamespaceView } from "./namespace.js";
import { showNetwork } from "./network.js";

const REFRESH_MS = 1000;
/** The page says that the node is silent after this long, and goes on waiting in case the link is only slow. */
const SILENT_MS = 2500;

/** @type {import("./api.js").Overview | null} */
let overview = null;
/** @type {NamespaceView | null} */
let namespace = null;

function route() {
  const [, id, until] = /^#([0-9a-f]{64})(?:\/(\d{1,15})?)?$/.exec(location.hash) ?? [];
  const isNewView = namespace?.id !== id;
  if (isNewView) {
    namespace?.leave();
    namespace = id ? new NamespaceView(id) : null;
  }
  if (namespace) namespace.until = until ? Number(until) : null;
  byId("network").hidden = namespace !== null;
  byId("namespace").hidden = namespace === null;
  // The link that had the focus is now hidden, which would send a keyboard back to the top of the page.
  if (isNewView) byId(namespace ? "namespace" : "network").focus({ preventScroll: true });
  draw();
  refreshNamespace();
}

function draw() {
  if (!overview) return;
  show("where", `Network ${overview.network.slice(0, 8)}, as ${overview.node} sees it`);
  show("warnings", ...overview.warnings.map((text) => html("p", { class: "alert" }, `${text}.`)));
  if (namespace) return namespace.showStall(overview);
  showNetwork(overview);
  showHottest(overview);
}

/**
 * Runs `work` once a second, one run at a time. Returns a function that brings the next run forward.
 * @param {() => Promise<void>} work
 */
function repeat(work) {
  let hurry = () => {};
  void (async () => {
    for (;;) {
      const due = new Promise((resolve) => {
        hurry = () => resolve(null);
        setTimeout(hurry, REFRESH_MS);
      });
      if (!document.hidden) await work().catch(console.warn);
      await due;
    }
  })();
  return () => hurry();
}

/** @param {boolean} lost */
function setLost(lost) {
  const since = overview ? ` This is how things stood at ${new Date(overview.time).toLocaleTimeString()}.` : "";
  show("lost", `This node does not answer.${since} Every other node serves the same console.`);
  byId("lost").hidden = !lost;
  for (const view of ["network", "namespace"]) byId(view).classList.toggle("stale", lost);
}

repeat(async () => {
  const silence = setTimeout(setLost, SILENT_MS, true);
  /** @type {typeof overview} */
  const latest = await /** @type {Promise<typeof overview>} */ (get("console/overview.json")).catch(() => null);
  clearTimeout(silence);
  setLost(!latest);
  if (!latest || latest.time === overview?.time) return;
  overview = latest;
  for (const { id, name } of [...latest.series, ...latest.hottest]) {
    if (name === null) forget(id);
    else remember(id, name);
  }
  draw();
});
const refreshNamespace = repeat(async () => namespace?.refresh(overview?.nodes ?? []));

byId("open").addEventListener("submit", (event) => {
  event.preventDefault();
  const [id, ...others] = find(field("id").value.trim());
  if (id && !others.length) {
    location.hash = id;
    field("id").value = "";
    return;
  }
  const cause = id ? "Several namespaces match." : "This page has seen no such namespace, and nodes list none.";
  field("id").setCustomValidity(`${cause} Give the whole ID, which \`keelway ns show NAME\` prints.`);
  field("id").reportValidity();
});
field("id").addEventListener("input", () => field("id").setCustomValidity(""));
byId("unlock").addEventListener("submit", (event) => {
  event.preventDefault();
  namespace?.unlock(field("token").value.trim());
  field("token").value = "";
  refreshNamespace();
});
byId("filter").addEventListener("input", draw);
addEventListener("hashchange", route);
route();
