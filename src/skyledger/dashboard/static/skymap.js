// The sky map. Its geometry is drawn once for each campaign, and a refresh changes only classes.

import { createElement, createSiteLabel, createSvgElement, getElement, setChildren } from "./dom.js";
import { formatCount } from "./format.js";

const STATE_NAMES = ["waiting", "image stage", "patch stage", "done", "accepted", "blocked", "cancelled"];
const LABEL_SIZE_PX = 12;
const KEY_STEPS = { ArrowRight: 1, ArrowLeft: -1 };

let mapBounds = null;
let selectedPath = null;

function selectShard(path) {
  selectedPath = path;
  getElement("selected-shard").setAttribute("d", path?.getAttribute("d") ?? "");
  setChildren("shard-details", path?.textContent ?? "Select a shard, or use the arrow keys, for its details.");
}

getElement("sky-map").addEventListener("click", ({ target }) => selectShard(target.closest("#shards path")));
getElement("sky-map").addEventListener("keydown", ({ key }) => {
  const paths = [...getElement("shards").children];
  if (key in KEY_STEPS) selectShard(paths.at((paths.indexOf(selectedPath) + KEY_STEPS[key]) % paths.length));
});

export function clearSkyMap() {
  setChildren("shards");
  setChildren("grid");
  selectShard(null);
  getElement("stale-shards").removeAttribute("d");
  setChildren("legend", "Waiting for the campaign's plan.");
}

export function drawSkyMap({ bounds, outlines, centers, meridians, parallels }) {
  mapBounds = bounds;
  const [, y, , height] = bounds;
  for (const [shard, [ra, dec]] of centers.entries()) {
    const attributes = { d: outlines[shard], "data-label": `Shard ${shard} near RA ${ra}°, Dec ${dec}°` };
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

// Labels keep their size on every screen, and the map gets the remaining space.
function scaleSkyMap() {
  const [[x, y, width, height], svg] = [mapBounds, getElement("sky-map")];
  const fontSize = Math.max(width / (svg.clientWidth / LABEL_SIZE_PX - 6), height / (svg.clientHeight / LABEL_SIZE_PX - 4));
  const viewBox = [x - 4 * fontSize, y - 2 * fontSize, width + 6 * fontSize, height + 4 * fontSize];
  svg.setAttribute("viewBox", viewBox.join(" "));
  getElement("grid").setAttribute("font-size", fontSize);
  hideOverlappingLabels();
}

function hideOverlappingLabels() {
  const visibleBoxes = [];
  for (const label of getElement("grid").querySelectorAll("text")) {
    const box = label.getBoundingClientRect();
    const hasOverlap = visibleBoxes.some(
      (other) => box.left < other.right && other.left < box.right && box.top < other.bottom && other.top < box.bottom,
    );
    label.setAttribute("visibility", hasOverlap ? "hidden" : "visible");
    if (!hasOverlap) visibleBoxes.push(box);
  }
}

export function renderShards({ status, shards: { owners, states, remaining_job_counts: jobCounts } }) {
  scaleSkyMap();
  const sites = Object.keys(status.sites);
  const staleOutlines = [];
  getElement("shards").childNodes.forEach((path, shard) => {
    const [owner, className] = [sites[owners[shard]], `site-${owners[shard]} state-${states[shard]}`];
    const jobs = `${formatCount(jobCounts[shard][0])} image and ${formatCount(jobCounts[shard][1])} patch jobs left`;
    const title = `${path.dataset.label}: ${STATE_NAMES[states[shard]]} at ${owner}; ${jobs}`;
    if (path.getAttribute("class") !== className) path.setAttribute("class", className);
    if (path.firstChild.textContent !== title) path.firstChild.textContent = title;
    if (status.sites[owner].stale && STATE_NAMES[states[shard]] !== "accepted") {
      staleOutlines.push(path.getAttribute("d"));
    }
  });
  selectShard(selectedPath);
  getElement("stale-shards").setAttribute("d", staleOutlines.join(""));
  const countShards = (state) => formatCount(states.filter((each) => each === state).length);
  setChildren(
    "legend",
    ...sites.map((site) => createSiteLabel(status, site)),
    ...STATE_NAMES.map((name, state) => createElement("span", `swatch state-${state}`, `${name}: ${countShards(state)}`)),
    createElement("span", "swatch hatched", "stale owner"),
  );
}
