// The pool: a square for each worker, and those of one machine side by side.

import { count, duration, html, legend, metric, note } from "./dom.js";

const STATES = ["live", "slow", "draining", "down", "quarantined", "incompatible"];
const NAMED = 6;

function square(worker) {
  const facts = [worker.state, metric(worker.rate, " multiply-adds/s"), `${duration(worker.backlog_s)} queued`];
  return html("i", { class: worker.state, title: `${worker.name} on ${worker.machine}\n${facts.join("\n")}` });
}

function ailing(workers) {
  const worst = workers
    .filter((worker) => worker.state !== "live")
    .sort((a, b) => STATES.indexOf(b.state) - STATES.indexOf(a.state));
  const line = ({ name, state, note }) =>
    html("li", {}, `${name} is ${state}`, note && html("span", { class: "note" }, `: ${note}`));
  const more = worst.length > NAMED && html("li", { class: "note" }, `and ${worst.length - NAMED} more`);
  return html("ul", { class: "ailing" }, worst.slice(0, NAMED).map(line), more);
}

export function poolMap(workers) {
  if (!workers.length) return note("No worker has registered.");
  const working = workers.filter((worker) => ["live", "slow"].includes(worker.state));
  const rate = metric(working.reduce((sum, worker) => sum + worker.rate, 0), "");
  const machines = [...Map.groupBy(workers, (worker) => worker.machine).values()];
  const states = Object.groupBy(workers, (worker) => worker.state);
  return [
    html("p", {}, `${count(working.length)} of ${count(workers.length)} workers · ${rate} multiply-adds a second`),
    html(
      "div",
      { class: workers.length > 80 ? "map many" : "map" },
      machines.map((together) => html("div", {}, together.map(square))),
    ),
    legend(STATES.filter((state) => states[state]).map((state) => [state, `${states[state].length} ${state}`])),
    ailing(workers),
  ];
}
