// The panels that are tables. Every export renders one.

import { createElement, createSiteLabel, createTable, createText, getElement, setChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatTime } from "./format.js";

const ROUTE_CLASSES = { direct: "good", slow: "warning", relayed: "warning", down: "error" };

// A figure is as old as the last report of its site, which for a link is the target.
function markStale(site, text) {
  return site.stale ? createElement("span", "warning", `stale for ${formatDuration(site.age_s)}`) : text;
}

export function renderCampaigns({ status }) {
  getElement("open-campaigns").hidden = status.open_campaigns.every((item) => item.name === status.campaign);
  const createLink = (name) => {
    if (name === status.campaign) return createElement("strong", "", name);
    const link = createElement("a", "", name);
    link.href = `?${new URLSearchParams({ campaign: name })}`;
    return link;
  };
  const rows = status.open_campaigns.map((item) => [
    createLink(item.name),
    createElement("span", item.state === "blocked" ? "error" : "", item.state),
    String(item.share),
    ...[item.busy_slot_count, item.total_job_count, item.done_job_count, item.accepted_job_count].map((count) => formatCount(count)),
    createElement("span", item.critical_problem_count ? "error" : "muted", String(item.critical_problem_count)),
  ]);
  const headings = ["Campaign", "State", "Share", "Busy slots", "Jobs", "Done", "Accepted", "Critical problems"];
  setChildren("campaigns", createTable(headings, rows, ""));
}

export function renderStages({ status }) {
  const rows = Object.entries(status.stages).map(([name, stage]) => [
    name,
    stage.dimension,
    stage.phase,
    stage.sources.join(", "),
    ...[stage.job_count, stage.done_job_count, stage.accepted_job_count].map((count) => formatCount(count)),
    createElement("span", stage.approval === "required" ? "warning" : "muted", stage.approval ?? "-"),
  ]);
  const headings = ["Stage", "Dimension", "Phase", "Reads", "Jobs", "Done", "Accepted", "Approval"];
  setChildren("stages", createTable(headings, rows, "No campaign has been submitted."));
}

export function renderLinks({ status, links }) {
  const rows = links.map((link) => [
    createSiteLabel(status, link.source),
    createSiteLabel(status, link.target),
    createElement("span", ROUTE_CLASSES[link.route] ?? "muted", link.route ?? "unknown"),
    formatBytes(link.backlog_bytes),
    formatBytes(link.received_bytes),
    markStale(status.sites[link.target], `${formatBytes(link.direct_bytes_per_s)}/s`),
    status.sites[link.target].stale ? "" : `${formatBytes(link.relayed_bytes_per_s)}/s`,
  ]);
  setChildren("links", createTable(["From", "To", "Route", "Backlog", "Received", "Direct", "Relayed"], rows));
}

export function renderReplication({ status }) {
  const describeLag = (lags = {}) => {
    const [node, count] = Object.entries(lags).sort((first, second) => second[1] - first[1])[0] ?? [];
    return count ? `${formatCount(count)} (${node})` : (count ?? "-");
  };
  const rows = Object.entries(status.sites).map(([name, site]) => [
    createSiteLabel(status, name),
    markStale(site, formatCount(site.repair_block_count)),
    markStale(site, describeLag(site.follower_lags.registry)),
    markStale(site, describeLag(site.follower_lags.ledger)),
  ]);
  const blockCount = status.underreplicated_block_count;
  setChildren(
    "replication",
    createElement("p", blockCount ? "warning" : "muted", `${formatCount(blockCount)} block(s) are short of copies.`),
    createTable(["Site", "Blocks to repair", "Registry lag (entries)", "Ledger lag (entries)"], rows),
  );
}

export function renderStragglers({ status }) {
  const rows = Object.values(status.sites)
    .flatMap((site) => site.slow_transfers)
    .sort((first, second) => second.waiting_job_count - first.waiting_job_count)
    .map((transfer) => [
      transfer.block,
      createSiteLabel(status, transfer.source),
      createSiteLabel(status, transfer.target),
      formatBytes(transfer.size),
      formatCount(transfer.waiting_job_count),
      markStale(status.sites[transfer.target], formatDuration(transfer.age_s)),
    ]);
  const headings = ["Block", "From", "To", "Size", "Waiting jobs", "Age"];
  setChildren("stragglers", createTable(headings, rows, "No job waits for a transfer."));
}

export function renderFailures({ status, failures }) {
  // `failures` is polled less often than `status`.
  const currentFailures = failures.filter(({ site }) => status.sites[site].failed_job_count);
  const jobs = currentFailures.flatMap(({ site, message, examples, traceback }) => [
    createElement("p", "error", message),
    createElement("p", "muted", `At ${site}, for example ${examples.join(", ")}`),
    createElement("pre", "", traceback),
  ]);
  const refusals = Object.entries(status.sites).flatMap(([name, site]) =>
    site.refused_workers.map(({ worker_count: count, problem }) =>
      createElement("p", "error", `${formatCount(count)} worker(s) at ${name} get no jobs: ${problem}`),
    ),
  );
  const count = Object.values(status.sites).reduce((sum, site) => sum + site.failed_job_count, 0);
  const summary = createElement("p", "muted", `${formatCount(count)} job(s) have exhausted their attempts.`);
  setChildren("failures", summary, ...refusals, ...jobs);
}

export function renderExclusions({ exclusions }) {
  const rows = exclusions.map(([reason, jobCount]) => [formatCount(jobCount), reason]);
  setChildren("exclusions", createTable(["Jobs", "Reason"], rows, "None."));
}

export function renderMoves({ status, moves }) {
  const rows = moves.flatMap((move) =>
    Object.entries(move.job_counts).map(([owner, jobCount]) => [
      formatTime(move.time),
      move.reason,
      createSiteLabel(status, move.previous_owner),
      createSiteLabel(status, owner),
      formatCount(jobCount),
    ]),
  );
  setChildren("moves", createTable(["Time", "Reason", "From", "To", "Jobs"], rows, "No block has changed owner."));
}

export function renderChecklist({ checklist }) {
  const rows = checklist.map(({ is_met: isMet, title, detail }) => [
    createElement("span", isMet ? "good" : "warning", isMet === null ? "unknown" : isMet ? "yes" : "no"),
    title,
    createText(detail),
  ]);
  setChildren("checklist", createTable([], rows, "No campaign has been submitted."));
}
