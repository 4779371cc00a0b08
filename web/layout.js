// Where each cluster is drawn. A row for each would take 2,000 rows, so all the children of one
// parent share a box: a grid of those that have no children, and beside it a list of those that do.

export const PITCH = 11; // Of the grid.
const ROW = 16; // Of the list.
const PADDING = 5;
const NAME_WIDTH = 56; // For the start of an id.
const ID_LETTERS = 7;
const LETTER_WIDTH = 6.7;
const MOST_LETTERS = 25;
const GAP_ACROSS = 38;
const GAP_DOWN = 7;
const MARGIN = 20;
const GRID_WIDTHS = [16, 24, 48];

const inOrderOfBirth = (a, b) =>
  a.birth_order - b.birth_order || a.group.localeCompare(b.group) || a.index - b.index;

// An environment's name that is too long loses its middle, since names often differ at the end.
export function nameOf({ environment, id }) {
  if (!environment) return id.slice(0, ID_LETTERS);
  const half = (MOST_LETTERS - 1) / 2;
  return environment.length > MOST_LETTERS ? `${environment.slice(0, half)}…${environment.slice(-half)}` : environment;
}

function boxOf(members, children, { from = null, skipped = 0, across = 0 } = {}) {
  const stems = members.filter((node) => children.has(node.id) || from === null);
  const leaves = from === null ? [] : members.filter((node) => !children.has(node.id));
  const usual = stems.length ? GRID_WIDTHS[0] : across;
  const columns = Math.min(leaves.length, Math.max(usual, Math.ceil(Math.sqrt(3 * leaves.length))));
  const gridHeight = Math.ceil(leaves.length / (columns || 1)) * PITCH;
  const letters = stems.reduce((most, stem) => Math.max(most, nameOf(stem).length), ID_LETTERS);
  const nameWidth = NAME_WIDTH + (letters - ID_LETTERS) * LETTER_WIDTH;
  const listWidth = stems.length ? PITCH + nameWidth + (columns ? PADDING : 0) : 0;
  return {
    from, skipped, stems, leaves, columns, gridHeight, nameWidth,
    width: columns * PITCH + listWidth + 2 * PADDING,
    height: Math.max(gridHeight, stems.length * ROW) + 2 * PADDING,
    next: [],
  };
}

// A search that keeps one winner a step leaves a long line of pruned clusters. It becomes one link.
function boxAfter(stem, children, across) {
  let members = children.get(stem.id);
  while (members.length === 1 && members[0].state === "pruned" && children.has(members[0].id)) {
    members = children.get(members[0].id);
  }
  const skipped = members[0].generation - stem.generation - 1; // With those that were spliced out.
  return boxOf(members, children, { from: stem, skipped, across });
}

function placeMembers(box, places) {
  const middle = box.y + box.height / 2;
  box.leaves.forEach((node, i) => places.set(node.id, {
    node, box,
    x: box.x + PADDING + ((i % box.columns) + 0.5) * PITCH,
    y: middle - box.gridHeight / 2 + (Math.floor(i / box.columns) + 0.5) * PITCH,
  }));
  box.stems.forEach((node, i) => places.set(node.id, {
    node, box, named: true,
    x: box.x + box.width - PADDING - box.nameWidth - PITCH / 2,
    y: middle + (i - (box.stems.length - 1) / 2) * ROW,
  }));
}

function familiesOf(nodes) {
  const known = new Set(nodes.map((node) => node.id));
  const children = new Map();
  const roots = [];
  for (const node of [...nodes].sort(inOrderOfBirth)) {
    if (!known.has(node.parent)) roots.push(node);
    else if (children.has(node.parent)) children.get(node.parent).push(node);
    else children.set(node.parent, [node]);
  }
  return { roots, children };
}

// Nothing here recurses, since a tree may be thousands deep.
function arrange({ roots, children }, across) {
  const firsts = roots.map((root) => boxOf([root], children));
  const boxes = [...firsts]; // Parents first.
  for (const box of boxes) {
    const parents = box.stems.filter((stem) => children.has(stem.id));
    box.next = parents.map((stem) => boxAfter(stem, children, across));
    boxes.push(...box.next);
  }
  const spanOf = (list) => list.reduce((sum, box) => sum + box.span + GAP_DOWN, -GAP_DOWN);
  for (const box of [...boxes].reverse()) box.span = Math.max(box.height, spanOf(box.next));

  const stack = (list, x, middle) => {
    let top = middle - spanOf(list) / 2;
    for (const box of list) {
      box.x = x + (box.skipped ? NAME_WIDTH + GAP_ACROSS : 0);
      box.y = top + (box.span - box.height) / 2;
      top += box.span + GAP_DOWN;
    }
  };
  const height = Math.max(spanOf(firsts), 0) + 2 * MARGIN;
  const places = new Map();
  let width = 0;
  stack(firsts, MARGIN, height / 2);
  for (const box of boxes) {
    placeMembers(box, places);
    stack(box.next, box.x + box.width + GAP_ACROSS, box.y + box.height / 2);
    width = Math.max(width, box.x + box.width + MARGIN);
  }
  return { boxes, places, width, height };
}

// With the width of grid that suits the window's shape: that which `scaleOf` the layout rates highest.
export function layOut(nodes, scaleOf) {
  const families = familiesOf(nodes);
  const layouts = GRID_WIDTHS.map((across) => arrange(families, across));
  return layouts.reduce((best, next) => (scaleOf(next) > 1.03 * scaleOf(best) ? next : best));
}
