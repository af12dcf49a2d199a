// A row for each worker: its products above, its decoding and checking below.

import { count, html, legend, note, svg, ticks } from "./dom.js";

const WIDTH = 960;
const LEFT = 84;
const RIGHT = 20;
const AXIS = 18;
const PRODUCT_SHARE = 0.66; // of a row's height
const MOST_TRACKS = 4; // more would be too thin to see, so further spans lie on top of these

// Spans that overlap in time, as a worker's cores do, each get the first track that is free.
function tracks(spans) {
  const ends = [];
  const placed = spans
    .toSorted((a, b) => a.start_s - b.start_s)
    .map((span) => {
      const free = ends.findIndex((end) => end <= span.start_s);
      const track = free < 0 ? ends.length : free;
      ends[track] = span.end_s;
      return { span, track };
    });
  return { placed, many: Math.min(ends.length, MOST_TRACKS) };
}

function band(spans, top, height, x) {
  const { placed, many } = tracks(spans);
  return placed.map(({ span, track }) =>
    svg(
      "rect",
      {
        class: span.outcome === "done" ? span.kind : span.outcome,
        x: x(span.start_s),
        y: top + ((track % many) * height) / many,
        width: Math.max(0.7, x(span.end_s) - x(span.start_s) - 0.7),
        height: (0.92 * height) / many,
      },
      svg("title", {}, `${span.worker}: ${span.kind}, stripe ${span.stripe}, ${span.outcome}`),
    ),
  );
}

function axis(first, last, height, x) {
  return ticks(first, last, 9).flatMap((seconds) => [
    svg("line", { x1: x(seconds), x2: x(seconds), y1: 0, y2: height }),
    svg("text", { x: x(seconds), y: height + 14, "text-anchor": "middle" }, `${seconds} s`),
  ]);
}

// Any worker is passed now and then. A straggler is one that spent most of its time on what nobody waited for.
function straggled(products) {
  const time = (spans) => spans.reduce((sum, span) => sum + span.end_s - span.start_s, 0);
  return time(products.filter((span) => span.outcome !== "done")) > time(products) / 2;
}

export function timeline(job, spans) {
  const first = Math.min(...spans.map((span) => span.start_s));
  const last = Math.max(first + 0.001, ...spans.map((span) => span.end_s));
  const x = (seconds) => LEFT + ((WIDTH - LEFT - RIGHT) * (seconds - first)) / (last - first);
  const byWorker = Map.groupBy(spans, (span) => span.worker);
  const names = [...new Set([...job.workers, ...byWorker.keys()])].sort();
  const pitch = Math.max(3, Math.min(26, 330 / names.length));

  const rows = names.flatMap((name, nth) => {
    const { true: products = [], false: tileTasks = [] } = Object.groupBy(
      byWorker.get(name) ?? [],
      (span) => span.kind === "multiply",
    );
    const [top, height, late] = [nth * pitch, 0.86 * pitch, straggled(products)];
    const label = { x: LEFT - 8, y: top + height / 2 + 3.5, "text-anchor": "end", class: late ? "passed" : null };
    return [
      (late || pitch >= 11) && svg("text", label, name.length > 12 ? `…${name.slice(-11)}` : name),
      ...band(products, top, PRODUCT_SHARE * height, x),
      ...band(tileTasks, top + PRODUCT_SHARE * height, (1 - PRODUCT_SHARE) * height, x),
    ];
  });

  const height = names.length * pitch;
  const passed = spans.filter((span) => span.kind === "multiply" && span.outcome === "passed").length;
  return [
    html("h2", {}, "Timeline"),
    svg("svg", { viewBox: `0 0 ${WIDTH} ${height + AXIS}`, role: "img" }, axis(first, last, height, x), rows),
    legend([
      ["multiply", "multiply"],
      spans.some((span) => span.kind === "lead") ? ["lead", "between steps"] : ["decode", "decode"],
      ["check", "check"],
      ["passed", `passed by: others answered first (${count(passed)} ${passed === 1 ? "product" : "products"})`],
      ["lost", "lost or failed"],
    ]),
    first > 0.2 * last && note("Only the latest tasks are drawn. job.timeline() in Python has them all."),
  ];
}
