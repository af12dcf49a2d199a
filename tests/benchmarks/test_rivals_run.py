from benchmarks import one_job


def test_numpy_and_dask_race_on_one_job(capsys):
    words = "numpy numpy-1 dask --workers 2 --rows 1100 --columns 700 --markers 5000 --rounds 1"
    one_job.main(words.split())
    assert [line.split()[0] for line in capsys.readouterr().out.splitlines()[-3:]] == words.split()[:3]
