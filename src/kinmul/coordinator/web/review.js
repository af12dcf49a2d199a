// What stands out in a result, from its checked tiles. The rules follow analyses/review.py, which explains them.

import { count } from "./dom.js";
import { allIds, idsOf } from "./ids.js";
import { relatedness } from "./kinship.js";

const [LISTED, NAMED, MANY, TIMES_USUAL, SCATTERS, CALLS_TO_PROJECT] = [10_000, 10, 20, 10, 4, 1000];
const DEGREES = ["duplicate", "parent-child", "siblings", "second", "third", "unrelated", "unknown"];

const someOf = (names) => names.slice(0, NAMED).join(", ") + (names.length > NAMED ? ", …" : "");
const howMany = (list) => count(list.length) + (list.length === LISTED ? " or more" : "");

function median(numbers) {
  const sorted = Float64Array.from(numbers).sort();
  return (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
}

function tally(values) {
  const counts = new Map();
  for (const value of values) counts.set(value, (counts.get(value) ?? 0) + 1);
  return counts;
}

const mostFirst = (rows) => [...tally(rows)].sort((a, b) => b[1] - a[1] || a[0] - b[0]);

// The pairs that have the same ID. The FID is part of it only where an IID repeats within a cohort.
async function namesakes(manifest) {
  const sides = [await allIds(manifest, "row"), await allIds(manifest, "column")];
  if (!sides.every(([iids]) => iids)) return [];
  const times = sides.map(([iids]) => tally(iids));
  const [first, second] = sides.map(([iids, fids]) =>
    iids.map((iid, at) => `${fids && times.some((own) => own.get(iid) > 1) ? fids[at] : 0}\t${iid}`),
  );
  const rows = new Map(first.map((key, row) => [key, row]).reverse());
  const pairs = second.map((key, column) => ({ row: rows.get(key), column }));
  return pairs.filter(({ row, column }) => row !== undefined && !(manifest.within && row === column));
}

// The `review` of a .kin0.json file.
export async function reviewOf(manifest, pairs, poorlyCalled) {
  const [last, [newRow, newColumn]] = [manifest.within ? 1 : 2, manifest.provenance.plan.reducer.new_from ?? [0, 0]];
  const poor = new Set(poorlyCalled.map(({ cohort, row }) => `${cohort} ${row}`));
  const sameIds = await namesakes(manifest);
  const judged = sameIds.filter(
    ({ row, column }) =>
      (manifest.minimum ?? 0) <= 0.354 && (row >= newRow || column >= newColumn) && !poor.has(`1 ${row}`) && !poor.has(`${last} ${column}`),
  );
  const sample = (cohort, row) => ({ cohort, row, ...idsOf(manifest, cohort === 1 ? "row" : "column", row) });
  const both = ({ row, column }) => [sample(1, row), sample(last, column)];
  const listed = (some) => some.toSorted((a, b) => a.row - b.row || a.column - b.column).slice(0, LISTED).map(both);
  const place = ({ row, column }) => `${row} ${column}`;

  const found = pairs.map((pair) => ({ row: pair.row, column: pair.column, ...relatedness(pair), king: relatedness({ ...pair, adjusted: null }).kinship }));
  const related = found.filter(({ kinship, degree }) => kinship >= 0.0442 && degree !== "unknown");
  const ends = ["row", "column"].map((side) => related.map((pair) => pair[side]));
  const many = (manifest.within ? [ends.flat()] : ends).map(mostFirst).flatMap((relatives, side) => {
    const least = Math.max(MANY, TIMES_USUAL * median(relatives.map(([, number]) => number)));
    return relatives.filter(([, number]) => number >= least).map(([row, number]) => [sample(1 + side, row), number]);
  });
  const [alike, sameId] = [found.filter(({ kinship }) => !(kinship < 0.354)), sameIds].map((some) => new Set(some.map(place)));
  const haveIds = (await allIds(manifest, "row"))[0] && (await allIds(manifest, "column"))[0];
  const idsDiffer = ([one, other]) => !haveIds || one.fid !== other.fid || one.iid !== other.iid;
  const degrees = tally(found.map(({ degree }) => degree));
  return {
    degrees: Object.fromEntries(DEGREES.filter((name) => degrees.has(name)).map((name) => [name, degrees.get(name)])),
    many_relatives: many.sort((a, b) => b[1] - a[1]).slice(0, LISTED),
    one_person_two_ids: listed(found.filter((pair) => pair.degree === "duplicate" && !sameId.has(place(pair)) && idsDiffer(both(pair)))),
    one_id_two_people: listed(judged.filter((pair) => !alike.has(place(pair)))),
    shared_ids: judged.length,
    doubted_by_king: listed(related.filter(({ kinship, king }) => Number.isFinite(king) && king < Math.min(0.6 * kinship, kinship - 0.0442))),
  };
}

export function describeReview({ many_relatives: many, one_person_two_ids: same, one_id_two_people: swapped, shared_ids, doubted_by_king: doubted }) {
  const names = (pair) => pair.map(({ fid, iid }) => (pair[0].iid === pair[1].iid && fid ? `${fid} ${iid}` : iid));
  return [
    many.length &&
      `Samples with implausibly many relatives (${howMany(many)}): ${someOf(many.map(([{ iid }, number]) => `${iid} (${count(number)})`))}. ` +
        "Contamination does that, and so does mixed ancestry; see `kinmul qc` and --remove.",
    same.length && `Two IDs that are one person, or identical twins (${howMany(same)}): ${someOf(same.map((pair) => names(pair).join(" = ")))}.`,
    swapped.length &&
      `IDs that are two people (${howMany(swapped)} of the ${count(shared_ids)} that occur twice): ${someOf(swapped.map(([{ iid }]) => iid))}. ` +
        "Their samples may have been swapped.",
    doubted.length &&
      `Pairs that KING finds far less related (${howMany(doubted)}): ${someOf(doubted.map((pair) => names(pair).join(" and ")))}. ` +
        "They may be inbred, differ in ancestry, or share one that the components lack; see --pcs.",
  ].filter(Boolean);
}

// Of a sparse relationship matrix with these entries, in order, over so many markers.
export async function describeChance(manifest, entries, markers) {
  const diagonal = entries.filter(({ row, column }) => row === column);
  const usual = median(diagonal.map((entry) => entry.markers));
  const lacksCalls = (entry) => entry.markers * manifest.minimum ** 2 < SCATTERS ** 2 && entry.markers < usual / 2;
  const poor = diagonal.filter((entry) => lacksCalls(entry) || Number.isNaN(entry.value));
  const chance = entries.filter((entry) => entry.row !== entry.column && 2 * entry.markers <= markers && entry.markers * entry.value ** 2 < SCATTERS ** 2);
  const [ends, poorRows] = [chance.flatMap(({ row, column }) => [row, column]), new Set(poor.map(({ row }) => row))];
  if (poor.length || chance.length) await allIds(manifest, "row");
  const iid = (row) => idsOf(manifest, "row", row).iid;
  const named = poor.slice(0, NAMED).map((entry) => `${iid(entry.row)} (${count(entry.markers)} calls)`);
  return [
    poor.length &&
      `These samples have too few calls at markers that vary: ${named.join(", ")}${poor.length > NAMED ? `, and ${count(poor.length - NAMED)} more` : ""}. ` +
        "Their entries are nan or largely chance, which spoils an association test. Leave them out with --mind or --remove.",
    chance.length > ends.filter((row) => poorRows.has(row)).length &&
      `Entries that may be chance, since their two samples share too few markers (${count(chance.length)}). ` +
        `Most belong to ${someOf(mostFirst(ends).map(([row, number]) => `${iid(row)} (${count(number)})`))}. ` +
        "Keep the markers that nearly all samples have, with --geno.",
  ].filter(Boolean);
}

// Of components, with each sample's call rate.
export function describeFewCalls(manifest, rates) {
  const calls = rates.map((rate) => Math.round(rate * manifest.markers));
  const rows = [...calls.keys()].filter((row) => 2 * calls[row] <= manifest.markers && calls[row] < CALLS_TO_PROJECT);
  const named = someOf(rows.slice(0, NAMED + 1).map((row) => `${idsOf(manifest, "row", row).iid} (${count(calls[row])} calls)`));
  return (
    named &&
    `Samples whose components are nan or largely chance, for lack of calls (${count(rows.length)}): ${named}. ` +
      "Leave them out with --mind or --remove."
  );
}
