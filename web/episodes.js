// Follows the episodes that trainers have scored, for rewards.html.

import { byId, show } from "./dom.js";
import { follow, get } from "./polling.js";
import { Explanation, inGroups, meanReward } from "./rewards.js";
import { counted } from "./words.js";

const explanation = new Explanation(({ id }) =>
  get(`episodes/${id}`).then(JSON.parse).catch((error) => ({ steps: [], error: error.message })));

function showEpisodes(episodes) {
  const groups = inGroups(episodes.map((each) => ({ ...each, name: each.id })));
  const even = groups.filter((group) => group.length > 1 && group[0].reward === group.at(-1).reward);
  const totals = [
    counted(episodes.length, "episode"),
    `mean reward ${meanReward(episodes).toFixed(3)}`,
    `${counted(groups.length, "group")}, ${even.length} with equal rewards`,
  ];
  show(byId("totals"), episodes.length ? totals.join(" · ") : "");
  explanation.list(groups, location.hash.slice(1));
}

follow("episodes", 2000, showEpisodes, (error) => show(byId("outage"), error ?? ""));
