"""The checks can fail. Each safeguard is taken out of a copy of the source, and a named test must go red."""

import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests import quick

ROOT = Path(__file__).parent.parent
SIMULATOR = "scheduling/test_simulated.py::test_every_promise_holds_through_two_thousand_schedules"


@dataclass(frozen=True)
class Sabotage:
    file: str
    text: str
    instead: str
    test: str
    reason: str  # a pattern for the error, so that a test which fails to start does not count


SAFEGUARDS = {
    "epoch filter on replies": Sabotage(
        "protocol/replies.py",
        "if got == wanted:",
        "if msgspec.structs.replace(got, epoch=wanted.epoch) == wanted:",
        SIMULATOR,
        "promise 4: a reply spoiled by stale-epoch was used",
    ),
    "duplicate-point filter": Sabotage(
        "protocol/replies.py",
        "if len(answer) > 1:",
        "if False:",
        SIMULATOR,
        "promise 4: a reply spoiled by duplicate was used",
    ),
    "chunks that a later version shares": Sabotage(
        "ledger/migrations/510_lineages.from18.sql",
        "ORDER BY samples DESC LIMIT 1",
        "ORDER BY samples DESC LIMIT 0",
        "ledger/test_versions.py::test_deleted_versions_stay_and_count_until_their_last_heir_goes",
        "assert 240 ==",
    ),
    "Freivalds' test": Sabotage(
        "check/freivalds.py",
        "return observed(entries, left.weights, right.weights) == (expectation or expected)(left, right)",
        "return True",
        "worker/test_drills.py::test_the_culprit_is_quarantined_and_the_table_is_exact[miscompute]",
        r"array\(.* == array\(",
    ),
    "the margins of PC-Relate's screen": Sabotage(
        "analyses/pc_relate_screen.py",
        "halves[:, 0] -= margins + rounding",
        "halves[:, 0] -= margins - rounding",
        "pc_relate/test_arithmetic.py -k exactly_at",
        "assert np.False_",
    ),
    "the check of a step": Sabotage(
        "check/thin.py",
        'return bool((found == (expected.sum(axis=0) if over == "markers" else expected)).all())',
        "return True",
        "steps/test_thin.py -k nothing_else",
        "assert not True",
    ),
    "leaders on two machines agree": Sabotage(
        "scheduling/steps.py",
        "if self._topology().spans_two(each.worker for each in agreed):",
        "if len(agreed) > 1:",
        "steps/test_asking.py -k one_witness",
        "assert ",
    ),
    "keepers on two machines agree": Sabotage(
        "worker/steps/matrix/asking.py",
        "return self._workers.crew.machines.get(name, name)",
        "return name",
        "steps/test_kept_matrix.py -k one_witness",
        "assert ",
    ),
    "no stripe is opened while a lost reply waits": Sabotage(
        "scheduling/policies/products.py",
        "stripe.replies or may_open(slot.group)",
        "True",
        "scheduling/test_churn.py::test_so_does_a_textbook_job_with_short_lived_workers[12000-1]",
        "assert inf",
    ),
    "the check's own codings": Sabotage(
        "worker/tasks/sketching.py",
        "pairs = codings.required(reducer.kind, has_missing=has_missing, centred=not rounding)",
        "pairs = [(product.left, product.right) for product in plan.products]",
        "check/test_mutants.py::test_a_bug_spoils_tiles_and_none_of_them_passes[dosage counts carriers]",
        "a wrong tile passed",
    ),
    "two machines derive a cohort": Sabotage(
        "pool/agreement.py",
        "if verdicts.add(member, finding):",
        "if verdicts.add(member, finding) or len(verdicts.sides[finding]) > 1:",
        "coordinator/test_agreeing.py::test_one_machines_word_is_never_enough_while_the_pool_has_another",
        "DID NOT RAISE",
    ),
    "a spoiled tile is made elsewhere": Sabotage(
        "scheduling/policies/judging.py",
        "self._state.strike(source)",
        "pass",
        "coordinator/test_vouchers.py::test_a_checker_that_spoils_vouchers_does_not_stop_a_job_on_two_machines",
        "entries of",
    ),
    "pieces of a VCF join up": Sabotage(
        "data/formats/vcf/reader.py",
        "len(head) < piece.size and",
        "False and",
        "genotypes/test_vcf_pieces.py::test_a_piece_that_does_not_begin_where_the_last_has_ended_is_read_again",
        "Refused",
    ),
    "a VCF's last piece ends with a record": Sabotage(
        "data/formats/vcf/reader.py",
        "if rest:",
        "if False:",
        "genotypes/test_vcf_pieces.py::test_a_last_record_that_is_cut_short_is_not_dropped",
        "DID NOT RAISE",
    ),
    "two machines reduce": Sabotage(
        "worker/tasks/finishing.py",
        "storage.expand(stored) == reduced.tobytes()",
        "True",
        "reducers/test_agreeing.py -k misreduce",
        r"assert \('done', 'done'\) == \('wrong', 'wrong'\)",
    ),
    "commit before accept": Sabotage(
        "ledger/records/jobs.py",
        "self._records(_ACCEPT, values)",
        "self._records('BEGIN;' + _ACCEPT, values)",
        "coordinator/test_accepting.py",
        "you have no job",
    ),
    "fencing": Sabotage(
        "ledger/records/ownership.py",
        '"id = %(id)s AND epoch = %(epoch)s AND active"',
        '"id = %(id)s AND active"',
        "ledger/test_ownership.py::test_a_takeover_resumes_from_what_was_committed_and_fences_the_old_owner",
        r"assert JobRecord\(.* == JobRecord\(",
    ),
    "reader's hash check": Sabotage(
        "client/transport/transfer.py",
        "return chunks.digest(data) == digest",
        "return True",
        "gateway/test_reading.py::test_a_reader_takes_no_bytes_on_a_gateways_word[None]",
        "DID NOT RAISE .*Corrupt",
    ),
}

