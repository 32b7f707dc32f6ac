from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario


def test_lazy_gateway_loads_only_the_tables_that_it_is_queried_on(tmp_path):
    async def scenario(cluster):
        queried, other = await cluster.create_table("queried"), await cluster.create_table("other")
        await cluster.insert_rows(other, 500)
        await cluster.acquire_view(await cluster.insert_rows(queried, 1000))
        _, views = await cluster.start_gateway("host-b", loads_models_lazily=True)
        await views.optimize_table(queried, TIMEOUT_S)
        assert not views.latest_view.has_models(queried)
        assert count_modelled_rows(await views.acquire_view(0, TIMEOUT_S, queried.table_id), queried) == 1000
        view = await views.acquire_view(await cluster.insert_rows(queried, 200), TIMEOUT_S, queried.table_id)
        assert count_modelled_rows(view, queried) == 1200
        assert (view.count_rows(other), view.has_models(other)) == (500, False)
        digests = {file.digest for file in (await cluster.read_manifest()).tables[other.table_id].iterate_files()}
        assert digests and digests.isdisjoint(path.name for path in (tmp_path / "host-b" / "models").iterdir())

    run_scenario(tmp_path, scenario)
