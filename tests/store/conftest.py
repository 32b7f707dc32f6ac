import pytest

from draftmark.storage import data_files


@pytest.fixture(autouse=True)
def delete_files_immediately(monkeypatch):
    """Tests count a store's files as soon as a checkpoint returns."""
    monkeypatch.setattr(data_files, "delete_file", lambda path: path.unlink(missing_ok=True))
