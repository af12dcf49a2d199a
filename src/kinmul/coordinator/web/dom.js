// Elements and figures. Text always goes in as text, never as markup, because users choose some of it.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") node[name] = value;
    else if (value != null) node.setAttribute(name, value);
  }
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

// `about` goes into the markup, so that `show` never keeps a button that acts on something else.
export const button = (text, about, onclick) => html("button", { type: "button", "data-about": about, onclick }, text);

export function table(headings, rows) {
  const kind = (column) => ({ class: headings[column].startsWith("#") ? "number" : null }); // "#Size" is set right
  const head = html("tr", {}, headings.map((text, column) => html("th", kind(column), text.replace("#", ""))));
  const line = (row) => html("tr", {}, row.map((cell, column) => html("td", kind(column), cell)));
  return html("table", {}, html("thead", {}, head), html("tbody", {}, rows.map(line)));
}

// Leaves what is unchanged in place, so that selected text, tooltips, focus and a click survive a refresh.
function update(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (!old.cloneNode().isEqualNode(fresh.cloneNode())) return old.replaceWith(fresh);
  if (old.childNodes.length !== fresh.childNodes.length) return old.replaceChildren(...fresh.childNodes);
  [...fresh.childNodes].forEach((child, nth) => update(old.childNodes[nth], child));
}

export const show = (id, ...children) => update(byId(id), fill(byId(id).cloneNode(), {}, children));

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
