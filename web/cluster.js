// The panel about the cluster that is selected.

import { bar, byId, dot, faint, html, show } from "./dom.js";
import { figure } from "./rewards.js";
import { duration, instant, number, size } from "./words.js";

const panel = byId("cluster");
const [heading, facts, commands] = [html("div", { class: "spread" }), html("dl"), html("ol", { id: "commands" })];
const history = html("div", {}, html("h3", {}, "Commands, latest first"), commands);
panel.append(heading, facts, history);

const fact = (name, ...value) => [html("dt", {}, name), html("dd", { "data-fact": name }, ...value)];

function factsOfOwner({ cluster, moment, machines, activity }) {
  const down = machines.filter((machine) => machine.state !== "running");
  const expiry = number(cluster.expires_us) / 1e6 - Date.now() / 1000;
  const clock = cluster.clock === "CLOCK_STEPPED" ? "stepped" : "live";
  return [
    fact("Clock", instant(moment?.instant_ns),
      faint(` ${clock}`, activity.pace && !cluster.paused ? `, pace ${activity.pace.toFixed(2)}` : "")),
    fact("Machines", `${machines.length} `, faint(cluster.environment), " ",
      html("span", { class: "trouble" }, down.map(({ name, state }) => `${name} ${state}`).join(", "))),
    cluster.expires_us && !cluster.is_protected ? fact("Expires", `in ${duration(Math.max(expiry, 0))}`) : [],
    activity.account ? factsOfAccount(activity.account) : [],
  ].flat();
}

function factsOfAccount(account) {
  const bytes = (field) => size(number(account[field]));
  return [
    ...fact("CPU", (account.cores ?? 0).toFixed(2), faint(" cores")),
    ...fact("On disk", bytes("disk_bytes"), faint(" held, "), bytes("disk_bytes_per_second"), faint(" a second")),
    ...fact("Between hosts", bytes("peer_fetched_bytes"), faint(" fetched, "), bytes("peer_sent_bytes"), faint(" sent")),
  ];
}

function factOfMemory(memory) {
  const [own, all] = [number(memory.private_bytes), number(memory.touched_bytes)];
  const shared = Math.max(all - own, 0);
  return fact("In RAM", size(own), faint(" private, "), size(shared), faint(" shared"), bar(own, shared, all));
}

// An episode's action is wrapped in a shell that keeps its folder and variables, and its steps are
// recorded on the judge's machine (shell_state.py and records.py, in coppice.rl).
const ACTION = /^env (?:'_action=((?:'\\''|[^'])*)|_action=(\S*))/;
const isRecord = ({ machine, kind }) => machine === "coppice-judge" && kind === "write";

function asTyped(detail) {
  const [, quoted, plain] = ACTION.exec(detail) ?? [];
  return quoted?.replaceAll("'\\''", "'") ?? plain ?? detail;
}

const describeCommand = ({ moment, machine = "", kind, detail = "" }) =>
  html("li", {}, faint(instant(moment?.instant_ns)),
    html("code", {}, faint(`${machine} ${kind === "exec" ? "" : kind} `), asTyped(detail)));

const factOfReward = ({ id, reward, step_count }) =>
  fact("Reward", html("a", { href: `rewards.html#${id}` }, figure(reward)), faint(` at step ${step_count}`));

// `told` has whichever have come of its owner's answers: inspection, memory, commands and error.
// With no `node`, `state` says what is known of its absence.
export function showCluster(id, node, state, told, episode) {
  panel.hidden = !id;
  if (!id) return;
  show(heading, html("span", { class: "name" }, id), html("a", { href: "#", class: "close", "aria-label": "Close" }, "×"));
  const gone = !node || node.state === "pruned";
  history.hidden = gone;
  const parent = node?.parent ? fact("Parent", html("a", { href: `#${node.parent}` }, html("code", {}, node.parent))) : [];
  const reward = episode ? factOfReward(episode) : [];
  if (gone) return show(facts, fact("State", state), reward, parent);

  const labels = Object.entries(node.labels ?? {}).map(([key, value]) => html("div", {}, faint(`${key} `), value));
  const trouble = told.error ?? told.inspection?.activity.stalled;
  show(
    facts,
    fact("State", dot(`var(--${state})`), state, node.protected ? ", protected" : "",
      trouble ? html("div", { class: "trouble" }, trouble) : ""),
    reward,
    fact("Host", node.host),
    parent,
    told.inspection ? factsOfOwner(told.inspection) : [],
    told.memory ? factOfMemory(told.memory) : [],
    labels.length ? fact("Labels", labels) : [],
  );
  const { inputs = [], more, forgotten } = told.commands ?? {};
  const rest = more ? "`coppice history` lists earlier ones." : forgotten ? "Earlier ones are no longer kept." : "";
  const last = rest || (inputs.length ? "" : told.commands ? "None" : "…");
  show(commands, inputs.filter((each) => !isRecord(each)).map(describeCommand).reverse(), last ? html("li", { class: "last" }, faint(last)) : []);
}
