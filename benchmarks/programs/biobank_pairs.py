"""`kinmul kinship --json` for a cohort that no client's disk could hold, so it is made as it is read."""

import json
import sys
import time

import kinmul
from benchmarks.biobank import Biobank

samples, markers, seed = map(int, sys.argv[1:4])
bank, client = Biobank(markers, seed, missing=0.01), kinmul.connect()
source = bank.source(0, samples)
began = time.time()
job = client.kinship(client.upload(source), min=bank.minimum, missing="pairwise")
job.result().save(sys.argv[4])
print(json.dumps({"began": began, **job.report()}))
