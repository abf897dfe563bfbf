// Polls the dashboard process and renders its view.

import { renderRegistryNodes, renderSites, renderSummary } from "./cards.js";
import { createElement, setChildren } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { clearSkyMap, drawSkyMap, renderShards } from "./skymap.js";
import { renderChecklist, renderFailures, renderLinks, renderMoves, renderStragglers } from "./tables.js";
import { renderThroughput } from "./throughput.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const PANEL_RENDERERS = [
  renderHeader,
  renderSummary,
  renderSites,
  renderThroughput,
  renderChecklist,
  renderLinks,
  renderMoves,
  renderStragglers,
  renderFailures,
];

const panels = document.querySelector("main");
let drawnCampaign = null;

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} returned HTTP status ${response.status}`);
  return response.json();
}

function renderHeader({ status }) {
  document.title = `${status.campaign ?? "skyledger"} at ${status.observer}`;
  setChildren("campaign", status.campaign ?? "");
  setChildren("state", status.campaign ? status.state : "no campaign");
  setChildren("observer", `View from ${status.observer} at ${formatTime(status.time)}`);
}

function listAlerts({ site, error, status }) {
  if (error) {
    const suffix = status ? ` The figures below are from ${formatTime(status.time)}.` : "";
    return [["error", `The registry of ${site} has no leader that answers: ${error}.${suffix}`]];
  }
  if (!status) return [["muted", `Connecting to the registry of ${site}.`]];
  if (status.stale) {
    return [["warning", `${site} has no ledger quorum. Global figures are frozen; its own progress is current.`]];
  }
  return Object.entries(status.sites)
    .filter(([, { stale }]) => stale)
    .map(([name, { age_s: age, fenced }]) => {
      const suffix = fenced ? " It is fenced: the other sites take over its unaccepted blocks." : "";
      return ["warning", `${name} has been silent for ${formatDuration(age)}, so its figures are stale.${suffix}`];
    });
}

async function updateSkyMap(view) {
  if (drawnCampaign !== view.status.campaign) {
    clearSkyMap();
    const skyMap = await fetchJson("sky-map.json");
    if (skyMap?.campaign !== view.status.campaign) return;
    drawSkyMap(skyMap);
    drawnCampaign = skyMap.campaign;
  }
  renderShards(view);
}

async function refreshPage() {
  const view = await fetchJson("view.json");
  setChildren("alerts", ...listAlerts(view).map(([level, text]) => createElement("p", level, text)));
  renderRegistryNodes(view);
  panels.hidden = !view.status;
  panels.classList.toggle("outdated", view.error !== null);
  if (view.status) PANEL_RENDERERS.forEach((renderPanel) => renderPanel(view));
  if (view.shards.states.length) await updateSkyMap(view);
}

async function pollView() {
  try {
    await refreshPage();
  } catch (error) {
    panels.classList.add("outdated");
    setChildren("alerts", createElement("p", "error", `This page is outdated: it cannot refresh (${error}).`));
  }
  setTimeout(pollView, POLL_INTERVAL_MS);
}

pollView();
