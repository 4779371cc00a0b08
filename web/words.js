// Numbers, for people. Protobuf's JSON gives large ones as strings, and leaves out zeros.

export const number = (value) => Number(value ?? 0);
export const count = (value) => number(value).toLocaleString("en");
export const plural = (value, noun) => `${noun}${number(value) === 1 ? "" : "s"}`;
export const counted = (value, noun) => `${count(value)} ${plural(value, noun)}`;

export function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(number(bytes) || 1) / 10), units.length - 1);
  const value = number(bytes) / 1024 ** power;
  return `${Number(value.toFixed(value < 100 ? 1 : 0))} ${units[power]}`;
}

export function duration(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export const instant = (ns) => `${(number(ns) / 1e9).toFixed(3)} s`;
