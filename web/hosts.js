// Each host's budget, and the histogram of fork times over all of them.

import { bar, byId, faint, html, show, svg } from "./dom.js";
import { count, counted, duration, number, size } from "./words.js";

function describe(host) {
  const name = html("b", {}, host.name);
  if (!host.serving) {
    const state = html("span", { class: host.drained ? "faint" : "trouble" }, host.drained ? "drained" : "down");
    return html("li", { class: "spread" }, name, state);
  }
  const cutOff = !number(host.counters.journal_reachable);
  const notes = [
    host.drained && "drained",
    host.pressure > 1 && `booked to ${Math.round(100 * host.pressure)}%`,
    cutOff && "cut off from etcd",
  ].filter(Boolean);
  return html(
    "li",
    { title: `${size(host.reserved_bytes)} reserved; ${size(host.store_bytes)} on disk` },
    html(
      "div",
      { class: "spread" },
      html("span", {}, name, " ", faint(counted(host.cluster_count, "cluster"))),
      html("span", {}, size(host.used_bytes), faint(` of ${size(host.budget_bytes)}`)),
    ),
    bar(number(host.used_bytes), number(host.reserved_bytes), number(host.budget_bytes)),
    html("p", { class: cutOff ? "trouble" : "faint" }, notes.join(", ")),
  );
}

export function showHosts(hosts) {
  show(byId("hosts"), hosts.map(describe));
}

export function showForkTimes(hosts) {
  const counts = new Map();
  for (const bucket of hosts.flatMap((host) => host.fork_times ?? [])) {
    const bound = number(bucket.up_to_seconds);
    counts.set(bound, (counts.get(bound) ?? 0) + number(bucket.count));
  }
  const buckets = [...counts].sort(([a], [b]) => a - b);
  const total = buckets.reduce((sum, [, forks]) => sum + forks, 0);
  if (!total) return show(byId("forks"), faint("No forks since the hosts started."));

  const within = (bound) =>
    bound === Infinity ? `over ${duration(buckets.at(-2)[0])}` : `≤ ${duration(bound)}`;
  const quantile = (share) => {
    let seen = 0;
    return html("b", {}, within(buckets.find(([, forks]) => (seen += forks) >= share * total)[0]));
  };
  const [width, height] = [300, 64];
  const step = width / buckets.length;
  const tallest = Math.max(...counts.values());
  const columns = buckets.flatMap(([bound, forks], i) => {
    const tall = forks && Math.max((height * forks) / tallest, 1.5);
    const column = svg("rect", { x: i * step + 1, y: height - tall, width: step - 2, height: tall, rx: 1.5 },
      svg("title", {}, `${counted(forks, "fork")} ${within(bound)}`));
    if (!Number.isInteger(Math.log10(bound))) return [column];
    return [column, svg("text", { x: (i + 1) * step, y: height + 14 }, duration(bound))];
  });
  show(
    byId("forks"),
    html("p", { class: "spread" },
      html("span", {}, faint("median "), quantile(0.5), faint(" · p99 "), quantile(0.99)),
      faint(`of ${count(total)}`)),
    svg("svg", { viewBox: `0 0 ${width} ${height + 16}`, role: "img", "aria-label": "Histogram" },
      svg("line", { x1: 0, x2: width, y1: height + 0.5, y2: height + 0.5 }), columns),
  );
}
