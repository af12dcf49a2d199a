"""The model's ledger does what the real statements do."""

import contextlib
import json
import random

from kinmul.ledger import marks
from kinmul.ledger.database import Database
from tests.integrity.rows import NAMES, Rows
from tests.ledger.conftest import desk, server  # noqa: F401 (fixtures)

NEW_RUN = f"""CREATE TABLE anew (LIKE marks INCLUDING ALL); INSERT INTO anew TABLE marks;
    DROP TABLE marks; ALTER TABLE anew RENAME TO marks; UPDATE uncrashed SET database = {marks._DATABASE}"""


async def test_random_statements_have_the_same_answers_and_effects(desk):  # noqa: F811
    luck = random.Random(0)
    with contextlib.closing(Database(desk.server.config, 1)) as real:
        for _ in range(40):
            await real.run("TRUNCATE marks, mark_gaps, audit, uncrashed; INSERT INTO marks DEFAULT VALUES")
            [at] = await real.run(marks._READ)
            model, runs, numbers = Rows(at["run"], at["ledger"]), [at["run"]], [0]
            for _ in range(40):
                if luck.random() < 0.1:
                    model.run = (await real.run(f"{NEW_RUN}; {marks._READ}"))[0]["run"]
                    runs.append(model.run)
                    if luck.random() < 0.5:  # it was a crash
                        await real.run("TRUNCATE uncrashed")
                        model.uncrashed = False
                sql, number = luck.choice([*NAMES]), luck.choice(numbers) + luck.choice([-1, 0, 0, 0, 0, 1])
                values = {
                    "run": luck.choice([*runs[-2:], *4 * [model.run]]),
                    "number": number,
                    "last_mark": luck.choice([number, model.last_mark]),
                    "seen": json.dumps({model.ledger: number}),
                    "held": luck.choices(numbers, k=3),
                    "why": "it is behind",
                    "since_s": 0,
                    "early": luck.random() < 0.5,
                    "name": "a",
                    "names": luck.choice([[], ["v"], ["v", "w"]]),
                    "heard": luck.random() < 0.5,
                    "request": "",
                }
                values = {name: value for name, value in values.items() if f"%({name})s" in sql}
                answer, after = await real.run(sql, values), await real.run(marks._READ)
                numbers.append(after[0]["issued"])
                modelled = [model.execute(sql, values, clock=numbers[-1]), model._read()]
                assert json.loads(json.dumps(modelled)) == [answer, after], NAMES[sql]
