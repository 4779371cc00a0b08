// Asks a host about the fleet every second or so, and shows what it says.

import { showCluster } from "./cluster.js";
import { byId, dot, html, show } from "./dom.js";
import { showForkTimes, showHosts } from "./hosts.js";
import { follow, SLOW } from "./polling.js";
import { isScored, tintOfReward } from "./rewards.js";
import { search } from "./search.js";
import { drawTree, onPick, reveal } from "./tree.js";
import { count, counted, number, plural, size } from "./words.js";

const STATES = ["live", "stepped", "paused", "behind", "recovering", "stalled", "quarantined"];

let nodes = null; // Until the first answer.
let drawn = null; // The ids in the last drawing.
let environments = new Map(); // By cluster.
let hosts = [];
let troubles = new Map(); // By cluster.
let episodes = new Map(); // By cluster, as each was last scored.
let told = {}; // About the one that is selected.
let seenId = null; // The last that was in the tree while it was selected.
let colouring = "state";
const outages = new Map(); // By path.

// The address may have only the start of an id, as the tree prints it.
function selected() {
  const given = location.hash.slice(1).replace(/\W/g, "");
  const fitting = given ? (nodes ?? []).filter(({ id }) => id.startsWith(given)) : [];
  return fitting.length === 1 ? fitting[0].id : given;
}

const hostIsDown = (name) => hosts.some((host) => host.name === name && !host.serving);

function stateOf(node) {
  if (["pruned", "quarantined"].includes(node.state)) return node.state;
  return troubles.get(node.id) ?? (hostIsDown(node.host) ? "stalled" : node.state);
}

function tintOfHost(name) {
  const index = hosts.findIndex((host) => host.name === name);
  return `oklch(${0.62 + 0.1 * (index % 2)} 0.11 ${(155 + 137.5 * index) % 360})`;
}

function tintOf(node) {
  if (colouring === "host") return tintOfHost(node.host);
  if (colouring === "state") return `var(--${stateOf(node)})`;
  return episodes.has(node.id) ? tintOfReward(episodes.get(node.id).reward) : "var(--paused)";
}

function describe(node) {
  const labels = Object.entries(node.labels ?? {}).map(([key, value]) => `${key}=${value}`);
  const words = [node.id, environments.get(node.id), stateOf(node), node.protected && "protected", node.host, ...labels];
  return words.filter(Boolean).join(" · ");
}

// Only a root names its environment.
function findEnvironments() {
  const parents = new Map(nodes.map((node) => [node.id, node.parent]));
  environments = new Map(nodes.filter((node) => node.environment).map((node) => [node.id, node.environment]));
  for (const node of nodes) {
    const line = [];
    let id = node.id;
    for (; id && !environments.has(id); id = parents.get(id)) line.push(id);
    for (const each of line) environments.set(each, environments.get(id));
  }
}

const found = () => search(nodes ?? [], byId("search").value, describe, hosts.map(({ name }) => name));

function showTree() {
  if (!nodes) return;
  const matching = new Set(found());
  drawTree(nodes, {
    selected: selected(),
    tintOf,
    isNew: (node) => drawn && !drawn.has(node.id),
    matches: (node) => matching.has(node),
    describe,
  });
  drawn = new Set(nodes.map((node) => node.id));
  byId("empty").hidden = nodes.length > 0;
}

function showSummary() {
  if (!nodes) return;
  const living = nodes.filter((node) => node.state !== "pruned");
  const serving = hosts.filter((host) => host.serving);
  const sum = (field) => size(serving.reduce((bytes, host) => bytes + number(host[field]), 0));
  const down = hosts.filter((host) => !host.serving && !host.drained).map(({ name }) => name);
  const total = (figure, words) => html("span", {}, html("b", {}, figure), ` ${words}`);
  show(
    byId("totals"),
    total(count(living.length), plural(living.length, "cluster")),
    total(count(serving.length), plural(serving.length, "host")),
    down.length ? html("span", { class: "trouble" }, `${down.length > 3 ? counted(down.length, "host") : down.join(", ")} down`) : [],
    total(sum("used_bytes"), `of ${sum("budget_bytes")}`),
    byId("search").value.trim() ? total(count(found().length), "found") : [],
  );

  const states = living.map(stateOf);
  const tally = (state) => states.filter((each) => each === state).length;
  const entry = (mark, text) => html("li", {}, mark, text);
  const legends = {
    state: STATES.filter(tally).map((state) => entry(dot(`var(--${state})`), `${count(tally(state))} ${state}`)),
    host: hosts.slice(0, 32).map(({ name }) => entry(dot(tintOfHost(name)), name)),
    reward: [...[1, 0.5, 0].map((each) => entry(dot(tintOfReward(each)), `${each}`)), entry(dot("var(--paused)"), "not scored")],
  };
  show(
    byId("legend"),
    legends[colouring],
    entry(dot("none", "protected"), "protected"),
    entry(dot("none", "pruned"), "pruned"),
  );
}

