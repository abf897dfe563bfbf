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
let drawnPlanDigest = null;

async function fetchJson(path) {
  const response = await fetch(path + location.search, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("the dashboard process does not answer");
  });
  if (!response.ok) throw new Error(`${path} returned HTTP status ${response.status}`);
  return response.json();
}

function describeState({ campaign, state, sites, problem_details: problems }) {
  if (!campaign) return ["", "no campaign"];
  // The state is "blocked" only if every site reports that it has nothing to run, which a silent site cannot.
  const mayBeBlocked = Object.values(sites).some((site) => site.stale) && problems.some((item) => item.is_blocking);
  if (state === "running" && mayBeBlocked) return ["error", "needs action"];
  return [state === "blocked" ? "error" : "", state];
}

function renderHeader({ status, problems, superseded_campaign: supersededCampaign }) {
  document.title = `${status.campaign ?? "skyledger"} at ${status.observer}`;
  setChildren("campaign", status.campaign ?? "");
  const badges = [describeState(status)];
  if (problems.length) badges.push([SEVERITY_CLASSES[problems[0].severity], `${problems.length} problem(s)`]);
  if (supersededCampaign) badges.push(["muted", `supersedes ${supersededCampaign}`]);
  setChildren("state", ...badges.map(([level, text]) => createElement("span", `badge ${level}`, text)));
  setChildren("observer", `View from ${status.observer} at ${formatTime(status.time)}`);
}

function showUnknownState() {
  setChildren("state", createElement("span", "badge muted", "state unknown"));
}

async function updateSkyMap(view) {
  if (drawnPlanDigest !== view.plan_digest) {
    drawnPlanDigest = null;
    clearSkyMap();
    const skyMap = await fetchJson("sky-map.json");
    if (skyMap?.plan_digest !== view.plan_digest) return;
    drawSkyMap(skyMap);
    drawnPlanDigest = skyMap.plan_digest;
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
  if (view.error !== null) showUnknownState();
  if (view.shards.states.length) await updateSkyMap(view);
}

async function pollView() {
  try {
    await refreshPage();
  } catch (error) {
    panels.classList.add("outdated");
    showUnknownState();
    setChildren("registry");
    setChildren("next-step");
    setChildren("alerts", createElement("p", "error", `This page is outdated: ${error.message}.`));
  }
  setTimeout(pollView, POLL_INTERVAL_MS);
}

pollView();
