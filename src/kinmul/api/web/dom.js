// Elements and figures. Text always goes in as text, never as markup, because users choose some of it.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null) node.setAttribute(name, value);
  }
  node.append(...children.flat().filter((child) => child != null && child !== false));
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const note = (...text) => html("p", { class: "note" }, ...text);
export const legend = (entries) =>
  html("div", { class: "legend" }, entries.map(([word, text]) => html("span", { class: word }, text)));

// Leaves what is unchanged in place, so that selected text, tooltips and focus survive a refresh.
export function show(id, ...children) {
  const place = document.getElementById(id);
  const fresh = fill(place.cloneNode(), {}, children);
  if (!fresh.isEqualNode(place)) place.replaceChildren(...fresh.childNodes);
}

export const count = (number) => number.toLocaleString("en-US");

export function metric(value, unit) {
  const step = Math.max(0, Math.min(5, Math.floor(Math.log10(value) / 3)));
  return `${Number((value / 1000 ** step).toPrecision(3))} ${" kMGTP"[step].trim()}${unit}`;
}

export function duration(seconds) {
  if (seconds < 100) return `${Number(seconds.toPrecision(2))} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
