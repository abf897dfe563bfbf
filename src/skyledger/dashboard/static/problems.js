// The banners: the status's problems, worst first, then notes on the age of the figures and the next step.

import { createElement, createText, setChildren } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

export const SEVERITY_CLASSES = { critical: "error", warning: "warning", info: "muted" };

// Problems of one kind share a banner if their remedies differ only in their own site, which becomes SITE.
function groupProblems({ problems, status }) {
  const groups = new Map();
  const splitWords = (text) => text.split(/([\w-]+)/);
  for (const problem of problems) {
    const site = splitWords(problem.cause).find((word) => Object.hasOwn(status?.sites ?? {}, word));
    const remedy = splitWords(problem.remedy).map((word) => (word === site ? "SITE" : word)).join("");
    const key = JSON.stringify([problem.kind, problem.severity, remedy]);
    const group = groups.get(key) ?? { ...problem, causes: [] };
    if (problem.remedy !== group.remedy) group.remedy = remedy;
    group.causes.push(problem.cause);
    groups.set(key, group);
  }
  return [...groups.values()];
}

export function renderAlerts(view) {
  const problems = groupProblems(view).map(({ severity, causes, remedy }) =>
    createElement(
      "p",
      SEVERITY_CLASSES[severity],
      createElement("strong", "", `${severity}: `),
      ...causes.map((cause) => createElement("span", "cause", cause)),
      createElement("span", "remedy", "Remedy: ", createText(remedy)),
    ),
  );
  const notes = listNotes(view).map(([level, text]) => createElement("p", level, text));
  setChildren("alerts", ...(view.error ? [...notes, ...problems] : [...problems, ...notes]));
  setChildren("next-step", ...(view.status && !view.error ? ["Next step: ", createText(view.next_step)] : []));
}

function listNotes({ site, error, status }) {
  if (error) {
    const suffix = status ? ` The figures below are from ${formatTime(status.time)}.` : "";
    return [["error", `The registry of ${site} has no leader that answers: ${error}.${suffix}`]];
  }
  if (!status) return [["muted", `Connecting to the registry of ${site}.`]];
  if (status.stale) {
    return [["warning", `${site} has no ledger quorum. Global figures are frozen; its own progress is current.`]];
  }
  return Object.entries(status.sites)
    .filter(([, { stale, membership }]) => stale && membership === "member")
    .map(([name, { age_s: age, fenced }]) => {
      const suffix = fenced ? " It is fenced: the other sites take over its unaccepted blocks." : "";
      return ["warning", `${name} has been silent for ${formatDuration(age)}, so its figures are stale.${suffix}`];
    });
}
