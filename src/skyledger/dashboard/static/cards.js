// The campaign's totals, one card for each site, and this site's registry nodes.

import { createElement, createSiteLabel, getSiteClass, setChildren } from "./dom.js";
import { formatCount, formatDuration, formatPercent, formatCompact, formatTime } from "./format.js";

function createFigure(name, ...values) {
  const descriptions = values.map((value) => createElement("dd", "", value));
  return createElement("div", "", createElement("dt", "", name), ...descriptions);
}

export function renderSummary({ status, throughput }) {
  const frozenSuffix = status.stale ? " (frozen)" : "";
  const createProgress = (name, count) =>
    createFigure(
      name + frozenSuffix,
      formatPercent(count, status.total_job_count),
      `${formatCount(count)} of ${formatCount(status.total_job_count)} jobs`,
    );
  const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
  const rate = sumValues(Object.values(throughput.jobs_per_s));
  const refusedCount = sumValues(Object.values(status.sites).map((site) => site.refused_job_count));
  setChildren(
    "summary",
    createProgress("Accepted", status.accepted_job_count),
    createProgress("Done", status.done_job_count),
    createFigure("Jobs per second", formatCompact(rate), `over 30 s at ${Object.keys(throughput.jobs_per_s).join(", ")}`),
    createFigure("Estimated finish", ...describeFinish(status)),
    createFigure(
      `Reassigned jobs${frozenSuffix}`,
      formatCount(status.reassigned_job_count),
      `${formatCount(refusedCount)} ${status.state === "cancelled" ? "unaccepted results discarded" : "late results refused"}`,
    ),
    createFigure("Excluded jobs", formatCount(status.excluded_job_count), "counted as done"),
    ...(status.reused_job_count ? [createProgress("Reused", status.reused_job_count)] : []),
    createFigure(
      `Catalog rows${frozenSuffix}`,
      formatCompact(status.catalog_row_count),
      `${formatCount(status.catalog_row_count)} accepted`,
      status.dropped_row_count ? `${formatCount(status.dropped_row_count)} dropped as outside their patch` : "",
    ),
  );
}

function describeFinish(status) {
  const { state, time, remaining_s: seconds, min_remaining_s: minSeconds, problem_details: problems } = status;
  if (["complete", "published"].includes(state)) return ["finished"];
  if (["cancelled", "superseded"].includes(state)) return [state];
  const counts = Object.entries(status.remaining_job_counts);
  const stageCounts = counts.map(([stage, count]) => `${formatCount(count)} ${stage}`).join(" and ");
  const totalCount = formatCount(counts.reduce((sum, [, count]) => sum + count, 0));
  const jobs = `${counts.length === 2 ? stageCounts : totalCount} jobs left`;
  const limit = `limited by ${status.finish_limit}`;
  if (seconds !== null) return [formatDuration(seconds), formatTime(time + seconds), jobs, limit];
  if (problems[0]?.severity === "critical") return [createElement("span", "error", "needs action"), jobs];
  if (minSeconds !== null) return [`at least ${formatDuration(minSeconds)}`, jobs, limit];
  return [state === "running" ? "unknown" : state, jobs];
}

export function renderSites({ status, throughput }) {
  const cards = Object.entries(status.sites).map(([name, site]) =>
    createElement(
      "section",
      `${getSiteClass(status, name)} ${site.stale ? "stale" : ""}`,
      createElement("h3", "", createSiteLabel(status, name), ...createBadges(status, name)),
      createProgressBar(site, getDoneCount(status, name)),
      createSiteFigures(status, name, throughput.jobs_per_s[name]),
    ),
  );
  setChildren("sites", ...cards);
}

// The observer's own count is current even while the global view is frozen.
function getDoneCount(status, name) {
  return name === status.observer ? status.local_done_job_count : status.sites[name].done_job_count;
}

function createBadges(status, name) {
  const site = status.sites[name];
  if (site.membership !== "member") return [createElement("span", "badge muted", site.membership)];
  const badges = [
    [site.stale, "warning", `stale for ${formatDuration(site.age_s)}`],
    [status.stale && name === status.observer, "warning", "no ledger quorum"],
    [status.state === "running" && !site.slot_count && site.done_job_count < site.owned_job_count, "error", "no slots"],
    [!site.stale && !site.has_enough_stores, "error", site.store_count ? "too few stores" : "no stores"],
    [site.failed_job_count, "error", "failed jobs"],
    [site.fenced, "error", "fenced"],
    [site.paused, "muted", "paused"],
    [site.drain, "muted", site.drain],
  ].filter(([isShown]) => isShown);
  if (!badges.length) return [createElement("span", "badge good", "live")];
  return badges.map(([, level, text]) => createElement("span", `badge ${level}`, text));
}

function createProgressBar({ accepted_job_count: accepted, owned_job_count: owned }, done) {
  const counts = { "state-4": accepted, "state-3": done - accepted, "state-0": owned ? owned - done : 1 };
  const segments = Object.entries(counts).map(([className, count]) => {
    const segment = createElement("span", className);
    segment.style.flexGrow = count;
    return segment;
  });
  return createElement("div", "bar", ...segments);
}

function createSiteFigures(status, name, rate) {
  const site = status.sites[name];
  const figures = {
    Owned: formatCount(site.owned_job_count),
    Done: formatCount(getDoneCount(status, name)),
    Accepted: formatCount(site.accepted_job_count),
    Failed: createElement("span", site.failed_job_count ? "error" : "", formatCount(site.failed_job_count)),
    "Jobs/s": rate === undefined ? "unknown" : formatCompact(rate),
    Workers: formatCount(site.worker_count),
    Slots: formatCount(site.slot_count),
    Stores: formatCount(site.store_count),
  };
  return createElement("dl", "", ...Object.entries(figures).map((figure) => createFigure(...figure)));
}

export function renderRegistryNodes({ registry_nodes: nodes }) {
  const labels = Object.entries(nodes).map(([name, node]) => {
    if (!node) return createElement("span", "error", `${name}: no answer`);
    if (!node.registry.is_voter) return createElement("span", "warning", `${name}: recovering`);
    return createElement("span", "muted", `${name}: ${node.registry.leader === name ? "leader" : "follower"}`);
  });
  setChildren("registry", ...labels);
}
