from benchmarks import one_job, plot, results, traffic


def test_dask_replays_impaired_traffic_and_the_result_is_drawn(tmp_path):
    out = tmp_path / "traffic-tiny" / "dask.json"
    words = (
        "--system dask --workers 3 --jobs 12 --per-class 2 --seconds 3 --scale 0.004 --markers 500 --impair"
    )
    assert traffic.main([*words.split(), "--out", str(out)]) == 0
    assert len(results.load(out).turnarounds("large")) >= 2
    plot.main(["--results", str(tmp_path), "--out", str(tmp_path)])
    assert (tmp_path / "traffic-tiny.png").read_bytes().startswith(b"\x89PNG")


def test_numpy_and_dask_race_on_one_job(capsys):
    words = "numpy numpy-1 dask --workers 2 --rows 1100 --columns 700 --markers 5000 --rounds 1"
    one_job.main(words.split())
    assert [line.split()[0] for line in capsys.readouterr().out.splitlines()[-3:]] == words.split()[:3]
