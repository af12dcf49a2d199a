"""What the manual says of stored cohorts, as a small model, and random users who hold a cluster to it.

They use only the client and the commands. Any request may be sent again later, and one that its sender has
given up arrives after she has confirmed the opposite. Neither may change anything.
"""

import contextlib
import io
import json
import os
import random
import secrets
from dataclasses import dataclass, field
from functools import partial
from unittest import mock

import numpy as np
import pandas as pd

import kinmul
from kinmul.cli import access
from kinmul.client.transport.service import ServiceConnection
from kinmul.data.chunks import row_bytes
from tests import matrices
from tests.api.caller import in_store
from tests.cluster import wait_until

MARKERS = 70_001  # so that all labels take less than one sample, and each version is one chunk of its own
NAMES = "york", "leeds", "hull"
# A request that was given up, and the deeds that it would undo.
UNDOES = {
    "share": {"unshare", "make_private"},
    "unshare": {"share"},
    "make_private": {"share", "publish"},
    "publish": {"make_private"},
    "delete": {"append", "rename"},
}
WEIGHTS = {
    "upload": 2,
    "append": 4,
    "append_again": 1,
    "filter": 4,
    "rename": 2,
    "delete": 3,
    "erase": 0.3,
    "share": 4,
    "unshare": 2,
    "publish": 1,
    "make_private": 1,
    "repeat": 3,
    "audit": 1,
}


class GivenUp(BaseException):
    """Ends a call as Ctrl-C would."""


@dataclass(eq=False)
class Version:
    id: str
    owner: str
    calls: pd.DataFrame
    name: str | None = None
    had_name: bool = False
    earlier: tuple["Version", ...] = ()
    readers: set[str] = field(default_factory=set)  # "*" is everyone
    parent: "Version | None" = None
    original: "Version | None" = None  # a colleague's, from which it was filtered
    is_view: bool = False

    @property
    def first(self):
        return (*self.earlier, self)[0]

    def is_open_to(self, user):
        return bool({user, "*"} & {self.owner, *self.readers})


class Model:
    def __init__(self):
        self.alive: list[Version] = []

    def versions(self, of):
        return [each for each in self.alive if each.first is of.first]

    def kept(self):
        return {version for each in self.alive for version in (each, *each.earlier)}

    def charged_samples(self, user):
        return sum(len(each.calls) for each in self.kept() if each.owner == user and not each.is_view)

    def give_name(self, version, name):
        for each in self.alive:
            if (each.owner, each.name) == (version.owner, name):
                each.name = None
        version.name, version.had_name = name, True
        self.copy(version)

    def copy(self, version):
        if version.is_view:
            version.is_view = False
            for each in self.alive:
                if each.parent is version:
                    self.copy(each)

    def delete(self, version):
        self.alive = [each for each in self.alive if each is not version]
        for each in self.alive:
            if each.parent is version and each.owner == version.owner and not each.had_name:
                self.delete(each)

    def return_borrowed(self):
        """Whether anybody has lost what they had filtered from a colleague's cohort."""

        def may_stay(each):
            originals = [one for one in self.alive if one.is_open_to(each.owner)]
            inherited = any(each.original in one.earlier for one in originals)
            return each.original in originals or (inherited and (each.had_name or each.parent in self.alive))

        before = len(self.alive)
        while gone := [each for each in self.alive if each.original and not may_stay(each)]:
            self.alive.remove(gone[0])
        return len(self.alive) < before


