// A stacked step chart of each site's job rate.

import { createSvgElement, getElement, getSiteClass, setChildren } from "./dom.js";
import { formatDuration, formatCompact } from "./format.js";

const [LEFT, TOP, BOTTOM] = [48, 8, 158];

export function renderThroughput({ status, throughput: { ages_s: ages, history } }) {
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  if (ages.length < 2) {
    setChildren("throughput", createLabel(0, TOP, "start", "No samples yet."));
    return;
  }
  const right = getElement("throughput").clientWidth;
  const layers = []; // The highest first, so that lower ones are drawn over it.
  for (const [site, rates] of Object.entries(history)) {
    layers.unshift({ site, sums: rates.map((rate, index) => rate + (layers[0]?.sums[index] ?? 0)) });
  }
  const maxRate = roundAxisLimit(Math.max(...layers[0].sums) || 1);
  const getX = (age) => right - ((right - LEFT) * (age - ages.at(-1))) / (ages[0] - ages.at(-1));
  const getY = (rate) => BOTTOM - ((BOTTOM - TOP) * rate) / maxRate;
  const drawTick = (rate) => [
    createSvgElement("line", { x1: LEFT, x2: right, y1: getY(rate), y2: getY(rate) }),
    createLabel(LEFT - 8, getY(rate), "end", formatCompact(rate)),
  ];
  const drawLayer = ({ site, sums }) => {
    const steps = sums.flatMap((sum, index) => [getX(ages[index]), getY(sum), getX(ages[index + 1]), getY(sum)]);
    const points = [LEFT, BOTTOM, ...steps, right, BOTTOM].join(" ");
    return createSvgElement("polygon", { class: getSiteClass(status, site), points });
  };
  setChildren(
    "throughput",
    ...[0, maxRate / 2, maxRate].flatMap(drawTick),
    ...layers.map(drawLayer),
    createLabel(LEFT, BOTTOM + 14, "start", `${formatDuration(ages[0])} ago`),
    createLabel(right, BOTTOM + 14, "end", ages.at(-1) < 5 ? "now" : `${formatDuration(ages.at(-1))} ago`),
  );
}

// Rounds up to one significant digit.
function roundAxisLimit(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / unit) * unit;
}
