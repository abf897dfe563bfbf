// Numbers and times as text.

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

// Exact, so that two counts look equal only if they are.
export function formatCount(count) {
  return count.toLocaleString("en");
}

export function formatCompact(rate) {
  return COMPACT.format(rate);
}

// Rounds down, so that 100% means every job.
export function formatPercent(count, totalCount) {
  return `${(Math.floor((1000 * count) / Math.max(totalCount, 1)) / 10).toFixed(1)}%`;
}

export function formatBytes(size) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(size, 1)) / 3), BYTE_UNITS.length - 1);
  return `${(size / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(seconds) {
  const [days, hours, minutes] = [86400, 3600, 60].map((unit) => Math.floor(seconds / unit));
  if (days) return `${days} d ${hours % 24} h`;
  if (hours) return `${hours} h ${minutes % 60} min`;
  return `${minutes ? `${minutes} min ` : ""}${Math.floor(seconds % 60)} s`;
}

// UTC, because the sites are in different time zones.
export function formatTime(unixSeconds) {
  return `${new Date(unixSeconds * 1000).toISOString().slice(0, -5).replace("T", " ")} UTC`;
}