function showSelected() {
  if (!nodes) return;
  const id = selected();
  const node = nodes.find((each) => each.id === id);
  if (node) seenId = id;
  if (node && location.hash !== `#${id}`) location.replace(`#${id}`);
  const absence = id === seenId ? "pruned" : "not in the tree";
  showCluster(id, node, node ? stateOf(node) : absence, told, episodes.get(id));
}

function showAll() {
  showTree();
  showSummary();
  showSelected();
}

function followFleet(path, restMs, take) {
  follow(path, restMs, take, (error) => {
    outages.set(path, error);
    const reasons = [...outages.values()].filter(Boolean);
    const outage = reasons.find((each) => each !== SLOW) ?? reasons[0];
    byId("outage").hidden = !outage;
    document.body.classList.toggle("outdated", Boolean(outage));
    show(byId("outage"), `What is shown may be out of date. ${outage}`);
  });
}

function followSelected() {
  const mine = (told = {});
  const note = (field) => (value) => {
    mine[field] = value;
    showSelected();
  };
  const wanted = () => told === mine && selected();
  const path = `clusters/${selected()}`;
  const inspected = (inspection) => {
    const inputs = ({ moment }) => number(moment?.input_count);
    if (!mine.inspection || inputs(mine.inspection) !== inputs(inspection)) mine.stale = true;
    note("inspection")(inspection);
  };
  // The commands are read from etcd, so only when there are new ones.
  const judge = (error) => (mine.stale ||= Boolean(error) && error !== SLOW);
  const isDue = () => {
    const stale = mine.stale;
    mine.stale = false;
    return stale;
  };
  follow(`${path}/commands`, 1000, note("commands"), judge, wanted, isDue);
  follow(path, 1000, inspected, note("error"), wanted);
  follow(`${path}/memory`, 5000, note("memory"), () => {}, wanted);
  showAll();
  reveal(selected());
}

followFleet("tree", 1000, (answer) => {
  nodes = answer;
  findEnvironments();
  showAll();
});
followFleet("hosts", 2000, (answer) => {
  const looks = () => JSON.stringify([[...troubles], hosts.map((host) => [host.name, host.serving])]);
  const before = looks();
  hosts = answer.hosts.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  troubles = new Map(hosts.flatMap((host) => host.activity ?? []).map(
    (each) => [each.cluster, each.recovering ? "recovering" : each.stalled ? "stalled" : "behind"]));
  showHosts(hosts);
  showForkTimes(hosts);
  if (looks() === before) showSummary();
  else showAll();
});
// A host that serves this page itself has no episodes, which is no outage.
follow("episodes", 3000, (answer) => {
  episodes = new Map(answer.filter(isScored).map((each) => [each.id, each]));
  byId("rewards").hidden = false;
  if (colouring === "reward") showTree();
  showSelected();
}, () => {});
followSelected();

addEventListener("hashchange", followSelected);
onPick((id) => (location.hash = id));
byId("search").addEventListener("input", showAll);
byId("search").addEventListener("keydown", ({ key }) => {
  if (key !== "Enter") return;
  const ids = found().map((node) => node.id);
  if (ids.length) location.hash = ids[(ids.indexOf(selected()) + 1) % ids.length];
});
byId("colouring").addEventListener("click", ({ target, currentTarget }) => {
  colouring = target.value ?? colouring;
  for (const button of currentTarget.children) button.ariaPressed = button.value === colouring;
  showAll();
});
