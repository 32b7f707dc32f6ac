"""Any error of a file's disk counts as damage, which moves reads to another replica."""

import errno
import os

import pytest

from draftmark.storage.data_files import DamagedFileError, write_data_file


@pytest.mark.parametrize("error_number", [errno.EUCLEAN, errno.EBADMSG, errno.EACCES, errno.EIO, errno.EMFILE])
def test_read_error_is_damage_unless_the_process_lacks_resources(tmp_path, monkeypatch, error_number):
    def fail_to_open(*arguments):
        raise OSError(error_number, os.strerror(error_number))

    file = write_data_file(tmp_path, ".segment", b"body", b"footer")
    with monkeypatch.context() as patch, pytest.raises((OSError, DamagedFileError)) as raised:
        patch.setattr(os, "open", fail_to_open)
        file.read_contents()
    assert getattr(raised.value, "is_read_error", False) == (error_number != errno.EMFILE)