# One for each of the simulator's other checks.
WRONG_TILE = r"promise 2: ('\w+ \d+' went into the table|no other machine)"
UNCHECKED = rf"({WRONG_TILE}|promise 6: (w\d+ is sound|tile \d+ is only on))"
SCHEDULING = {
    "epoch filter on reports": (
        "job.py",
        "(outcome.job, outcome.epoch) != (self.id, self.epoch)",
        "outcome.job != self.id",
        "promise 4: another epoch",
    ),
    "the verdict": (
        "policies/judging.py",
        'if outcome.status == "done":\n            if checkers',
        'if outcome.status in ("done", "wrong"):\n            if checkers',
        "promise 2: '' went into the table",
    ),
    "a tile's maker does not check": ("policies/tiles.py", "[maker.slot, *(", "[*(", UNCHECKED),
    "a machine that replied does not check": (
        "policies/tiles.py",
        "for run in maker.needs)",
        "for run in ())",
        UNCHECKED,
    ),
    "workers of one machine count once": (
        "../planning/topology.py",
        "return len(self.machines) == 1",
        "return True",
        UNCHECKED,
    ),
    "two suspects must agree on a check": (
        "policies/judging.py",
        "candidate.verdicts.add(checker, (outcome.digest, outcome.entries_hash))",
        "[checker.name]",
        UNCHECKED,
    ),
    "two suspects must agree on an audit": (
        "policies/judging.py",
        " and candidate.verdicts.add(auditor, culprits)",
        "",
        r"promise 6: w\d+ is sound",
    ),
    "who failed a tile does not settle it alone": (
        "policies/judging.py",
        "verdicts_on(candidate.maker, checker)",
        "verdicts_on(candidate.maker)",
        r"promise 6: w\d+ is sound",
    ),
    "suspects check when nobody else can": (
        "policies/tiles.py",
        "return verdicts.domain(worker) not in heard",
        "return False",
        "promise 3: the job never ended",
    ),
    "outages do not fail a job": (
        "policies/troubles.py",
        'if outcome.status == "error":',
        "if True:",
        "promise 1: the job failed",
    ),
    "done only when whole": (
        "job.py",
        "return not self.state.stripes",
        "return len(self.state.stripes) < 2",
        "promise 1: the job is done with tiles missing",
    ),
    "lost replies are made again": (
        "policies/judging.py",
        'self._state.drop(source, "lost")',
        "pass",
        "promise 3: the job never ended",
    ),
    "decoding waits for pq replies": (
        "policies/tiles.py",
        "return found if len(found) >= self._plan.needed else []",
        "return found",
        "promise 4: a decode was ordered from",
    ),
    "waiting is explained": ("job.py", "if self.finished:", "if True:", "promise 5"),
    "a takeover resumes": (
        "batching.py",
        "if not len(settled):",
        "if True:",
        "promise 6: a committed tile was made again",
    ),
    "silence is no offence": (
        "policies/judging.py",
        'if fault.kind == "spoiled":',
        "if True:",
        r"promise 6: w\d+ is sound",
    ),
}
SAFEGUARDS |= {
    name: Sabotage(f"scheduling/{file}", text, instead, SIMULATOR, reason)
    for name, (file, text, instead, reason) in SCHEDULING.items()
}
SAFEGUARDS["one damaged transfer blames no checker"] = Sabotage(
    "scheduling/policies/judging.py",
    'if candidate.flaw and candidate.failed_by and outcome.status == "done":',
    "if False:",
    "scheduling/test_half_alive.py -k damages_some",
    r"promise 6: w\d+ is sound",
)
SAFEGUARDS |= {
    f"bounded queues of {what}": Sabotage(
        "scheduling/state.py",
        text,
        "return True or 0 <",
        "scheduling/test_hung_tile_tasks.py",
        r"promise 6: w\d+ has \d+ tasks",
    )
    for what, text in {
        "products": "return slot.queued <",
        "tile tasks": "return slot.reviewing <",
    }.items()
}

