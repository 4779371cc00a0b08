// Follows the episodes that trainers have played, for rewards.html.

import { byId, show } from "./dom.js";
import { follow, get } from "./polling.js";
import { Explanation, inGroups, isScored, meanReward } from "./rewards.js";
import { counted } from "./words.js";

// The address names the episodes that are shown.
const explanation = new Explanation(
  ({ id }) => get(`episodes/${id}`).then(JSON.parse),
  (ids) => history.replaceState(null, "", `#${ids.join(",")}`),
);
const followAddress = () => explanation.ask(location.hash.match(/\w+/g) ?? []);

function showEpisodes(episodes) {
  const groups = inGroups(episodes.map((each) => ({ ...each, name: each.id })));
  const failed = episodes.filter((each) => !isScored(each)).length;
  const even = groups.map((group) => group.filter(isScored))
    .filter((group) => group.length > 1 && group[0].reward === group.at(-1).reward);
  const totals = [
    counted(episodes.length, "episode"),
    failed && `${failed} with no reward`,
    failed < episodes.length && `mean reward ${meanReward(episodes).toFixed(3)}`,
    `${counted(groups.length, "group")}, ${even.length} with equal rewards`,
  ].filter(Boolean);
  show(byId("totals"), episodes.length ? totals.join(" · ") : "");
  explanation.list(groups);
}

followAddress();
addEventListener("hashchange", followAddress);
follow("episodes", 2000, showEpisodes, (error) => show(byId("outage"), error ?? ""));
