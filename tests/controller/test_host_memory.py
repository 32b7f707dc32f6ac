from draftmark.controller import host_memory


def test_limits_of_a_service_and_of_its_slice_apply(tmp_path, monkeypatch):
    for name, limit, used_bytes in (("", "max", 0), ("a.slice", 5000, 4500), ("a.slice/b.service", 4000, 1000)):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / name / "memory.max").write_text(f"{limit}\n")
        (tmp_path / name / "memory.stat").write_text(f"anon {used_bytes}\n")
    (tmp_path / "membership").write_text("0::/a.slice/b.service\n")
    monkeypatch.setattr(host_memory, "_CGROUP_DIRECTORY", tmp_path)
    monkeypatch.setattr(host_memory, "_MEMBERSHIP_FILE", tmp_path / "membership")
    assert host_memory.read_host_memory() == (4000, 500)
