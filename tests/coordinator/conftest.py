import pytest

from tests.coordinator.servers import run_coordinator_servers


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    with run_coordinator_servers(tmp_path_factory.mktemp("etcd"), "etcd") as servers:
        yield servers
