import pytest
from click.testing import CliRunner

import draftmark
from draftmark.cli.main import main


@pytest.fixture
def client(cluster):
    with draftmark.connect([gateway.http_url for gateway in cluster.gateways], token=cluster.token) as client:
        yield client


@pytest.fixture
def run_command(cluster):
    def run(command, *arguments, exit_code=0, standard_input=None):
        arguments = [command, "--directory", str(cluster.directory), *map(str, arguments)]
        result = CliRunner().invoke(main, arguments, standard_input, catch_exceptions=False)
        assert result.exit_code == exit_code, result.output
        return result

    return run
