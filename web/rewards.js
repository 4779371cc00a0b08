// Explains rewards: groups of siblings, each one's steps, the judge's reasons, and where two part.
// `coppice eval` copies this, dom.js and rewards.css into its report, so import nothing else.

import { html, show } from "./dom.js";

const RETRY_MS = 2000;

export const isScored = (episode) => "reward" in episode;
const rank = (episode) => (isScored(episode) ? episode.reward : -1);
const note = (...children) => html("div", { class: "note" }, ...children);
const notice = (text) => html("p", { class: "unmet", role: "alert" }, text);
const steps = (count) => `${count} ${count === 1 ? "step" : "steps"}`;
const folded = (title, ...children) => html("details", {}, html("summary", {}, title), ...children);
const describe = ({ level, faults }) => [level, faults?.join(" + ")].filter(Boolean).join(": ");

export const tintOfReward = (reward) => `hsl(${5 + 140 * reward ** 2} 62% 38%)`;

// Only all or nothing is shown as that, so a share near either gets more digits.
export function figure(share, digits = 2, whole = 1) {
  const shown = (whole * share).toFixed(digits);
  const misleads = [0, 1].some((end) => share !== end && Number(shown) === whole * end);
  return misleads && digits < 20 ? figure(share, digits + 1, whole) : shown;
}

export const percent = (share) => `${figure(share, 0, 100)}%`;

// NaN if none is scored.
export function meanReward(episodes) {
  const scored = episodes.filter(isScored);
  return scored.reduce((sum, each) => sum + each.reward, 0) / scored.length;
}

// `rl.attach` may make a copy of an episode, which is not one more rollout. Of an episode and its
// copies this keeps the first that is scored, or else the first.
export function withoutCopies(episodes) {
  const kept = new Map();
  for (const each of episodes) {
    const earlier = kept.get(each.copy_of ?? each.id);
    if (!earlier || (isScored(each) && !isScored(earlier))) kept.set(each.copy_of ?? each.id, each);
  }
  return [...kept.values()];
}

// Lists of siblings, each with its best first. Fewer steps break a tie.
export function inGroups(episodes) {
  const groups = new Map(episodes.map((each) => [each.group, []]));
  for (const each of episodes) groups.get(each.group).push(each);
  return [...groups.values()].map((group) => group.sort((a, b) => rank(b) - rank(a) || a.step_count - b.step_count));
}

function groupBox(group, chosen) {
  const button = (episode) => html("button", {
    class: "episode",
    value: episode.id,
    title: `${episode.name}, ${steps(episode.step_count)}`,
    "aria-pressed": chosen.some(({ id }) => id === episode.id),
    style: isScored(episode) ? { background: tintOfReward(episode.reward) } : {},
  }, isScored(episode) ? String(+figure(episode.reward)) : "error");
  const mean = group.filter(isScored).length > 1 ? `mean ${figure(meanReward(group))}` : "";
  return html("div", { class: "group" },
    html("div", {}, group[0].task, html("span", { class: "note mean" }, mean)),
    note(describe(group[0])),
    group.map(button));
}

function verdict(episode) {
  const box = (title, ...children) =>
    html("div", { class: "verdict" }, html("h2", {}, `${episode.name}: ${title}`), ...children);
  if (!episode.goals) return box(isScored(episode) ? "no record" : "no reward", episode.cut_short ? "" : episode.error);
  const line = (kind, text) => html("div", { class: kind }, text);
  const goalLine = ([goal, credit]) => {
    if (Number(credit) === 1) return line("met", `✓ Met: ${goal}`);
    return credit ? line("partly", `◐ ${percent(credit)} met: ${goal}`) : line("unmet", `✗ Not met: ${goal}`);
  };
  return box(`reward ${figure(episode.reward)}`,
    Object.entries(episode.goals).map(goalLine),
    episode.damage.map((what) => line("unmet", `✗ Damaged: ${what}`)),
    episode.damage.length ? note("Any damage makes the reward 0.") : []);
}

function failureOf(step) {
  if (step.isCutShort) return "cut short";
  if (step.format_error) return "not understood";
  // A command that did not finish has an observation that says why. `done` has none.
  const isCommand = step.observation && !/^(wait\s+[\d.]+ ?(s|seconds?)?|power-cycle\s+\S+)$/.test(step.action.trim());
  if (isCommand && step.exit_code === null) return "did not finish";
  return step.exit_code && `exit ${step.exit_code}`;
}

// With the one that an error cut short, if there is one.
const allSteps = ({ steps, cut_short: action, error }) =>
  (action ? [...steps, { action, observation: error, isCutShort: true }] : steps);

function stepBoxes(episode, from, to) {
  return allSteps(episode).slice(from, to).map((step, index) => {
    const failure = failureOf(step);
    return html("div", { class: failure ? "step failed" : "step" },
      html("span", { class: "number" }, [from + index + 1, failure].filter(Boolean).join(" · ")),
      html("pre", { class: "action" }, step.action),
      step.observation ? html("pre", { class: "output" }, step.observation) : []);
  });
}

