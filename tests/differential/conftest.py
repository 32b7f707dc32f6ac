import pytest

from tests.differential.comparison import connect_databases
from tests.differential.postgres_server import run_postgres


@pytest.fixture(scope="package")
def databases(cluster):
    with run_postgres() as url, connect_databases(cluster, url) as databases:
        yield databases
