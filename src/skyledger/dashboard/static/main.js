// Polls the dashboard process and renders its view.

import { renderRegistryNodes, renderSites, renderSummary } from "./cards.js";
import { createElement, setChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { renderAlerts, SEVERITY_CLASSES } from "./problems.js";
import { clearSkyMap, drawSkyMap, renderShards } from "./skymap.js";
import * as tableRenderers from "./tables.js";
import { renderThroughput } from "./throughput.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const PANEL_RENDERERS = [renderHeader, renderSummary, renderSites, renderThroughput, ...Object.values(tableRenderers)];

const panels = document.querySelector("main");
let drawnCampaign = null;

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} returned HTTP status ${response.status}`);
  return response.json();
}

function renderHeader({ status, problems, superseded_campaign: supersededCampaign }) {
  document.title = `${status.campaign ?? "skyledger"} at ${status.observer}`;
  setChildren("campaign", status.campaign ?? "");
  const badges = [[status.state === "blocked" ? "error" : "", status.campaign ? status.state : "no campaign"]];
  if (problems.length) badges.push([SEVERITY_CLASSES[problems[0].severity], `${problems.length} problem(s)`]);
  if (supersededCampaign) badges.push(["muted", `supersedes ${supersededCampaign}`]);
  setChildren("state", ...badges.map(([level, text]) => createElement("span", `badge ${level}`, text)));
  setChildren("observer", `View from ${status.observer} at ${formatTime(status.time)}`);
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
  renderAlerts(view);
  renderRegistryNodes(view);
  panels.hidden = !view.status;
  panels.classList.toggle("outdated", view.error !== null);
  panels.classList.toggle("no-campaign", !view.status?.campaign);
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
