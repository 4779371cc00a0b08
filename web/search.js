// Finds clusters by the words that are said of them.

const wordsOf = (text) => text.toLowerCase().split(/\s+/).filter(Boolean);

// A label is found by its value too.
const termsOf = (text) => wordsOf(text).flatMap((word) => [word, ...word.split("=").slice(1)]);

// Each word of the query must be said of a node, or begin something that is. But a whole label or
// a host's name must be said as it is, so `h1` does not find `h10`.
// A pruned node is found only by its state or its id.
export function search(nodes, query, describe, hostNames) {
  const words = wordsOf(query);
  if (!words.length) return nodes;
  const isAskedFor = (node) =>
    node.state !== "pruned" || words.some((word) => word === "pruned" || (word.length > 3 && node.id.startsWith(word)));
  const isWhole = (word) => /=./.test(word) || hostNames.some((name) => name.toLowerCase() === word);
  const tests = words.map((word) => (isWhole(word) ? (term) => term === word : (term) => term.startsWith(word)));
  return nodes.filter(isAskedFor).filter((node) => {
    const terms = termsOf(describe(node));
    return tests.every((test) => terms.some(test));
  });
}
