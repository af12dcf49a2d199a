// A finished job's result: its description and warnings, its picture, its files, and the paragraph for a methods section.

import { call } from "./api.js";
import { components } from "./components.js";
import { button, byId, count, failure, html, note } from "./dom.js";
import { filesOf, relationships } from "./files.js";
import { heatMap } from "./heatmap.js";
import { MOST_LISTED_BYTES, relatedPairs } from "./pairs.js";
import { largeEntries } from "./printed.js";
import { readInto } from "./reading.js";
import { checkedManifest } from "./tiles.js";

const FETCHED = { table: ".zarr", above: ".tsv", kinship: ".kin0", "pc-relate": ".kin0" }; // what `kinmul fetch` is to write

let shown; // the job and state that the section is about
let reading = new AbortController();

function stemOf(job) {
  const plain = (name) => name.replace(/\.(bed|pgen|vcf|bcf|npy|zarr|vcz)\b.*/, "").replace(/[^\p{L}\p{N}_-]+/gu, "_");
  return (job.a === job.b ? [job.a_name ?? job.a] : [job.a_name ?? job.a, job.b_name ?? job.b]).map(plain).join("-");
}

// A browser that has no room for a file says so only when the file is read.
async function held(parts) {
  const file = new Blob(parts, { type: "application/octet-stream" });
  try {
    await file.slice(-1).arrayBuffer();
  } catch {
    throw new Error("The browser has no room for this file. Reload the page, or use the command below.");
  }
  return file;
}

const warning = (text) => html("p", { class: "warning" }, text);

function downloads(job, manifest) {
  const [stem, status] = [stemOf(job), html("div", { role: "status" })];
  const save = async (name, make, { target }) => {
    if (target.ariaDisabled) return;
    target.ariaDisabled = "true"; // `disabled` would take the focus away
    const progress = (share) => status.replaceChildren(note(`Reading ${name}: ${Math.round(100 * share)}%`));
    const warnings = [];
    try {
      const href = URL.createObjectURL(await held(await make({ progress, warn: (text) => warnings.push(warning(text)) })));
      html("a", { href, download: name }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
      status.replaceChildren(...warnings);
    } catch (error) {
      status.replaceChildren(failure(error));
    }
    target.ariaDisabled = null;
  };
  const buttons = Object.entries(filesOf(manifest)).map(([ending, make]) =>
    button(`↓ ${stem}${ending}`, job.id, (event) => save(stem + ending, make, event)),
  );
  const between = manifest.provenance.plan.reducer.between && (manifest.minimum === null ? ".zarr" : ".tsv");
  const command = html("code", {}, `kinmul fetch ${job.id} --out ./${stem}${between ?? FETCHED[job.reducer] ?? ""}`);
  const lead = buttons.length ? "In a terminal: " : "This result has several matrices, whose files only the command writes: ";
  return html("div", { id: "downloads" }, html("div", { class: "row" }, buttons), status, note(lead, command));
}

// The coordinator makes these sentences by the code that the command uses, so the page has no rules of its own.
function summaryOf(job, signal) {
  const place = html("div", { id: "summary" });
  const read = async () => {
    const { description, warnings } = await call(`jobs/${job.id}/summary`);
    return [...description.split("\n").map((line) => html("p", { class: "description" }, line)), ...warnings.map(warning)];
  };
  readInto(place, signal, read, (error) => warning(`This result's warnings could not be read: ${error.message}`));
  return place;
}

async function entryCount(job, manifest, signal) {
  if (job.table_bytes > MOST_LISTED_BYTES) return [];
  const { length } = await (manifest.reducer === "above" ? largeEntries : relationships)(manifest, { signal });
  return [html("p", { id: "entries" }, `${count(length)} ${length === 1 ? "entry" : "entries"}.`)];
}

function pictureOf(job, manifest, signal) {
  const place = html("div");
  if (FETCHED[job.reducer] === ".kin0") readInto(place, signal, () => relatedPairs(job, manifest, signal));
  else if (job.reducer === "regression") place.append(note("It is a step of PC-Relate."));
  else if (!manifest.provenance.plan.products.length) readInto(place, signal, () => components(manifest, signal));
  else if (manifest.minimum === null) heatMap(job, manifest, signal, place);
  else readInto(place, signal, () => entryCount(job, manifest, signal));
  return place;
}

async function partsOf(job, signal) {
  try {
    const manifest = await checkedManifest(job.id);
    const methods = html("p", { class: "note", id: "methods" }, manifest.provenance.methods);
    const folded = html("details", {}, html("summary", {}, "For a methods section"), methods);
    return [summaryOf(job, signal), pictureOf(job, manifest, signal), downloads(job, manifest), folded];
  } catch (error) {
    if (error.reason !== "not-found") throw error;
    return [note(`Only ${job.user}, and those they share it with, can read it.`)];
  }
}

function draw(section, job, signal) {
  const place = html("div");
  section.replaceChildren(html("h2", {}, "Result"), place);
  readInto(place, signal, () => partsOf(job, signal));
}

export function showResult(job) {
  const about = [job?.id, job?.state, job?.repairing].join();
  if (about === shown) return;
  shown = about;
  reading.abort();
  reading = new AbortController();
  if (job?.state === "done") draw(byId("table"), job, reading.signal);
  else byId("table").replaceChildren();
}
