// Reads a kinship job's tiles, so that no pair is shown or saved on one coordinator's word.
// The rules follow analyses/kinship.py, which explains them.

import { fetchIds } from "./ids.js";
import { integers, records } from "./tiles.js";

export const hasOnlyNewPairs = (manifest) => manifest.provenance.plan.reducer.new_from?.some(Boolean);

export const CALLS = integers("side", "sample", "called", "het");

export function pairFields({ transposed, reducer }) {
  const counts = integers(...(transposed ? ["column", "row"] : ["row", "column"]), "nsnp", "hethet", "ibs0", "het1", "het2");
  return reducer === "pc-relate" ? { ...counts, adjusted: Float64Array } : counts;
}

// The pairs. The IDs of their samples are fetched too.
export async function pairsOf(manifest, options) {
  const [pairs] = await records(manifest, [pairFields(manifest)], options);
  for (const side of ["row", "column"]) await fetchIds(manifest, side, pairs.map((pair) => pair[side]));
  return pairs;
}

function degree(kinship, ibs0, fewerHet) {
  if (!(kinship >= 0.0442)) return fewerHet >= 256 && !Number.isNaN(kinship) ? "unrelated" : "unknown";
  if (fewerHet * (kinship * kinship) < 4) return "unknown";
  if (kinship >= 0.354) return "duplicate";
  if (kinship < 0.177) return kinship >= 0.0884 ? "second" : "third";
  if (fewerHet < 100) return "unknown";
  return ibs0 < 0.01 * fewerHet ? "parent-child" : "siblings";
}

const contradicts = (king, adjusted) =>
  king < adjusted / Math.SQRT2 || king > adjusted * Math.SQRT2 || (adjusted >= 0.354 && king < 0.354);

export function relatedness({ hethet, ibs0, het1, het2, adjusted }) {
  const fewerHet = Math.min(het1, het2);
  const distance = 4 * ibs0 + het1 + het2 - 2 * hethet;
  const kinship = adjusted ?? (2 * fewerHet - distance) / (4 * fewerHet);
  const moreHet = Math.max(het1, het2);
  const isDoubted = adjusted >= 0.0442 && contradicts((2 * moreHet - distance) / (4 * moreHet), adjusted);
  return { kinship, degree: isDoubted ? "unknown" : degree(kinship, ibs0, fewerHet) };
}
