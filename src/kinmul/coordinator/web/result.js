// A finished job's result: its picture, its files, and the paragraph for a methods section.

import { components } from "./components.js";
import { button, byId, failure, html, note } from "./dom.js";
import { filesOf, markersOf, relationships } from "./files.js";
import { heatMap } from "./heatmap.js";
import { relatedPairs } from "./pairs.js";
import { readInto } from "./reading.js";
import { describeChance } from "./review.js";
import { checkedManifest } from "./tiles.js";

const HEADINGS = {
  table: "Table",
  above: "Large entries",
  kinship: "Related pairs",
  grm: "Relationship matrix",
  pca: "Principal components",
  projection: "Projection",
  ancestry: "Ancestry",
  regression: "Regression on components",
  "pc-relate": "Related pairs, by PC-Relate",
  "pc-relate-grm": "Relationship matrix, by PC-Relate",
};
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

function downloads(job, manifest) {
  const [stem, status] = [stemOf(job), html("div", { role: "status" })];
  const save = async (name, make, { target }) => {
    const progress = (share) => status.replaceChildren(note(`Reading ${name}: ${Math.round(100 * share)}%`));
    target.disabled = true;
    try {
      const href = URL.createObjectURL(await held(await make({ progress })));
      html("a", { href, download: name }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
      status.replaceChildren();
    } catch (error) {
      status.replaceChildren(failure(error));
    }
    target.disabled = false;
  };
  const buttons = Object.entries(filesOf(manifest)).map(([ending, make]) =>
    button(`↓ ${stem}${ending}`, job.id, (event) => save(stem + ending, make, event)),
  );
  const command = html("code", {}, `kinmul fetch ${job.id} --out ./${stem}${FETCHED[job.reducer] ?? ""}`);
  return html("div", { id: "downloads" }, html("div", { class: "row" }, buttons), status, note("In a terminal: ", command));
}

function sparse(manifest, signal, place) {
  place.append(html("p", {}, `It was made sparse, with the cutoff ${manifest.minimum}.`));
  if (manifest.reducer === "above") return;
  readInto(place.appendChild(html("div")), signal, async () => {
    const sentences = await describeChance(manifest, await relationships(manifest, { signal }), markersOf(manifest));
    return [html("p", { id: "review" }, sentences.join(" "))];
  });
}

function pictureOf(job, manifest, signal) {
  const place = html("div");
  if (FETCHED[job.reducer] === ".kin0") readInto(place, signal, () => relatedPairs(job, manifest, signal));
  else if (job.reducer === "regression") place.append(note("It is a step of PC-Relate."));
  else if (!manifest.provenance.plan.products.length) readInto(place, signal, () => components(manifest, signal));
  else if (manifest.minimum === null) heatMap(job, manifest, signal, place);
  else sparse(manifest, signal, place);
  return place;
}

async function partsOf(job, signal) {
  try {
    const manifest = await checkedManifest(job.id);
    const methods = html("p", { class: "note", id: "methods" }, manifest.provenance.methods);
    const folded = html("details", {}, html("summary", {}, "For a methods section"), methods);
    return [pictureOf(job, manifest, signal), downloads(job, manifest), folded];
  } catch (error) {
    if (error.reason !== "not-found") throw error;
    return [note(`Only ${job.user}, and those they share it with, can read it.`)];
  }
}

function draw(section, job, signal) {
  const place = html("div");
  section.replaceChildren(html("h2", {}, HEADINGS[job.reducer]), place);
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
