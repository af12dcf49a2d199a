"""`kinmul kinship --json` for a cohort that no client's disk could hold, so it is made as it is read."""

import json
import sys
import time

import kinmul
from benchmarks.biobank import Biobank

samples, fields, out = int(sys.argv[1]), json.loads(sys.argv[2]), sys.argv[3]
bank, client = Biobank(**fields), kinmul.connect()
source = bank.source(0, samples)
began = time.time()
job = kinmul.kinship(source, min=bank.minimum, missing="pairwise", client=client, detach=True)
client.cohort(job.report()["a"]).rename(bank.name(samples))
job.result().save(out)
print(json.dumps({"began": began, **job.report()}))
