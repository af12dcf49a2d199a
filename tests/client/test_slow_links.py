"""A backup of a download goes on only if it is much faster than the first attempt. Time is simulated."""

import asyncio
import itertools
from collections import Counter

from kinmul.client.transport.transfer import Race
from kinmul.net.policy import Policy
from tests.net.clock import in_simulated_time

BUNDLE, PART = 4_000_000, 10_000


async def download(rate_of, bundles=1):
    """Returns the bytes that each gateway sent, and the gateway that completed each bundle.

    `rate_of` is given a gateway, what it has sent, and the number of attempts under way.
    """
    policy, sent, under_way = Policy("gateway", min_delay_s=0.4), Counter(), []

    async def bring(race):
        async def send(attempt):
            parts = race.run(itertools.repeat(bytes(PART)), attempt)
            under_way.append(attempt)
            try:
                for _ in range(BUNDLE // PART):
                    gateway = attempt.endpoint
                    await asyncio.sleep(PART / rate_of(gateway, sent[gateway], len(under_way)))
                    sent[gateway] += len(next(parts))
                return gateway
            finally:
                under_way.remove(attempt)
                parts.close()

        return await policy.call(["one", "two"], send, timeout_s=75)

    return sent, await asyncio.gather(*(bring(Race()) for _ in range(bundles)))


@in_simulated_time
async def test_backups_take_little_of_a_readers_slow_link():
    sent, _ = await download(lambda gateway, sent, sharing: 300_000 / sharing, bundles=8)
    assert sent.total() < 1.05 * 8 * BUNDLE


@in_simulated_time
async def test_a_backup_that_gains_takes_over_from_a_slow_gateway():
    sent, winners = await download(lambda gateway, *_: 20_000 if gateway == "one" else 300_000)
    assert winners == ["two"] and sent["one"] < BUNDLE / 20


@in_simulated_time
async def test_a_gateway_that_freezes_near_the_end_is_backed_up_though_earlier_backups_withdrew():
    def rate_of(gateway, sent, _):
        if gateway == "two":
            return 50_000
        return 100_000 if sent < 0.99 * BUNDLE else 1e-3

    assert (await download(rate_of))[1] == ["two"]
