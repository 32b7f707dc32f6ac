from tests.views.harness import run_scenario, wait_until


def test_other_gateways_learn_when_one_becomes_busy_and_idle(tmp_path):
    async def scenario(cluster):
        _, query_views = await cluster.start_gateway("host-b")

        async def has_same_state():
            return cluster.views.has_busy_gateway == query_views._is_busy()

        assert not cluster.views.has_busy_gateway
        for is_busy in (lambda: True, lambda: False):
            query_views._is_busy = is_busy
            await wait_until(has_same_state)

    run_scenario(tmp_path, scenario)
