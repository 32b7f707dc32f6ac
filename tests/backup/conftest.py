import pytest

from draftmark.client import connect
from draftmark.cluster import start_cluster, stop_cluster


def run_cluster(tmp_path_factory, node_count):
    directory = tmp_path_factory.mktemp("cluster")
    yield start_cluster(directory, node_count=node_count)
    stop_cluster(directory)


def connect_and_drop_tables(cluster):
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        for name in client.get_status()["tables"]:
            client.query(f'DROP TABLE "{name}"')
        yield client


@pytest.fixture(scope="module")
def source_cluster(tmp_path_factory):
    yield from run_cluster(tmp_path_factory, 3)


@pytest.fixture(scope="module")
def target_cluster(tmp_path_factory):
    yield from run_cluster(tmp_path_factory, 4)


@pytest.fixture
def source(source_cluster):
    yield from connect_and_drop_tables(source_cluster)


@pytest.fixture
def target(target_cluster):
    yield from connect_and_drop_tables(target_cluster)
