"""An upgrade replaces the stored defaults of an earlier release."""

import pytest

from draftmark.coordinator.incarnations import plan_upgrade
from draftmark.coordinator.records import SETTINGS_KEY, decode_settings, encode_record


@pytest.mark.parametrize(("format_version", "stored_gb", "expected_gb"), [(0, 32, 16), (0, 40, 40), (3, 32, 32)])
def test_only_the_default_model_budget_of_0_4_changes(format_version, stored_gb, expected_gb):
    settings = encode_record({"format_version": format_version, "model_budget_bytes": stored_gb * 10**9})
    assert decode_settings(plan_upgrade(b"id/0/2", settings)[SETTINGS_KEY]).model_budget_bytes == expected_gb * 10**9
