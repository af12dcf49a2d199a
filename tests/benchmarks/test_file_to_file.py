from benchmarks import file_to_file
from tests import needs


@needs.program("plink2")
def test_the_command_and_its_peers_give_the_same_answers(capsys):
    words = "--samples 50 --markers 900 --min 0.15 --rounds 1 --workers 2 --plink2-memory 1000"
    file_to_file.main(words.split())
    assert capsys.readouterr().out.count("the same answer") == 3
