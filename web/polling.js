// Asks `coppice web` for JSON, again and again.

export const SLOW = "The fleet is slow to answer, or is down.";
const LATE_MS = 3000;

export async function get(path) {
  const response = await fetch(path).catch(() => {
    throw new Error("There is no answer. Is `coppice web` still running?");
  });
  if (response.status === 503) throw new Error(`The fleet does not answer: ${await response.text()}`);
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}

// Calls `take` with each answer that differs from the last, and `judge` with each error or null.
// While an answer is late, `judge` is given SLOW, unless the last question failed, which says more.
// It never has two questions out, asks nothing while nobody looks, and stops when `wanted` is false.
export async function follow(path, restMs, take, judge, wanted = () => true, isDue = () => true) {
  for (let last, failed; wanted(); await new Promise((wake) => setTimeout(wake, restMs))) {
    if (document.hidden || !isDue()) continue;
    const late = setTimeout(() => wanted() && !failed && judge(SLOW), LATE_MS);
    const answer = await get(path).catch((error) => error);
    clearTimeout(late);
    if (!wanted()) return;
    failed = answer instanceof Error;
    judge(failed ? answer.message : null);
    if (!failed && answer !== last) take(JSON.parse((last = answer)));
  }
}
