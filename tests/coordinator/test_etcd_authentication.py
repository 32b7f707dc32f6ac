import asyncio
from contextlib import aclosing
from dataclasses import replace

import httpx
import pytest

from draftmark.cluster.admin import open_admin_context
from draftmark.errors import DraftmarkError
from draftmark.tls import create_client_context


def test_running_client_authenticates_once_etcd_requires_it_and_renews_its_token(etcd):
    anonymous = etcd.config
    root = {"name": "root", "password": "pass:word"}

    def use_credentials(credentials):
        etcd.config = replace(anonymous, coordinator=replace(anonymous.coordinator, credentials=credentials))

    def call_etcd(path, body, **headers):
        url, tls = f"{anonymous.coordinator.endpoints[0]}/v3/auth/{path}", anonymous.coordinator.tls
        options = {"verify": create_client_context(tls), "trust_env": False, "timeout": 60}
        return httpx.post(url, json=body, headers=headers, **options).raise_for_status().json()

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
                assert await coordinator.check_members() == ((), ())
                call_etcd("disable", {}, Authorization=call_etcd("authenticate", root)["token"])  # Revokes all tokens.
        call_etcd("enable", {})
        for credentials, message in (("", "pass --coordinator-user-file"), ("nobody:wrong", "authentication failed")):
            use_credentials(credentials)
            async with etcd.connect() as coordinator:
                with pytest.raises(DraftmarkError, match=message):
                    while True:  # Until the member that answers has enabled authentication.
                        await coordinator.read_recent_prefix("key", 0)

    asyncio.run(run())
