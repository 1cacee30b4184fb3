from swingwatch.cluster import cores
from swingwatch.cluster.local import lay_out


def test_a_machine_with_too_few_cores_is_told_so(monkeypatch, tmp_path):
    monkeypatch.setattr(cores.os, "sched_getaffinity", lambda pid: set(range(11)))
    monkeypatch.setattr(cores, "CPU_QUOTA", quota := tmp_path / "cpu.max")
    few, many = (lay_out(areas, "127.0.0", 0) for areas in (40, 400))
    quota.write_text("max 100000\n")
    assert cores.shortage(many, many.nodes) is None
    quota.write_text("250000 100000\n")
    assert cores.shortage(few, few.nodes) is None
    assert "has 2.5 of the" in cores.shortage(many, many.nodes)


def test_a_stores_cores_grow_with_the_areas_and_standbys_that_send_to_it():
    single, paired = (lay_out(1000, "127.0.0", 0, standbys) for standbys in (False, True))
    assert cores.cores_needed(single, single.with_role("store")) == 1
    assert cores.cores_needed(paired, paired.with_role("store")) == 2