function countCommonSteps(a, b) {
  // A timeout that mattered shows in the observation.
  const outcome = (step) => JSON.stringify({ ...step, timeout: undefined });
  const differs = a.steps.findIndex((step, i) => outcome(step) !== outcome(b.steps[i]));
  return differs < 0 ? a.steps.length : differs;
}

function sideBySide(episodes) {
  const [first, second] = episodes;
  const common = second ? countCommonSteps(first, second) : 0;
  const rows = 1 + Math.max(...episodes.map((each) => allSteps(each).length)) - common;
  const side = (each) => html("section", { class: "side" }, verdict(each), stepBoxes(each, common));
  return [
    html("h2", {}, first.task),
    note(describe(first)),
    first.prompt ? folded("The prompt", html("pre", {}, first.prompt)) : "",
    common ? folded(`${steps(common)} in common`, stepBoxes(first, 0, common)) : "",
    html("div", { class: "sides", style: { "--rows": rows } }, episodes.map(side)),
  ];
}

// Fills the page's <nav> and <main>.
export class Explanation {
  #nav = document.querySelector("nav");
  #main = document.querySelector("main");
  #groups = null; // Until the first list.
  #unlisted = [];
  #wanted = []; // Ids.
  #chosen = []; // Those of them that are listed.
  #trajectoryOf;
  #onChoice;

  // `trajectoryOf(episode)` may give a promise, and is asked again if that fails.
  // `onChoice` is given the ids after each click, and the id of one that is shown unasked.
  constructor(trajectoryOf, onChoice = () => {}) {
    this.#trajectoryOf = trajectoryOf;
    this.#onChoice = onChoice;
    this.#nav.addEventListener("click", ({ target }) => target.value && this.#toggle(this.#find(target.value)));
  }

  // An episode has `id`, `name`, `group`, `task`, `level`, `faults`, `step_count` and any `reward`.
  // One that is `unlisted` is shown only if it is asked for by its id.
  list(groups, unlisted = []) {
    this.#groups = groups;
    this.#unlisted = unlisted;
    const isAsShown = JSON.stringify(this.#findWanted()) === JSON.stringify(this.#chosen);
    if (this.#chosen.length && isAsShown) this.#showGroups();
    else this.ask(this.#wanted);
  }

  // Shows one or two episodes. With no ids, it shows the first.
  ask(ids) {
    this.#wanted = ids.length || !this.#groups?.length ? ids.slice(0, 2) : [this.#groups[0][0].id];
    if (!this.#groups || !this.#wanted.length) return;
    if (!ids.length) this.#onChoice(this.#wanted);
    this.#chosen = this.#findWanted();
    this.#showGroups();
    this.#showChosen(this.#chosen);
  }

  // One that is shown stays, even once it is no longer listed.
  #fitting(start) {
    const all = [...this.#chosen, ...this.#unlisted, ...this.#groups.flat()];
    const known = new Map(all.map((each) => [each.id, each]));
    return known.has(start) ? [known.get(start)] : [...known.values()].filter(({ id }) => id.startsWith(start));
  }

  // The start of an id will do, as the tree prints it.
  #find(start) {
    const fitting = this.#fitting(start);
    return fitting.length === 1 ? fitting[0] : undefined;
  }

  #absenceOf(start) {
    return this.#fitting(start).length
      ? `Several episodes begin with ${start}. Give more of the id.`
      : `Episode ${start} has not been scored, or is no longer kept.`;
  }

  #findWanted() {
    return this.#wanted.map((id) => this.#find(id)).filter(Boolean);
  }

  // A second sibling is shown beside the first, and a click on one of two takes it away.
  #toggle(episode) {
    const others = this.#chosen.filter(({ id }) => id !== episode.id);
    const remaining = others.length ? others : [episode];
    const paired = others[0]?.group === episode.group ? [others[0], episode] : [episode];
    this.ask((others.length < this.#chosen.length ? remaining : paired).map(({ id }) => id));
    this.#onChoice(this.#wanted);
  }

  async #showChosen(chosen) {
    const load = async (each) => ({ ...each, ...(await this.#trajectoryOf(each)) });
    const whole = await Promise.all(chosen.map(load)).catch((error) => error);
    if (this.#chosen !== chosen) return;
    if (whole instanceof Error) {
      setTimeout(() => this.#showChosen(chosen), RETRY_MS);
      return show(this.#main, notice(whole.message));
    }
    const absent = this.#wanted.filter((id) => !this.#find(id));
    this.#main.replaceChildren(
      ...absent.map((id) => notice(this.#absenceOf(id))),
      ...(whole.length ? sideBySide(whole) : []));
  }

  #showGroups() {
    const focused = document.activeElement?.value;
    show(this.#nav,
      html("p", { class: "note" }, "Choose two of a group to see where they part."),
      this.#groups.map((group) => groupBox(group, this.#chosen)));
    [...this.#nav.querySelectorAll("button")].find(({ value }) => value === focused)?.focus({ preventScroll: true });
  }
}
