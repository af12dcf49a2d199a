// Elements and figures. Text always goes in as text, never as markup, because users choose some of it.

const handlers = new WeakMap(); // of each element, by their names, such as "onclick"

function setHandlers(node, given = {}) {
  for (const name of Object.keys({ ...handlers.get(node), ...given })) node[name] = given[name] ?? null;
  handlers.set(node, given);
}

function fill(node, attributes, children) {
  const given = {};
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") given[name] = value;
    else if (value != null) node.setAttribute(name, value);
  }
  setHandlers(node, given);
  node.append(...children.flat(2).filter((child) => child || child === 0));
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const note = (...text) => html("p", { class: "note" }, ...text);
export const legend = (entries) =>
  html("div", { class: "legend" }, entries.map(([word, text]) => html("span", { class: word }, text)));

export const byId = (id) => document.getElementById(id);
export const failure = (error) => html("p", { class: "error", role: "alert" }, error.message);

// `about` is the ID of what it acts on.
export const button = (text, about, onclick) => html("button", { type: "button", "data-about": about, onclick }, text);

export function table(headings, rows) {
  const kind = (column) => ({ class: headings[column].startsWith("#") ? "number" : null }); // "#Size" is set right
  const head = html("tr", {}, headings.map((text, column) => html("th", kind(column), text.replace("#", ""))));
  const line = (row) => html("tr", {}, row.map((cell, column) => html("td", kind(column), cell)));
  return html("table", {}, html("thead", {}, head), html("tbody", {}, rows.map(line)));
}

// A button or a link is the same one only while it has the same purpose. Otherwise it is replaced, so that a press
// which was aimed at the old one, by mouse or keyboard, does nothing.
const purposeOf = (node) =>
  [node.nodeName, node.getAttribute("href"), node.getAttribute("data-about"), node.nodeName === "BUTTON" && node.textContent].join();

// Makes `old` like `fresh` in place, so that selected text, tooltips, focus and a click survive a refresh. An element
// that is kept always takes over the fresh handlers: its own would act on what was true when it was first drawn.
function update(old, fresh) {
  if (!(old instanceof Element && fresh instanceof Element)) return old.isEqualNode(fresh) || old.replaceWith(fresh);
  if (purposeOf(old) !== purposeOf(fresh)) return old.replaceWith(fresh);
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  setHandlers(old, handlers.get(fresh));
  if (old.childNodes.length !== fresh.childNodes.length) return old.replaceChildren(...fresh.childNodes);
  [...fresh.childNodes].forEach((child, nth) => update(old.childNodes[nth], child));
}

export const show = (id, ...children) => update(byId(id), fill(byId(id).cloneNode(), {}, children));

// If `draw` replaces the button or link that has the focus, the one with the same purpose gets it.
export function keepingFocus(draw) {
  const focused = document.activeElement;
  draw();
  if (focused.isConnected) return;
  [...document.querySelectorAll(focused.nodeName)].find((each) => purposeOf(each) === purposeOf(focused))?.focus({ preventScroll: true });
}

export const when = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });

// Round numbers for an axis, at most `most` steps apart in all.
export function ticks(low, high, most) {
  const unit = 10 ** Math.floor(Math.log10((high - low) / most));
  const step = unit * [1, 2, 5, 10].find((multiple) => (high - low) / (unit * multiple) <= most);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, nth) => +((first + nth) * step).toPrecision(6));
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
