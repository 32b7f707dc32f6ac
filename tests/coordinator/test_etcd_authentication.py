import asyncio
from contextlib import aclosing, suppress
from dataclasses import replace
from functools import partial

import httpx
import pytest

from draftmark.cluster.admin import open_admin_context
from draftmark.errors import DraftmarkError
from draftmark.process.tls import create_client_context
from tests.coordinator.servers import run_coordinator_servers
from tests.coordinator.test_fence import replace_data


def call_authentication_api(etcd, path, body, **headers):
    config = etcd.config.coordinator
    options = {"verify": create_client_context(config.tls), "trust_env": False, "timeout": 60}
    return (
        httpx.post(f"{config.endpoints[0]}/v3/auth/{path}", json=body, headers=headers, **options)
        .raise_for_status()
        .json()
    )


def test_running_client_authenticates_once_etcd_requires_it_and_renews_its_token(etcd):
    anonymous = etcd.config
    root = {"name": "root", "password": "pass:word"}

    def use_credentials(credentials):
        etcd.config = replace(anonymous, coordinator=replace(anonymous.coordinator, credentials=credentials))

    call_etcd = partial(call_authentication_api, etcd)

    async def run():
        use_credentials("root:pass:word")
        async with open_admin_context(etcd.config, 60) as context:
            coordinator = context.coordinator
            call_etcd("user/add", root)
            call_etcd("role/add", {"name": "root"})
            call_etcd("user/grant", {"user": "root", "role": "root"})
            for value in (b"first token", b"second token"):
                call_etcd("enable", {})
                async with aclosing(coordinator.watch_prefix("key")) as snapshots:
                    await anext(snapshots)
                    await coordinator.commit_transaction({}, {"key": value})
                    assert (await anext(snapshots))["key"].value == value
                assert (await coordinator.check_members())[:2] == ((), ())
                call_etcd("disable", {}, Authorization=call_etcd("authenticate", root)["token"])  # Revokes all tokens.
        call_etcd("enable", {})
        for credentials, message in (("", "pass --coordinator-user-file"), ("nobody:wrong", "authentication failed")):
            use_credentials(credentials)
            async with etcd.connect() as coordinator:
                with pytest.raises(DraftmarkError, match=message):
                    while True:  # Until the member that answers has enabled authentication.
                        await coordinator.read_recent_prefix("key", 0)

    asyncio.run(run())


def test_client_with_a_token_reaches_an_etcd_that_has_lost_its_data(tmp_path):
    async def run():
        async with etcd.connect() as coordinator, asyncio.timeout(90):
            for index in range(100):  # A token holds a log index, which the empty etcd must not reach.
                await coordinator.commit_transaction({}, {"key": b"%d" % index})
            call_authentication_api(etcd, "user/add", {"name": "root", "password": "password"})
            call_authentication_api(etcd, "role/add", {"name": "root"})
            call_authentication_api(etcd, "user/grant", {"user": "root", "role": "root"})
            call_authentication_api(etcd, "enable", {})
            assert await coordinator.read_entry("key")
            await asyncio.to_thread(replace_data, etcd)
            while True:
                with suppress(DraftmarkError):
                    return await coordinator.read_entry("key")

    with run_coordinator_servers(tmp_path, "etcd") as etcd:
        etcd.config = replace(etcd.config, coordinator=replace(etcd.config.coordinator, credentials="root:password"))
        assert asyncio.run(run()) is None
