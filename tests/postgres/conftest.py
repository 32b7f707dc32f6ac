import psycopg
import pytest

from tests.postgres.fake_gateway import serve_fake_gateway


@pytest.fixture(scope="session")
def running_gateway():
    with serve_fake_gateway() as gateway:
        yield gateway


@pytest.fixture
def fake_gateway(running_gateway):
    running_gateway.reset_script()
    return running_gateway


@pytest.fixture
def connection(fake_gateway):
    with psycopg.connect(fake_gateway.get_url(), autocommit=True) as connection:
        yield connection
