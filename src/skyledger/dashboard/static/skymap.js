// The sky map. Its geometry is drawn once for each campaign, and a refresh changes only classes.

import { createElement, createSiteLabel, createSvgElement, getElement, setChildren } from "./dom.js";

const STATE_NAMES = ["waiting", "started", "done", "accepted"];

export function drawSkyMap({ bounds: [x, y, width, height], outlines, centers, meridians, parallels }) {
  const fontSize = Math.max(width / 64, height / 29);
  const viewBox = [x - 4 * fontSize, y - 2 * fontSize, width + 6 * fontSize, height + 4 * fontSize];
  getElement("sky-map").setAttribute("viewBox", viewBox.join(" "));
  getElement("grid").setAttribute("font-size", fontSize);
  getElement("shards").setAttribute("stroke-width", Math.min(2, 20 / Math.sqrt(outlines.length)));
  getElement("shards").replaceChildren();
  for (const [shard, [ra, dec]] of centers.entries()) {
    const attributes = { points: outlines[shard], "data-label": `Shard ${shard} at RA ${ra}°, Dec ${dec}°` };
    getElement("shards").append(createSvgElement("polygon", attributes, createSvgElement("title", {})));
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
  getElement("shards").childNodes.forEach((polygon, shard) => {
    const [owner, className] = [sites[owners[shard]], `site-${owners[shard]} state-${states[shard]}`];
    if (polygon.getAttribute("class") !== className) {
      polygon.setAttribute("class", className);
      polygon.firstChild.textContent = `${polygon.dataset.label}: ${STATE_NAMES[states[shard]]} at ${owner}`;
    }
    if (status.sites[owner].stale && STATE_NAMES[states[shard]] !== "accepted") {
      staleOutlines.push(`M${polygon.getAttribute("points")}Z`);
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
