"""doctor.py FOLDER: shows that the checker can fail. Each case spoils a real record in one way, and must
break its promise.
"""

import copy
import sys
from pathlib import Path

from check import History, judge, load, np, ok, truth

CASES = []


def breaks(number):
    return lambda function: CASES.append((number, function))


def first(calls, test=lambda call: True):
    return next(call for call in calls if test(call))


def read_of(h, reducer, test=lambda read: True):
    return first(
        h.answered("read"),
        lambda read: h.jobs[read["target"]]["request"].get("reducer", "table") == reducer and test(read),
    )


def refuse(call, reason):
    call.update(outcome="refused", reason=reason, error="doctored")


def again_later(h, call, **changes):
    h.lines.append(copy.deepcopy(call) | {"t0": h.lines[-1]["t1"] + 1, "t1": h.lines[-1]["t1"] + 2} | changes)
    return h.lines[-1]


@breaks(1)
def an_accepted_job_is_not_found(h):
    refuse(first(h.answered("look"), lambda call: h.own(call) and h.entitled(call)), "not-found")


@breaks(2)
def one_entry_of_a_table_is_wrong(h):
    read = read_of(h, "table", lambda read: read["how"] == "whole")
    table = truth.table(*h.recipes(read["target"])).copy()
    table[-1, -1] += 1
    read["got"]["digest"] = truth.digest(table)


@breaks(3)
def a_job_waits_for_a_stalled_worker(h):
    first(h.answered("finish"), lambda call: h.entitled(call)).update(
        due="spares", outcome="timeout", error="doctored"
    )


@breaks(8)
def a_table_is_corrupt_at_the_end(h):
    first(h.answered("read"), lambda call: call["due"] == "audit").update(outcome="corrupt", error="doctored")


@breaks(8)
def a_cohort_is_missing_at_the_end(h):
    stock = first(h.answered("stock"), lambda call: call["user"] == "ann")
    del stock["got"]["cohorts"][
        first(stock["got"]["cohorts"], lambda id: id in h.cohorts and not h.maybe_gone(id, stock))
    ]


@breaks(9)
def a_stranger_reads_a_table(h):
    first(
        h.answered("read"),
        lambda call: call["user"] == "ann" and h.own(call) and not h.about["share", call["target"]],
    )["user"] = "bob"


@breaks(12)
def kinship_is_another_jobs(h):
    read_of(h, "kinship")["got"]["digest"] = read_of(h, "table")["got"]["digest"]


@breaks(13)
def a_relationship_is_off_by_2e_7(h):
    read = read_of(h, "grm", lambda read: h.jobs[read["target"]]["request"].get("minimum") is None)
    matrix = np.load(h.folder / "arrays" / f"{read['got']['array']}.npy")
    matrix[1, 0] += 2e-7
    np.save(h.folder / "arrays" / "doctored.npy", matrix)
    read["got"]["array"] = "doctored"


@breaks(15)
def a_table_has_other_sample_ids(h):
    read_of(h, "table")["got"]["samples"] = "0"


@breaks(17)
def a_table_is_reused_unasked(h):
    first(h.jobs.values(), lambda call: call["request"].get("reuse") is False)["got"]["reused"] = True


@breaks(19)
def an_honest_worker_is_quarantined(h):
    states = h.answered("workers")[0]["got"]
    states[first(states)] = ["quarantined", "doctored"]


@breaks(26)
def a_done_job_runs_again(h):
    again_later(h, first(h.answered("look"), lambda call: call["got"]["state"] == "done"))["got"]["state"] = (
        "running"
    )


@breaks(26)
def a_running_job_is_read(h):
    look = first(
        h.answered("look"),
        lambda call: call["got"]["state"] == "running" and any(map(ok, h.about["read", call["target"]])),
    )
    read = first(h.about["read", look["target"]], ok)
    read["t0"], read["t1"] = look["t0"] - 2e-6, look["t0"] - 1e-6


@breaks(27)
def a_deleted_job_comes_back(h):
    again_later(h, first(h.answered("look"), lambda call: any(map(ok, h.about["delete", call["target"]]))))


@breaks(27)
def a_restore_brings_a_deleted_cohort_back(h):
    def deleted(call):
        return call["due"] == "restored" and h.surely_deleted(call["request"]["a"], call)

    first(h.calls("submit"), deleted).update(outcome="corrupt", error="doctored")


@breaks(33)
def a_job_fails(h):
    h.answered("look")[0]["got"].update(state="failed", error="doctored")


@breaks(38)
def a_key_gives_a_second_job(h):
    again_later(h, h.answered("submit")[0])["got"]["id"] = "j-doctored"


@breaks(39)
def a_refused_job_exists(h):
    refused = first(h.calls("submit"), lambda call: call["outcome"] == "refused" and not h.repeats_key(call))
    first(h.answered("stock"), lambda call: call["user"] == refused["user"])["got"]["jobs"]["j-doctored"] = (
        refused["key"]
    )


@breaks(43)
def a_share_outlasts_its_taking_back(h):
    def used_by_recipient(use):
        return not h.own(use) and any(
            share["to"] == use["user"] for share in h.about["share", use.get("target")]
        )

    use = first(h.answered("count", "look"), used_by_recipient)
    for share in h.about["share", use["target"]]:
        share.update(outcome="ok", on=False)


@breaks(47)
def an_upload_is_not_in_the_audit_log(h):
    audit = h.answered("stock")[0]["got"]["audit"]
    audit.remove(first(audit, lambda entry: entry[1] == "upload" and entry[2] in h.cohorts))


@breaks(50)
def a_gateway_gives_another_tile(h):
    first(h.answered("tile"), lambda call: call["got"]["status"] == 200)["got"]["digest"] = "0"


@breaks(50)
def a_url_outlives_its_gateway(h):
    again = again_later(h, first(h.answered("tile"), lambda call: call["got"]["status"] == 200))
    again["got"]["node_started"] = again["t0"] - 0.5


@breaks(51)
def a_reader_waits_for_the_store(h):
    first(h.answered("read"), h.entitled).update(due="store away", outcome="timeout", error="doctored")


@breaks(54)
def a_confirmed_object_is_missing(h):
    again_later(h, h.lines[0], op="put", target="doctored", outcome="ok", digest="0")
    again_later(h, h.lines[0], op="get", target="doctored", outcome="ok", got={"digest": None})


@breaks(55)
def the_screen_drops_a_pair(h):
    def is_high(read):
        request = h.jobs[read["target"]]["request"]
        return read["got"]["size"] and not request["b"] and (request["minimum"] or 0) > 0.2

    read = read_of(h, "kinship", is_high)
    wanted = truth.pairs(*h.recipes(read["target"]), True, h.jobs[read["target"]]["request"]["minimum"])
    read["got"]["digest"] = truth.digest(*(field[1:] for field in wanted))


def main(folder):
    lines = load(folder)
    reads = [line for line in lines if line["op"] == "read"]
    kept = reads[:100] + [read for read in reads if read["due"] == "audit"][:20]
    spared = set(map(id, reads)) - set(map(id, kept))  # fewer answers to compute again for each case
    lines, missed = [line for line in lines if id(line) not in spared], 0
    before = judge(History(copy.deepcopy(lines), folder), {number for number, _ in CASES})
    for number, spoil in CASES:
        spoil(h := History(copy.deepcopy(lines), folder))
        caught = len(judge(History(h.lines, folder), [number])[number][1]) > len(before[number][1])
        print(
            f"P{number:<3}{spoil.__name__.replace('_', ' ')}: {'caught' if caught else 'MISSED'}", flush=True
        )
        missed += not caught
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
