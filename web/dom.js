// Making elements. Strings only ever become text, so nothing that a guest or a user wrote is markup.

export const byId = (id) => document.getElementById(id);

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
  element.append(...children.flat());
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// A browser shows no control character, and would join what is on either side of one.
export const legible = (text) => text.replace(/\r+\n?/g, "\n")
  .replace(/[\0-\x08\x0b-\x1f]/g, (control) => String.fromCharCode(0x2400 + control.charCodeAt(0)));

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
  next.append(...children.flat());
  if (!next.isEqualNode(element)) element.replaceChildren(...next.childNodes);
}
