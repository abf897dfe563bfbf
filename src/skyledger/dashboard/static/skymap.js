// The sky map. Its geometry is drawn once for each campaign, and a refresh changes only classes.

import { createElement, createSiteLabel, createSvgElement, getElement, setChildren } from "./dom.js";

const STATE_NAMES = ["waiting", "started", "done", "accepted"];

export function clearSkyMap() {
  setChildren("shards");
  setChildren("grid");
  getElement("stale-shards").removeAttribute("d");
  setChildren("legend", "Waiting for the campaign's plan.");
}

export function drawSkyMap({ bounds: [x, y, width, height], outlines, centers, meridians, parallels }) {
  const fontSize = Math.max(width / 64, height / 29);
  const viewBox = [x - 4 * fontSize, y - 2 * fontSize, width + 6 * fontSize, height + 4 * fontSize];
  getElement("sky-map").setAttribute("viewBox", viewBox.join(" "));
  getElement("grid").setAttribute("font-size", fontSize);
  for (const [shard, [ra, dec]] of centers.entries()) {
    const attributes = { d: outlines[shard], "data-label": `Shard ${shard} at RA ${ra}°, Dec ${dec}°` };
    getElement("shards").append(createSvgElement("path", attributes, createSvgElement("title", {})));
  }
  const drawLine = ({ points, label, label_position: [labelX, labelY] }, attributes) => [
    createSvgElement("polyline", { points }),
    createSvgElement("text", { x: labelX, y: labelY, ...attributes }, label),
  ];
  const getLabelOffset = (line) => (line.label_position[1] > y + height / 2 ? "0.9em" : "-0.9em");
  setChildren(
    "grid",
    ...meridians.flatMap((line) => drawLine(line, { dy: getLabelOffset(line), "text-anchor": "middle" })),
    ...parallels.flatMap((line) => drawLine(line, { dx: "-0.6em", "text-anchor": "end" })),
  );
}

export function renderShards({ status, shards: { owners, states } }) {
  const sites = Object.keys(status.sites);
  const staleOutlines = [];
  getElement("shards").childNodes.forEach((path, shard) => {
    const [owner, className] = [sites[owners[shard]], `site-${owners[shard]} state-${states[shard]}`];
    if (path.getAttribute("class") !== className) {
      path.setAttribute("class", className);
      path.firstChild.textContent = `${path.dataset.label}: ${STATE_NAMES[states[shard]]} at ${owner}`;
    }
    if (status.sites[owner].stale && STATE_NAMES[states[shard]] !== "accepted") {
      staleOutlines.push(path.getAttribute("d"));
    }
  });
  getElement("stale-shards").setAttribute("d", staleOutlines.join(""));
  setChildren(
    "legend",
    ...sites.map((site) => createSiteLabel(status, site)),
    ...STATE_NAMES.map((name, state) => createElement("span", `swatch state-${state}`, name)),
    createElement("span", "swatch hatched", "stale owner"),
  );
}
