from collections.abc import Iterator

import pytest

from draftmark.cluster import ClusterFile, start_cluster, stop_cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFile]:
    """Three nodes and two gateways, shared by a test process: use unique table names and inject no faults."""
    directory = tmp_path_factory.mktemp("cluster")
    # Learning in the background would replace the samples of shared tables between two queries of a test.
    yield start_cluster(directory, node_count=3, gateway_count=2, settings={"learning_core_count": 0})
    stop_cluster(directory)
