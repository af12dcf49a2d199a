"""The folder of objects by itself, without a server."""

import contextlib
import errno
import os
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from kinmul import disks
from kinmul.bundled.folder.files import BLOCK, PIECE, Damaged, object_size
from kinmul.bundled.folder.layout import Layout
from kinmul.bundled.folder.objects import BadKey, NoSuchKey, Objects
from kinmul.bundled.folder.room import Tally


@pytest.fixture
def layout(tmp_path):
    (layout := Layout(tmp_path)).clear_drafts()
    layout.make_objects()
    return layout


@pytest.fixture
def objects(layout):
    return objects_of(layout)


def objects_of(layout):
    return Objects(layout.objects, layout.drafts, Tally())


def read(objects, key):
    with contextlib.closing(objects.open(key)) as reader:
        return b"".join(reader.pieces())


def listed(objects, *where):
    return [key for key, _ in objects.listing(*where)]


@pytest.mark.parametrize("size", [0, 1, BLOCK - 1, BLOCK, BLOCK + 1, PIECE, 2 * PIECE + 7])
def test_an_object_comes_back_with_its_size(objects, size):
    objects.put("a/b", [data := os.urandom(size)])
    [(_, status)] = objects.listing()
    assert read(objects, "a/b") == data and object_size(status.st_size) == size


def test_the_format_of_a_file_stays_as_it_is(layout, objects):
    objects.put("a", [b"calls"])
    assert (layout.objects / "a").read_bytes().hex() == (
        "63616c6c73e7383c60bc1452d37ce6049fc4611af2522ddf104d8b4dfb27a17271554280b76b696e6d756c6f31"
    )


def test_every_flipped_bit_and_every_cut_is_noticed_and_costs_no_other_object(layout, objects):
    objects.put("a", [b"genotypes"]), objects.put("b", [b"phenotype"])
    sound = (path := layout.objects / "a").read_bytes()
    flips = [(int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)) for bit in range(8 * len(sound))]
    cuts = [sound[:end] for end in range(len(sound))]
    for spoilt in *flips, *cuts, sound + b"\0", bytes(len(sound)), (layout.objects / "b").read_bytes():
        path.write_bytes(spoilt)
        with pytest.raises(Damaged):
            read(objects, "a")
    assert read(objects, "b") == b"phenotype" and listed(objects) == ["a", "b"]


def test_keys_are_listed_in_the_order_of_s3_from_any_point(layout, objects):
    keys = sorted(["a-b/c", "a/b", "a/b-c/d", "a/c d", "a/.é%41", "a0", "ab/c/d", "b"])
    for key in keys:
        objects.put(key, [key.encode()])
    (layout.objects / "a" / ".nfs0001").touch()
    for prefix in "", "a", "a/", "a/b", "none/", "b/":
        for after in "", "a/", *keys:
            assert listed(objects, prefix, after) == [k for k in keys if k.startswith(prefix) and k > after]
    assert [read(objects, key).decode() for key in keys] == keys


@pytest.mark.parametrize("key", ["../x", "a/../../x", "/x", "a//b", "a/", ".", "x" * 300, "file/x", "folder"])
def test_a_key_that_no_file_can_have_is_refused(layout, objects, key):
    objects.put("file", [b"?"]), objects.put("folder/file", [b"?"])
    before = set(layout.directory.rglob("*"))
    with pytest.raises(BadKey):
        objects.put(key, [b"?"])
    assert set(layout.directory.rglob("*")) == before


def test_one_of_many_creators_wins_and_deletions_beside_them_lose_nothing(layout):
    objects = Objects(layout.objects, layout.drafts, tally := Tally())

    def churn(number):
        objects.put(key := f"a/b/{number}", [bytes(number)])
        assert read(objects, key) == bytes(number)
        objects.delete([key])
        with contextlib.suppress(FileExistsError):
            return objects.put("once", [bytes(number)], replace=False) and number

    with ThreadPoolExecutor(8) as threads:
        [winner] = filter(None, threads.map(churn, range(1, 200)))
    assert read(objects, "once") == bytes(winner) and os.listdir(layout.objects) == ["once"]
    assert tally.held == (layout.objects / "once").stat().st_size and not os.listdir(layout.drafts)


@pytest.mark.parametrize("look", [lambda objects: read(objects, "a/b/c"), listed], ids=["read", "list"])
def test_a_name_whose_writer_died_before_syncing_it_is_synced_before_it_is_shown(
    layout, objects, monkeypatch, look
):
    def die(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(disks, "sync", die)
    with pytest.raises(KeyboardInterrupt):
        objects.put("a/b/c", [b"?"])
    monkeypatch.setattr(disks, "sync", (synced := []).append)
    for _ in range(2):
        assert look(objects)
        assert synced == [layout.objects / "a/b", layout.objects / "a", layout.objects]
    assert all(path.stat().st_mode & stat.S_ISVTX for path in layout.objects.rglob("*"))


def test_a_read_that_must_not_wait_shows_no_name_that_is_not_synced(layout, objects):
    objects.put("a", [b"?"])
    (layout.objects / "a").chmod(0o600)
    with pytest.raises(BlockingIOError):
        objects.open("a", wait=False)


def test_nothing_is_missing_or_deleted_while_the_filesystem_is_away(layout, objects):
    objects.put("a/b", [b"?"])
    with pytest.raises(NoSuchKey):
        read(objects, "a/c")
    layout.data.rename(aside := layout.directory / "aside")
    for use in lambda: read(objects, "a/b"), lambda: listed(objects), lambda: objects.delete(["a/b"]):
        with pytest.raises(OSError, check=lambda error: error.errno == errno.ENODEV):
            use()
    with pytest.raises(FileNotFoundError):
        objects.put("a/c", [b"?"])
    assert list(layout.directory.iterdir()) == [aside]
