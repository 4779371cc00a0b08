// Draws the fork tree, and lets it be zoomed and dragged.

import { byId, svg } from "./dom.js";
import { PITCH, layOut, nameOf } from "./layout.js";
import { count } from "./words.js";

// It shrinks to fit as it grows, but only while a cluster can still be told from its neighbour.
const SMALLEST_UNASKED = 0.7;
const LARGEST_UNASKED = 1.4;

const frame = byId("window");
const drawing = byId("tree");
let layout = layOut([], () => 1);
let chosenScale = null;

const scaleToFit = ({ width, height } = layout) =>
  Math.min((frame.offsetWidth - 12) / width, (frame.offsetHeight - 12) / height, LARGEST_UNASKED);
const scale = () => chosenScale ?? Math.max(scaleToFit(), SMALLEST_UNASKED);

function resize() {
  drawing.setAttribute("viewBox", `0 0 ${layout.width} ${layout.height}`);
  drawing.setAttribute("width", layout.width * scale());
  drawing.setAttribute("height", layout.height * scale());
}

// What is at (x, y) in the frame stays there.
function zoom(factor, x = frame.clientWidth / 2, y = frame.clientHeight / 2) {
  const before = scale();
  const [left, top] = [frame.scrollLeft + x, frame.scrollTop + y];
  chosenScale = Math.min(Math.max(before * factor, Math.min(scaleToFit(), 0.5)), 4);
  resize();
  frame.scrollTo((left * chosenScale) / before - x, (top * chosenScale) / before - y);
}

function link(box, lineage) {
  const from = layout.places.get(box.from.id);
  const [x, y] = [from.box.x + from.box.width, box.y + box.height / 2];
  const bend = 19;
  const line = svg("path", {
    d: `M${x} ${from.y}C${x + bend} ${from.y} ${x + bend} ${y} ${x + 2 * bend} ${y}H${box.x}`,
    class: lineage.has(box) ? "lineage" : "",
  });
  if (!box.skipped) return [line];
  const note = svg("text", { x: box.x - 8, y: y - 5, "text-anchor": "end" }, `${count(box.skipped)} pruned`);
  return [line, note];
}

function mark({ node, x, y, named }, look) {
  const classes = [
    node.state,
    node.protected && "protected",
    !look.matches(node) && "unmatched",
    look.isNew(node) && "new",
  ];
  const circle = svg(
    "circle",
    { cx: x, cy: y, r: 4, class: classes.filter(Boolean).join(" "), "data-id": node.id, style: { "--tint": look.tintOf(node) } },
    svg("title", {}, look.describe(node)),
  );
  if (!named) return [circle];
  return [circle, svg("text", { x: x + PITCH - 2, y: y + 4 }, nameOf(node))];
}

// `look` has the id that is `selected`, and functions of a node: tintOf, matches, isNew, describe.
export function drawTree(nodes, look) {
  const first = layout.places.size === 0;
  layout = layOut(nodes, scaleToFit);
  const selected = layout.places.get(look.selected);
  const lineage = new Set();
  for (let box = selected?.box; box?.from; box = layout.places.get(box.from.id).box) lineage.add(box);

  const parts = document.createDocumentFragment();
  for (const box of layout.boxes) {
    if (box.from) parts.append(...link(box, lineage));
    parts.append(svg("rect", { x: box.x, y: box.y, width: box.width, height: box.height, rx: 7 }));
  }
  for (const place of layout.places.values()) parts.append(...mark(place, look));
  if (selected) parts.append(svg("circle", { cx: selected.x, cy: selected.y, r: 7, class: "ring" }));
  drawing.replaceChildren(parts);
  resize();
  if (first) reveal(selected ? look.selected : layout.boxes[0]?.stems[0].id);
}

// Scrolls to a cluster, unless it is in view.
export function reveal(id) {
  const place = layout.places.get(id);
  if (!place) return;
  const [x, y] = [place.x * scale() - frame.scrollLeft, place.y * scale() - frame.scrollTop];
  if (x < 0 || x > frame.clientWidth) frame.scrollLeft += x - frame.clientWidth / 2;
  if (y < 0 || y > frame.clientHeight) frame.scrollTop += y - frame.clientHeight / 2;
}

export function onPick(pick) {
  // Not on a click, which is lost if the tree is drawn again while the button is down.
  drawing.addEventListener("pointerdown", ({ target }) => target.dataset.id && pick(target.dataset.id));
}

byId("zoom-in").addEventListener("click", () => zoom(1.4));
byId("zoom-out").addEventListener("click", () => zoom(1 / 1.4));
byId("zoom-fit").addEventListener("click", () => {
  chosenScale = scaleToFit() < SMALLEST_UNASKED ? scaleToFit() : null;
  resize();
});
frame.addEventListener("wheel", (event) => {
  if (!event.ctrlKey) return;
  event.preventDefault();
  const { left, top } = frame.getBoundingClientRect();
  zoom(Math.exp(-event.deltaY / 300), event.clientX - left, event.clientY - top);
}, { passive: false });
frame.addEventListener("pointermove", (event) => {
  if (event.buttons === 1 && event.pointerType === "mouse") frame.scrollBy(-event.movementX, -event.movementY);
});
new ResizeObserver(resize).observe(frame);