# These only save time or bytes. Each is named with the test that shows what it gains.
LAST_WAVE = "test_last_wave.py -k needs_no_timeout"
HALF_ALIVE = "test_half_alive.py -k"
ANY_STALLS = "test_last_wave.py -k no_timeout_has"
POLICIES = {
    "parity": ("policies/products.py", "self._deal_parity(group)", "pass", "every_parity"),
    "no parity if a repeat ends sooner": (
        "job.py",
        "costs.parity_pays(plan, timing, typical.threads)",
        "plan.needed > 1",
        "test_last_wave.py -k hardly_more_cpu",
    ),
    "parity in long jobs": (
        "../planning/costs.py",
        " or is_negligible)",
        ")",
        "test_last_wave.py -k hundredths",
    ),
    "parity if it ends sooner": (
        "job.py",
        "costs.parity_pays(plan, timing, typical.threads)",
        "False",
        "test_last_wave.py -k parity_only_if",
    ),
    "a repeat spares a parity": (
        "policies/products.py",
        " + at_parity)",
        ")",
        "test_last_wave.py -k ready_when",
    ),
    "parity comes last": ("policies/products.py", "IDLE_TIME + turn", "URGENT - turn", "no_ordinary_work"),
    "spares begin apart": (
        "policies/products.py",
        "rotate(self._plan.needed - point)",
        "rotate(0)",
        "every_parity",
    ),
    "a group never waits for few": (
        "job.py",
        "self._covering.cover(filter(None, dict.fromkeys(touched)))",
        "pass",
        LAST_WAVE,
    ),
    "precautions multiply too": (
        "policies/covering.py",
        "self._ways.append(self._multiply)",
        "pass",
        ANY_STALLS,
    ),
    "a holder may stall": ("blocking.py", "CHIEF_SOURCES = 4", "CHIEF_SOURCES = 0", ANY_STALLS),
    "precautions wait for the end": (
        "policies/covering.py",
        "min(self._most_stalls, len(members) - self._plan.needed)",
        "MOST_STALLS",
        "few_tasks",
    ),
    "silence is lateness": (
        "job.py",
        "self._lateness.give_up_on_all(state.by_name[name])",
        "pass",
        "however_many",
    ),
    "idle workers allow more haste": ("job.py", " or state.idle_outsider()", "", "fall_silent"),
    "silence counts only near the end": (
        "job.py",
        "self.remaining_s < HURRY_S",
        "True",
        "answer_late",
    ),
    "idle workers replace the silent": (
        "job.py",
        "self._groups.relieve(state.by_name[name])",
        "pass",
        "fall_silent",
    ),
    "regions follow the rates": (
        "policies/groups.py",
        "return math.sqrt(2 ** round(",
        "return 1 or (2 ** round(",
        "test_unequal.py -k larger_region",
    ),
    "decoders know of later replies": (
        "policies/tiles.py",
        "answered + self._expected(stripe, tile)",
        "answered",
        "still_being_made",
    ),
    "a wide code is covered too": (
        "policies/covering.py",
        "IF_WIDER = 20, 2",
        "IF_WIDER = 20, 0",
        "stalled_checker",
    ),
    "the replicated baseline": (
        "policies/products.py",
        "copies = 2 if",
        "copies = 1 if",
        "replicated_baseline",
    ),
    "spares take ordinary work": (
        "policies/products.py",
        "if not is_spare and",
        "if True or",
        "nobody_idles",
    ),
    "spares save the last round": (
        "policies/products.py",
        "return helps and",
        "return False and",
        "test_last_wave.py -k next_to_nothing",
    ),
    "deep queues": ("job.py", "1 + math.ceil(ahead_s / self._product_s)", "1", "nobody_idles"),
    "spares check": (
        "policies/tiles.py",
        "members = self._state.spares(stripe.group)",
        "members = []",
        "all_the_checking",
    ),
    "the least busy checks": (
        "policies/tiles.py",
        "self._burden(s, tile), s.reviewed), default",
        "0), default",
        "all_the_checking",
    ),
    "neighbours check": (
        "policies/tiles.py",
        "return mine[0] == tiles[0] or mine[1] == tiles[1]",
        "return False",
        "two_blocks",
    ),
    "late work is repeated": (
        "job.py",
        "self._lateness.mark_late_runs(delay_s + rounds * max(self._product_s, self._lateness.product_s))",
        "pass",
        "its_share",
    ),
    "a laggard loses its queue": ("policies/lateness.py", "state.take_back(waiting)", "pass", "keeps_only"),
    "the slowest sets no pace": ("policies/lateness.py", "if slot != slowest", "", "sets_the_pace"),
    "a laggard can recover": (
        "policies/lateness.py",
        "run.slot.state = SlotState.PROMPT",
        "pass",
        "was_away",
    ),
    "a laggard is tried": (
        "policies/products.py",
        "PROMPT and near_the_end(queue)",
        "PROMPT",
        "was_away",
    ),
    "repeats are urgent": (
        "policies/products.py",
        "AHEAD, ORDINARY = -1, 0, 1",
        "AHEAD, ORDINARY = -1, -2, -3",
        "passes_those",
    ),
    "a common cause": ("policies/lateness.py", "if rare or age_s", "if True or age_s", "slow_together"),
    "a crowd is a common cause": ("policies/lateness.py", "not self.is_crowded or", "True or", "are_queued"),
    "but not for the unwell": (
        "policies/lateness.py",
        " or self._health.is_unwell(run.slot.name, state.now)",
        "",
        "as_quickly_in_a_crowded",
    ),
    "the clock waits for the pool": ("fairness.py", "if its_rank < now:", "if False:", "test_fairness.py"),
    "the pace is measured": ("policies/lateness.py", "pace.update()", "pass", "than_its_forecast"),
    "a first task may fetch": ("policies/lateness.py", " + run.cold * self._fetch_s", "", "fetch_its_inputs"),
    "new bands take time": ("job.py", "NEW_TILES = 4", "NEW_TILES = 0", "time_for_new_bands"),
    "unless the job is short": (
        "job.py",
        "min(self._rounds_for_bands, ",
        "max(self._rounds_for_bands, ",
        "make_up_for",
    ),
    "hung tasks are given up": (
        "policies/lateness.py",
        "HUNG_S = 120.0",
        "HUNG_S = 1e9",
        f"{HALF_ALIVE} cannot_do_without",
    ),
    "stuck workers share their places": (
        "state.py",
        "STUCK_TO_A_PLACE = 3",
        "STUCK_TO_A_PLACE = 1",
        f"{HALF_ALIVE} stuck_workers",
    ),
    "workers that have synced a tile follow stuck ones": (
        "state.py",
        "is_untried = wants_proof and",
        "is_untried = False and",
        f"{HALF_ALIVE} ten_machines_of_twelve",
    ),
    "rest after an error": (
        "policies/troubles.py",
        "now + self._health.rest_s(slot.name)",
        "now",
        "fail_at_once",
    ),
    "a worker that fails alone rests longer": (
        "health.py",
        "min(2 * failures.rest_s, LONGEST_REST_S)",
        "REST_S",
        f"{HALF_ALIVE} few_tasks",
    ),
    "cut-off workers count as down": (
        "policies/judging.py",
        "self._links.failed(run, source.slot)",
        "pass",
        f"{HALF_ALIVE} does_without_a_worker",
    ),
    "a job that stands still probes": (
        "policies/probing.py",
        "self._begin()",
        "pass",
        f"{HALF_ALIVE} soon_found",
    ),
    "probes are repeated": (
        "policies/probing.py",
        "wanted = self.left_out or",
        "wanted = not self.left_out and",
        f"{HALF_ALIVE} probe_found",
    ),
    "failures count in every stripe": (
        "state.py",
        "and (worker.stuck or worker.failing)",
        "and False",
        f"{HALF_ALIVE} every_stripe",
    ),
    "attempts double after hangs": ("state.py", "] += hung", "] += 0", f"{HALF_ALIVE} four_by_four"),
    "a finished piece is not coming": (
        "policies/judging.py",
        "if source.task.id in coming and",
        "if False and",
        f"{HALF_ALIVE} keep_their_pieces",
    ),
    "machines take turns": (
        "state.py",
        "if count >= STRIKES",
        "if False",
        f"{HALF_ALIVE} only_independent",
    ),
    "a mended link is used again": ("job.py", "self._links.expire()", "pass", f"{HALF_ALIVE} link_is_mended"),
    "a full link is used again": (
        "job.py",
        "self._links.retry()",
        "pass",
        "test_partitions.py -k merely_full",
    ),
    "one machine's errors fail no job": (
        "policies/troubles.py",
        "lasting and self._is_the_jobs_fault()",
        "lasting",
        f"{HALF_ALIVE} tasks_raise",
    ),
    "groups share": ("job.py", "self._groups.share()", "pass", "is_behind"),
    "parity is no backlog": ("state.py", "self.queues[:needed]", "self.queues", "never_dealt"),
    "a lost group's stripes move": ("policies/groups.py", "if not group.present() or", "if", "lost_whole"),
    "groups join": ("job.py", "self._groups.grow(pool)", "pass", "come_free"),
    "only idle workers join": ("policies/groups.py", "each.idle and ", "", "no_group_joins"),
    "a busy owner takes no more": (
        "policies/groups.py",
        "if self._would_overload_the_owner(slowest):",
        "if False:",
        "test_budgets.py -k do_not_join",
    ),
    "a named code does not grow": ("policies/groups.py", " and not plan.pinned", "", "no_group_joins"),
    "a lent group gives all away": (
        "policies/groups.py",
        "(group.ahead_s - self._fetch_s)",
        "(-self._fetch_s)",
        "lent_for_long",
    ),
    "a lent group takes nothing": (
        "policies/groups.py",
        " and group.ahead_s <= NOTICEABLE_S",
        "",
        "takes_no_stripes",
    ),
    "lent workers are not late": (
        "policies/lateness.py",
        "if waits and run.slot.outranked:",
        "if False:",
        "repeats_nothing",
    ),
    "their clocks start again": (
        "policies/lateness.py",
        "run.excused_until = self._state.now",
        "pass",
        "repeats_nothing",
    ),
    "an idle group ends the wait": (
        "policies/lateness.py",
        "return not any(each and",
        "return True or any(each and",
        "lent_for_long",
    ),
    "a few lent workers are passed": (
        "policies/lateness.py",
        "if sum(slot.outranked for slot in state.slots) <",
        "if 1e9 <",
        "one_member",
    ),
    "vacancies are filled": (
        "job.py",
        "self._groups.fill_vacancies()\n        self._groups.grow",
        "self._groups.grow",
        "a_point_moves",
    ),
    "the window": ("policies/products.py", "if size_of(held) < window:", "if True:", "far_ahead"),
    "parity is outside the window": (
        "policies/products.py",
        " if not each.last_wave",
        "",
        "small_window",
    ),
    "a check speaks for its maker": (
        "job.py",
        "self._evidently_finished(run.needs[0], outcome.source_cpu_s)",
        "pass",
        "without_a_report",
    ),
    "reports come in time": ("job.py", "max(in_hand_s, ", "max(1e9, ", "run_out"),
    "all members check": ("job.py", "costs.outruns_spares(plan, timing)", "False", "keep_up"),
    "reports are gathered": (
        "job.py",
        "REPORT_SHARE * self.remaining_s",
        "0",
        "test_last_wave.py -k few_assignments",
    ),
    "tasks can wait": ("state.py", "if not (can_wait and", "if not (False and", "can_wait"),
    "a panel has its own workers": (
        "placement.py",
        "max(plan.a, plan.b,",
        "min(plan.a, plan.b,",
        "test_placement.py",
    ),
    "a warm cache outweighs a backlog": (
        "placement.py",
        "backlog_s - refill_s",
        "backlog_s",
        "test_placement.py",
    ),
    "a long upload is placed by its shape": (
        "placement.py",
        ">= chunks.LONG_UPLOAD",
        "< 0",
        "test_foresight.py",
    ),
    "the slow are passed over": ("placement.py", "SLOW * each.slow if", "0 if", "test_placement.py"),
    "the busy are passed over": ("placement.py", "return BUSY *", "return 0 *", "test_placement.py"),
    "groups spread over machines": (
        "placement.py",
        "NEIGHBOUR * neighbours",
        "0 * neighbours",
        "test_placement.py",
    ),
    "a machine serves neighbours": (
        "placement.py",
        "workers, group // together",
        "workers, group",
        "test_placement.py",
    ),
    "jobs spread over machines": ("placement.py", "FULL = 1.05", "FULL = 0", "test_placement.py"),
    "a lost reply goes to the shortest queue": (
        "policies/products.py",
        "ending = not (self._plan.systematic and",
        "ending = not (True and",
        "test_churn.py",
    ),
    "jobs tell of whom they passed": (
        "job.py",
        "self._troubles.job_ended()",
        "pass",
        "test_shared_health.py",
    ),
    "groups spread over racks": ("placement.py", "SAME_RACK = 2.1", "SAME_RACK = 0", "test_racks.py"),
    "the fast are preferred": ("placement.py", "some) + self._speeds", "some)", "test_placement.py"),
    "machines take turns as spares": ("placement.py", "point + turn * spares", "point", "test_placement.py"),
    "neighbours' regions are compact": (
        "regions.py",
        "unit = together if",
        "unit = 1 if",
        "test_placement.py",
    ),
    "spares divide the blocks": ("policies/tiles.py", "OTHER_BLOCK = 8", "OTHER_BLOCK = 0", "spares_divide"),
    "squads check their own tiles": ("policies/tiles.py", "+ OTHER_SQUAD", "", "test_squads.py"),
    "squads help their own members": ("policies/products.py", "/= OTHER_SQUAD", "/= 1", "test_squads.py"),
    "squads halve the longer side": (
        "policies/groups.py",
        "if state.keeps_to_squads",
        "if 0",
        "test_squads.py",
    ),
    "decoders may connect": (
        "policies/lateness.py",
        "guess_s += connecting_s",
        "guess_s += 0 * connecting_s",
        "to_connect",
    ),
    "regions are square": ("regions.py", "if height > width else", "if True else", "test_placement.py"),
    "regions grow from a corner": (
        "regions.py",
        "np.maximum(down, across)",
        "rows",
        "test_placement.py",
    ),
}
SAFEGUARDS |= {
    name: Sabotage(
        f"scheduling/{file}",
        text,
        instead,
        f"scheduling/{test}" if ".py" in test else f"scheduling/test_policies.py -k {test}",
        "assert ",
    )
    for name, (file, text, instead, test) in POLICIES.items()
}