class Users:
    """Each deed draws what it acts on, asks the service, and tells the model."""

    def __init__(self, cluster, seed, weights=WEIGHTS):
        self.cluster, self.draw, self.weights, self.model = cluster, random.Random(seed), weights, Model()
        self.admin, self.tokens, self.clients = cluster.connect(), {}, {}
        self.made, self.sent, self.waiting, self.story = {}, [], [], []
        for _ in range(3):
            self.add_user()

    def play(self, steps):
        try:
            for step in range(1, steps + 1):
                [deed] = self.draw.choices(list(self.weights), list(self.weights.values()))
                getattr(self, deed if self.owned() else "upload")()
                self.check(after_collecting=self.model.return_borrowed() or deed == "erase" or step % 25 == 0)
            for each in self.model.alive:
                table = self.clients[each.owner].submit(each.id, reuse=False).result(120)
                assert np.array_equal(table[:], matrices.product(*[each.calls.to_numpy()] * 2))
        except BaseException as error:
            error.add_note("\n".join(self.story))
            raise
        finally:
            for user in list(self.clients):
                self.remove_user(user)
        self.check(after_collecting=True)

    def check(self, after_collecting):
        def stored():
            keys = in_store(self.cluster, lambda store: store.keys("cohorts/"))
            return {key.split("/")[1] for key in keys} & self.made.keys()

        kept = {each.id for each in self.model.kept()}
        if after_collecting:
            wait_until(lambda: stored() <= kept, "what was deleted to leave the store")
        for user, client in self.clients.items():
            seen = {(c.id, c.name, c.shape[0]) for c in client.cohorts() if c.info.user in self.tokens}
            right = {(c.id, c.name, len(c.calls)) for c in self.model.alive if c.is_open_to(user)}
            assert seen == right, f"{user} wrongly sees {seen - right}, and lacks {right - seen}"
        for user, client in self.clients.items():
            charged, right = client.me().stored_bytes // row_bytes(MARKERS), self.model.charged_samples(user)
            assert charged == right, f"the quota of {user} counts {charged} samples for {right}"
        assert stored() >= kept, "the store has lost a cohort"

    def ask(self, deed, version, act):
        """Whether it was confirmed. Requests that it has overtaken then arrive."""
        gives_up, call = deed in UNDOES and self.draw.random() < 0.35, ServiceConnection.call
        self.story.append(f"{deed} {version.id if version else ''}{', given up' * gives_up}")

        def overheard(service, answer, method, path, *more, **options):
            send = partial(call, service, answer, method, path, *more, **options)
            if method != "GET" and path != "/keys":
                if gives_up:
                    self.waiting.append((deed, version.first, send))
                    raise GivenUp
                if not path.endswith(("/urls", "/arrived", "/derive")):  # whose number depends on timing
                    self.sent.append(send)
            return send()

        with mock.patch.object(ServiceConnection, "call", overheard), contextlib.suppress(GivenUp):
            self.answer = act()
        for late in [] if gives_up or not version else list(self.waiting):
            if deed in UNDOES[late[0]] and late[1] is version.first:
                self.waiting.remove(late)
                self.deliver(late[2])
        return not gives_up

    def deliver(self, send):
        self.story.append(f"late: {' '.join(send.args[2:4])}")
        with contextlib.suppress(kinmul.Refused):
            send()

    def owned(self):
        """Those that can be shared."""
        return [each for each in self.model.alive if not each.original]

    def pick(self, versions):
        """Mostly a recent one, so that deeds meet."""
        return self.draw.choice(versions[-4:] if self.draw.random() < 0.7 else versions)

    def colleague(self, version):
        return self.draw.choice([user for user in self.clients if user != version.owner])

    def handle(self, version):
        return self.clients[version.owner].cohort(version.id)

    def calls(self, samples):
        seed = self.draw.getrandbits(32)
        return pd.DataFrame(matrices.cohort(samples, MARKERS, seed), [f"s{seed}-{n}" for n in range(samples)])

    def keep(self, owner, calls, name, **facts):
        self.story.append(f"  gives {owner} {self.answer.id}, named {name}")
        self.model.alive.append(version := Version(self.answer.id, owner, calls, **facts))
        self.made[version.id] = version
        if name:
            self.model.give_name(version, name)

    def add_user(self):
        self.tokens[user] = self.admin.add_user(user := f"user-{secrets.token_hex(4)}")
        self.clients[user] = self.cluster.connect(self.tokens[user])

    def remove_user(self, user):
        self.admin.revoke_user(user)
        self.ask(f"erase {user}", None, lambda: self.admin.erase_user(user))
        self.clients.pop(user).close()
        self.model.alive = [each for each in self.model.alive if each.owner != user]

    def erase(self):
        self.remove_user(self.pick(self.model.alive).owner)
        self.add_user()

    def upload(self):
        user, calls, name = (
            self.draw.choice(list(self.clients)),
            self.calls(8),
            self.draw.choice([*NAMES, None]),
        )
        self.ask("upload", None, lambda: self.clients[user].upload(calls, name))
        self.keep(user, calls, name)

    def append(self):
        if uploaded := [each for each in self.owned() if not each.parent]:
            given, batch = self.pick(uploaded), self.calls(1)
            base = self.model.versions(given)[-1]
            given = base if given.name else given  # a version that has kept a name is a release of its own
            self.ask("append", given, lambda: self.clients[given.owner].append(given.id, batch))
            facts = {"earlier": (*base.earlier, base), "readers": set(base.readers)}
            self.keep(base.owner, pd.concat([base.calls, batch]), base.name, **facts)

    def append_again(self):
        if grown := [each for each in self.model.alive if each.earlier]:
            version = self.pick(grown)
            again = partial(self.clients[version.owner].append, version.id, version.calls[-1:])
            self.ask("append_again", version, partial(again, allow_duplicate_ids=True))

    def filter(self):
        parent, name = self.pick(self.model.alive), self.draw.choice([None, None, self.draw.choice(NAMES)])
        user = self.draw.choice([user for user in self.clients if parent.is_open_to(user)])
        calls = parent.calls.drop(self.draw.choice(list(parent.calls.index)))
        twins = [each for each in self.model.alive if each.parent is parent and each.owner == user]
        if len(calls) > 1 and not any(each.calls.equals(calls) for each in twins):
            cohort = self.clients[user].cohort(parent.id)
            self.ask("filter", parent, lambda: cohort.filter(name, keep=list(calls.index)))
            original = parent.original if user == parent.owner else parent
            self.keep(user, calls, name, parent=parent, original=original, is_view=True)

    def rename(self):
        version, name = self.pick(self.model.alive), self.draw.choice(NAMES)
        self.ask("rename", version, lambda: self.handle(version).rename(name))
        self.model.give_name(version, name)

    def delete(self):
        versions = self.model.versions(version := self.pick(self.model.alive))
        by_name = [each for each in versions if each.name] == [version] and self.draw.random() < 0.6
        cohort = self.clients[version.owner].cohort(version.name if by_name else version.id)
        if self.ask("delete", version, cohort.delete):
            for each in versions if by_name else [version]:
                self.model.delete(each)

    def share(self):
        user = self.colleague(version := self.pick(self.owned()))
        if self.ask("share", version, lambda: self.handle(version).share_with(user)):
            version.readers.add(user)
            self.model.copy(version)

    def publish(self):
        version = self.pick(self.owned())
        if self.ask("publish", version, lambda: self.handle(version).share()):
            version.readers.add("*")
            self.model.copy(version)

    def unshare(self):
        user = self.colleague(version := self.pick(self.owned()))
        versions = self.model.versions(version)
        is_a_stranger = not any(user in each.readers for each in versions)  # who may be misspelt

        def command():
            with contextlib.suppress(*[kinmul.Refused] * is_a_stranger):
                self.run_unshare(version, [user])

        if self.ask("unshare", version, command):
            for each in versions:
                each.readers.discard(user)

    def make_private(self):
        version = self.pick(self.owned())
        if self.ask("make_private", version, lambda: self.run_unshare(version, None)):
            for each in self.model.versions(version):
                each.readers.clear()

    def as_owner(self, version):
        return mock.patch.dict(os.environ, self.cluster.env | {"KINMUL_TOKEN": self.tokens[version.owner]})

    def run_unshare(self, version, users):
        with self.as_owner(version):
            access.unshare(version.name or version.id, users)

    def audit(self):
        if named := [each for each in self.model.alive if each.name]:
            version, printed = self.pick(named), io.StringIO()
            with self.as_owner(version), contextlib.redirect_stdout(printed):
                access.audit(version.name, limit=500, json=True)
            subjects = {entry["subject"] for entry in json.loads(printed.getvalue())}
            versions = {each.id for each in self.made.values() if each.first is version.first}
            assert subjects == versions, f"the log of {version.id} has {subjects} for {versions}"

    def repeat(self):
        for send in self.draw.choices(self.sent, k=5):
            self.deliver(send)
