// The panels that are tables.

import { createElement, createSiteLabel, createTable, setChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatTime } from "./format.js";

// A link's target reports its figures, so they are as old as the target's last report.
function markStale(site, text) {
  return site.stale ? createElement("span", "warning", `stale for ${formatDuration(site.age_s)}`) : text;
}

export function renderLinks({ status, links }) {
  const rows = links.map((link) => [
    createSiteLabel(status, link.source),
    createSiteLabel(status, link.target),
    formatBytes(link.backlog_bytes),
    formatBytes(link.received_bytes),
    markStale(status.sites[link.target], `${formatBytes(link.bytes_per_s)}/s`),
  ]);
  setChildren("links", createTable(["From", "To", "Backlog", "Received", "Rate"], rows, "No store has reported."));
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

export function renderFailures({ status }) {
  const refusals = Object.entries(status.sites).flatMap(([name, site]) =>
    site.refused_workers.map((group) => `${group.worker_count} worker(s) at ${name} get no jobs: ${group.problem}`),
  );
  const rows = [...status.problems, ...refusals].map((problem) => [createElement("span", "error", problem)]);
  const heading = "For details: skyledger jobs failed, skyledger jobs logs";
  setChildren("failures", createTable([heading], rows, "No job has exhausted its attempts, and no file is lost."));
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
    createElement("span", isMet ? "good" : "warning", isMet ? "yes" : "no"),
    title,
    detail,
  ]);
  setChildren("checklist", createTable([], rows, "No campaign has been submitted."));
}
