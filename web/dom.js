// Making elements. Strings only ever become text, so nothing that a guest or a user wrote is markup.

export const byId = (id) => document.getElementById(id);

// A browser shows no control character. It would join what is on either side of one, or reverse it.
const legible = (text) => text.replace(/\r+\n?/g, "\n")
  .replace(/[\0-\x08\x0b-\x1f]/g, (control) => String.fromCharCode(0x2400 + control.charCodeAt(0)))
  .replace(/[\x7f-\x9f\p{Bidi_Control}]/gu,
    (control) => `<U+${control.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0")}>`);

const legibly = (children) => children.flat().map((each) => (typeof each === "string" ? legible(each) : each));

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") {
      for (const [property, setting] of Object.entries(value)) {
        element.style.setProperty(property, setting);
      }
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...legibly(children));
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const faint = (...children) => html("span", { class: "faint" }, ...children);
export const dot = (tint, kind = "") => html("i", { class: `dot ${kind}`, style: { "--tint": tint } });

export function bar(first, second, whole) {
  const part = (name, size) =>
    html("span", { class: name, style: { width: `${(100 * size) / (whole || 1)}%` } });
  return html("div", { class: "bar" }, part("first", first), part("second", second));
}

// Leaves it alone if it would look the same, so that selected text and scrolling survive.
export function show(element, ...children) {
  const next = element.cloneNode(false);
  next.append(...legibly(children));
  if (!next.isEqualNode(element)) element.replaceChildren(...next.childNodes);
}
