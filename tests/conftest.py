from collections.abc import Iterator

import pytest

from draftmark.cluster import ClusterFile, start_cluster, stop_cluster
from draftmark.process import formats

# As in a new cluster. The version is process-wide, so it would otherwise depend on the tests that ran earlier.
formats.activate_formats(formats.FORMAT_VERSION)


@pytest.fixture
def previous_formats(monkeypatch: pytest.MonkeyPatch) -> None:
    """Write the formats of the previous release, as during a rolling upgrade."""
    monkeypatch.setattr(formats, "_active_version", formats.MIN_FORMAT_VERSION)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFile]:
    """Three nodes and two gateways, shared by a test process: use unique table names and inject no faults."""
    directory = tmp_path_factory.mktemp("cluster")
    # Learning in the background would replace the samples of shared tables between two queries of a test.
    yield start_cluster(directory, node_count=3, gateway_count=2, settings={"learning_core_count": 0})
    stop_cluster(directory)