@pytest.mark.parametrize("safeguard", SAFEGUARDS)
def test_without_it_a_test_goes_red(safeguard: str, tmp_path: Path, pytestconfig: pytest.Config) -> None:
    sabotage = SAFEGUARDS[safeguard]
    source = shutil.copytree(ROOT / "src" / "kinmul", tmp_path / "kinmul")
    code = (source / sabotage.file).read_text()
    assert code.count(sabotage.text) == 1, f"{sabotage.file} has changed: say here where the safeguard is now"
    (source / sabotage.file).write_text(code.replace(sabotage.text, sabotage.instead))
    options = "-p", "no:cacheprovider", "--tb=short", f"--basetemp={tmp_path / 'tmp'}"
    options += ("--disable-plugin-autoload", "-p", "asyncio", "-p", "timeout")  # the others take 2 s to load
    path, _, words = sabotage.test.partition(" -k ")
    options += ("-x", "-k", words)
    options += ("--quick",) * pytestconfig.option.quick
    run = subprocess.run(
        [sys.executable, "-m", "pytest", *options, f"tests/{path}"],
        cwd=ROOT,
        env={**os.environ, "PYTHONPATH": str(tmp_path), "OPENBLAS_NUM_THREADS": "1"},
        capture_output=True,
        text=True,
    )
    if quick.REASON in run.stdout:
        pytest.skip(quick.REASON)
    assert run.returncode == pytest.ExitCode.TESTS_FAILED, run.stdout + run.stderr
    assert re.search(f"^E .*{sabotage.reason}", run.stdout, re.MULTILINE), run.stdout
