import pytest

from tests.gateway.session import Session


@pytest.fixture(scope="module")
def session(cluster):
    with Session(cluster.gateways[0].http_url, cluster.token) as session:
        yield session
