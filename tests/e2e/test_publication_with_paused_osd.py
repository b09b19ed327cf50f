"""An OSD that is unresponsive but not marked down must not delay the repairs in PGs that it does not hold."""

import contextlib
import signal

from harness import faults
from harness.objects import read_namespace_versions, read_object_versions
from harness.process import wait_until

OSD_COUNT = 3
OBJECT_COUNT = 10_000
PAUSE_TIMEOUT_SECONDS = 20
REPAIR_OPTIONS = ("--yes", "--keep-offline")
JOURNAL_POINTER = "400.00000000"
STATE_POOL = "nsrebuild.cephfs"


def list_repaired_objects(cluster):
    """Returns the pool and name of each object that a fault-free repair writes, and restores the damage."""
    old_versions = read_namespace_versions(cluster)
    cluster.run_nsrebuild("recover", *REPAIR_OPTIONS, *faults.WORKER_OPTIONS)
    new_versions = read_namespace_versions(cluster)
    cluster.run_nsrebuild("undo", *faults.WORKER_OPTIONS)
    return [key for key, version in new_versions.items() if version != old_versions.get(key)]


def get_acting_osds(cluster, pool, name):
    return cluster.run_monitor_command("osd map", pool=pool, object=name)["acting"]


def read_versions(cluster, objects):
    """Lists no pool, which would wait for the paused OSD. An absent object has no entry."""
    versions = {}
    for pool in {pool for pool, _ in objects}:
        versions.update(read_object_versions(cluster, pool, [key[1] for key in objects if key[0] == pool]))
    return versions


def test_repairs_in_healthy_pgs_are_written_while_an_osd_is_paused(start_cluster):
    """The OSD is paused before the first repair is written, and stays paused until the versions are read."""
    cluster = start_cluster(osds=OSD_COUNT, replicas=OSD_COUNT - 1)
    cluster.run_monitor_command("osd set", key="nodown")
    faults.generate_damaged_filesystem(cluster, OBJECT_COUNT)
    repaired_objects = list_repaired_objects(cluster)
    # Every repair must wait for the write of the journal pointer, so its PG stays healthy.
    pointer_osds = get_acting_osds(cluster, cluster.metadata_pool, JOURNAL_POINTER)
    (paused_osd,) = set(range(OSD_COUNT)) - set(pointer_osds)
    healthy_objects = [key for key in repaired_objects if paused_osd not in get_acting_osds(cluster, *key)]
    assert 0 < len(healthy_objects) < len(repaired_objects)

    command = faults.start_until_logged(cluster, faults.WRITE_LOG_LINE, "recover", *REPAIR_OPTIONS)
    old_versions = read_versions(cluster, healthy_objects)

    def count_unwritten_objects():
        versions = read_versions(cluster, healthy_objects)
        return sum(versions.get(key) == old_versions.get(key) for key in healthy_objects)

    osd_pid = cluster.get_daemon_pid(f"osd.{paused_osd}")
    faults.inject_fault(cluster, "pause", osd_pid)
    try:
        command.send_signal(signal.SIGCONT)
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: count_unwritten_objects() == 0,
                "the repairs in healthy PGs are written",
                timeout=PAUSE_TIMEOUT_SECONDS,
                interval=1,
            )
        unwritten_count = count_unwritten_objects()
    finally:
        command.kill()
        faults.lift_fault(cluster, "pause", osd_pid)
    assert unwritten_count == 0, (
        f"repairs in healthy PGs waited for osd.{paused_osd}: "
        f"{unwritten_count} of {len(healthy_objects)} objects are unwritten"
    )


def test_backtraces_in_healthy_pgs_are_written_while_an_osd_is_paused(start_cluster, monkeypatch):
    """Each OSD has a host, and so one task, whose long batch has PGs with and without the paused OSD."""
    cluster = start_cluster(
        osds=OSD_COUNT, replicas=OSD_COUNT - 1, pgs=32, conf={"crush_location": "root=default host=host$id"}
    )
    cluster.run_monitor_command("osd set", key="nodown")
    cluster.run_monitor_command("osd pool create", pool=STATE_POOL, pg_num=1)
    (paused_osd,) = set(range(OSD_COUNT)) - set(get_acting_osds(cluster, STATE_POOL, "any"))
    cluster.run_lab("generate", "--objects", 3 * OBJECT_COUNT)
    cluster.run_lab("damage", "--renames", 7000)
    healthy_objects = [
        key
        for key in read_object_versions(cluster, cluster.data_pool).keys() & list_repaired_objects(cluster)
        if paused_osd not in get_acting_osds(cluster, *key)
    ]
    old_versions = read_versions(cluster, healthy_objects)

    def count_unwritten_objects():
        return len(read_versions(cluster, healthy_objects).items() & old_versions.items())

    monkeypatch.setattr(faults, "WORKER_OPTIONS", ("--threads", 4))  # Each task blocks a thread.
    # The names of the session maps and journal pointers, which precede the first pass, do not match.
    log_line = f"{faults.WRITE_LOG_LINE}, starting with 1"
    command = faults.start_until_logged(cluster, log_line, "recover", *REPAIR_OPTIONS)
    osd_pid = cluster.get_daemon_pid(f"osd.{paused_osd}")
    faults.inject_fault(cluster, "pause", osd_pid)
    try:
        assert count_unwritten_objects() > 100
        command.send_signal(signal.SIGCONT)
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: count_unwritten_objects() == 0,
                "the healthy backtraces are written",
                timeout=PAUSE_TIMEOUT_SECONDS,
                interval=1,
            )
        unwritten_count = count_unwritten_objects()
    finally:
        faults.lift_fault(cluster, "pause", osd_pid)
    faults.resume_until_exit(command)
    cluster.run_lab("check")
    assert unwritten_count == 0, f"backtraces in healthy PGs waited for osd.{paused_osd}: {unwritten_count}"
