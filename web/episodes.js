// Follows the episodes that trainers have played, for rewards.html.

import { byId, show } from "./dom.js";
import { follow, get } from "./polling.js";
import { Explanation, figure, inGroups, isScored, meanReward, withoutCopies } from "./rewards.js";
import { counted } from "./words.js";

// The address names the episodes that are shown.
const explanation = new Explanation(
  ({ id }) => get(`episodes/${id}`).then(JSON.parse),
  (ids) => history.replaceState(null, "", `#${ids.join(",")}`),
);
const followAddress = () => explanation.ask(location.hash.match(/\w+/g) ?? []);

function showEpisodes(latestFirst) {
  const all = latestFirst.map((each) => ({ ...each, name: each.id }));
  const episodes = withoutCopies(all);
  const groups = inGroups(episodes);
  const failed = episodes.filter((each) => !isScored(each)).length;
  const even = groups.map((group) => group.filter(isScored))
    .filter((group) => group.length > 1 && group[0].reward === group.at(-1).reward);
  const totals = [
    counted(episodes.length, "episode"),
    failed && `${failed} with no reward`,
    failed < episodes.length && `mean reward ${figure(meanReward(episodes), 3)}`,
    `${counted(groups.length, "group")}, ${even.length} with equal rewards`,
  ].filter(Boolean);
  show(byId("totals"), episodes.length ? totals.join(" · ") : "");
  explanation.list(groups, all.filter((each) => !episodes.includes(each)));
}

followAddress();
addEventListener("hashchange", followAddress);
follow("episodes", 2000, showEpisodes, (error) => show(byId("outage"), error ?? ""));
