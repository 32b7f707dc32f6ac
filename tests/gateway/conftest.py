from contextlib import asynccontextmanager
from dataclasses import replace

import numpy as np
import pytest

from draftmark.cluster.admin import open_admin_context
from draftmark.cluster.directory import ClusterDirectory
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from tests.gateway.session import Session, create_name


@pytest.fixture
def session(cluster):
    with Session(cluster.gateways[0].http_url, cluster.token) as session:
        yield session


@pytest.fixture
def other_session(cluster):
    with Session(cluster.gateways[1].http_url, cluster.token) as session:
        yield session


@pytest.fixture
def user(session):
    """The name of a new restricted user."""
    session.run_query(f"CREATE USER {(name := create_name())} PASSWORD 'first phrase' ROLE restricted")
    return name


@pytest.fixture
def user_session(cluster, user):
    with Session(cluster.gateways[1].http_url, f"{user}:first phrase") as session:
        yield session


@pytest.fixture(scope="session")
def shipments_table(cluster):
    """A trained table that is too large to be kept as points: 600,000 rows on 300 Zipf-distributed lanes."""
    random = np.random.default_rng(7)
    row_count = 600_000
    shares = 1 / np.arange(1, 301) ** 1.3
    lanes = random.choice(300, row_count, p=shares / shares.sum())
    weights = random.lognormal(5, 1, row_count)
    with Session(cluster.gateways[0].http_url, cluster.token) as session:
        table = session.create_table(
            "t TIMESTAMP, lane TEXT, weight DOUBLE PRECISION, cost DOUBLE PRECISION",
            "time_column = 't', group_columns = 'lane'",
        )
        session.insert_columns(
            table,
            t=np.datetime64("2027-01-05", "us") + np.arange(row_count) * 300_000,
            lane=np.array([f"lane-{lane}" for lane in range(300)])[lanes],
            weight=weights,
            cost=weights * (1 + lanes % 7) * random.lognormal(0, 0.5, row_count),
        )
        session.run_query(f"OPTIMIZE TABLE {table}")
    return table


@pytest.fixture
def open_gateway(cluster, tmp_path):
    """Return a context manager for one more gateway of the cluster, which runs in the test's process."""

    @asynccontextmanager
    async def open_gateway():
        directory = ClusterDirectory(cluster.directory)
        config = directory.get_gateway_config(directory.read_layout(), cluster.gateways[0].gateway_id)
        async with open_admin_context(replace(config, gateway_id=tmp_path.name, cache_directory=tmp_path)) as context:
            gateway = GatewayService(context, SharedReads())
            async with gateway.serve():
                yield gateway

    return open_gateway
