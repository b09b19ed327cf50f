"""Random objects, write load and faults on a cluster's OSDs, for the tests of the device reader."""

import collections
import concurrent.futures
import contextlib
import json
import random
import subprocess
import threading

import rados

from harness.pgs import query_pg
from harness.process import BUILD_DIRECTORY, wait_until

READ_DEVICES = BUILD_DIRECTORY / "read-devices"
OSD_COUNT = 3
# With these a few megabytes of writes flush memtables, fill several levels and compact the BlueFS log.
SMALL_FILES_CONF = {
    "bluestore_rocksdb_options_annex": "write_buffer_size=1048576,target_file_size_base=1048576,"
    "max_bytes_for_level_base=4194304,max_total_wal_size=16777216,max_manifest_file_size=65536",
    "bluefs_log_compact_min_size": 1 << 20,
    "bluefs_alloc_size": 1 << 16,
}
# A new copy of a PG is backfilled only if the log does not reach back to the PG's creation.
SHORT_LOG_CONF = {"osd_min_pg_log_entries": 20, "osd_max_pg_log_entries": 40, "osd_pg_log_trim_min": 10}
NAMESPACES = ("", "", "", "name!space#~\u00e9")


def create_pool(cluster, name, pg_count=4, is_erasure_coded=False):
    """Returns the id of a pool that stays writable while one OSD is down."""
    arguments = {}
    if is_erasure_coded:
        profile = ["k=2", "m=1", "crush-failure-domain=osd"]
        cluster.run_monitor_command("osd erasure-code-profile set", name=name, profile=profile)
        arguments = {"pool_type": "erasure", "erasure_code_profile": name}
    cluster.run_monitor_command("osd pool create", pool=name, pg_num=pg_count, **arguments)
    cluster.run_monitor_command("osd pool set", pool=name, var="min_size", val=str(1 + is_erasure_coded))
    cluster.open_pool(name)
    return cluster.connect_rados().pool_lookup(name)


def write_omap(pool, name, entries):
    with rados.WriteOpCtx() as operation:
        pool.set_omap(operation, tuple(entries), tuple(entries.values()))
        pool.operate_write_op(operation, name)


def run_concurrently(function, items):
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(function, items))


def make_omap(generator, key_count):
    return {f"key{generator.randrange(4 * key_count):06}": generator.randbytes(400) for _ in range(key_count)}


def change_objects(cluster, pool_name, seed, change_count, has_omaps=True):
    """Writes, truncates and removes random objects and their xattrs and omap entries."""
    pools = [cluster.open_pool(pool_name, namespace) for namespace in NAMESPACES]

    def change_object(index):
        generator = random.Random(f"{seed} {index}")
        number = generator.randrange(change_count)
        pool = pools[number % len(pools)]
        name = f"{number:x}.00000000" + " !#~\u00fc"[: number % 7]
        action = generator.randrange(10 if has_omaps else 6)
        with rados.WriteOpCtx() as operation, contextlib.suppress(rados.ObjectNotFound):
            if action < 2:
                operation.write_full(generator.randbytes(generator.choice((0, 1, 5000))))
            elif action < 5:
                operation.set_xattr(generator.choice(("parent", "layout", "_")), generator.randbytes(150))
            elif action == 5:
                operation.remove()
            elif action == 6:
                pool.remove_omap_keys(operation, tuple(make_omap(generator, 20)))
            elif action == 7 and number % 3 == 0:
                pool.clear_omap(operation)
            else:
                entries = make_omap(generator, 2000 if number % 200 == 0 else 20)
                pool.set_omap(operation, tuple(entries), tuple(entries.values()))
            pool.operate_write_op(operation, name)

    run_concurrently(change_object, range(change_count))


def write_to_every_pg(cluster, pool_name):
    """Afterwards the newest user version of each PG is that of an object, which read-devices relies on."""
    pool = cluster.open_pool(pool_name)
    run_concurrently(lambda index: pool.write_full(f"last{index}", b""), range(300))


def run_osd_command(cluster, osd_id, prefix):
    command = json.dumps({"prefix": prefix, "format": "json"})
    code, output, message = cluster.connect_rados().osd_command(osd_id, command, b"")
    assert code == 0, f"{prefix} on osd.{osd_id} failed with {code}: {message}"
    return output


def compact_osd(cluster, osd_id):
    """On Ceph 18 the command returns at once, and a counter that Ceph 16 lacks shows the end."""

    def count_compactions():
        return json.loads(run_osd_command(cluster, osd_id, "perf dump"))["rocksdb"].get("compact_completed")

    earlier_count = count_compactions()
    run_osd_command(cluster, osd_id, "compact")
    if earlier_count is not None:
        wait_until(lambda: count_compactions() > earlier_count, f"osd.{osd_id} has compacted its tables")


def overwrite_omaps(cluster, pool_name, generator):
    """Writes about 1.6 MB of entries that are as long as those of change_objects."""
    pool = cluster.open_pool(pool_name)
    entries = make_omap(generator, 250)
    run_concurrently(lambda index: write_omap(pool, f"load{index}", entries), generator.sample(range(32), 16))


@contextlib.contextmanager
def repeat_in_background(*functions):
    """Calls each function in a loop of its own until the block ends."""
    is_finished = threading.Event()

    def repeat_function(function):
        while not is_finished.is_set():
            function()

    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            is_finished.set()
    for future in futures:
        future.result()


class FaultInjector:
    """Each call of inject_fault does the next of a fixed cycle of faults. `lock` is held during each."""

    max_pg_count = 16

    def __init__(self, cluster, pool_names, seed):
        self.cluster = cluster
        self.pool_names = pool_names
        self.generator = random.Random(seed)
        self.lock = threading.Lock()
        self.counts = collections.Counter()
        self.out_osd_id = None
        self.cycle = [
            self.compact_tables,
            self.move_pgs,
            self.move_pgs,  # No other fault overlaps the time for which an OSD is out.
            self.compact_tables,
            self.split_pgs,
            self.restart_osd,
        ]

    def inject_fault(self):
        fault = self.cycle[self.counts.total() % len(self.cycle)]
        with self.lock:
            fault(self.generator.randrange(OSD_COUNT))
        self.counts[fault.__name__] += 1
        threading.Event().wait(0.3)
        # Overlapping faults can keep a PG inactive, or leave objects unfound, and librados then blocks.
        for pool in self.cluster.run_monitor_command("osd dump")["pools"]:
            for index in range(pool["pg_num"]):
                may_lack_shard = self.out_osd_id is not None and bool(pool["erasure_code_profile"])
                wait_until_clean(self.cluster, f"{pool['pool']}.{index:x}", may_lack_shard)

    def compact_tables(self, osd_id):
        compact_osd(self.cluster, osd_id)

    def restart_osd(self, osd_id):
        self.cluster.stop_daemons(f"osd.{osd_id}")
        self.cluster.start_daemons(f"osd.{osd_id}")

    def move_pgs(self, osd_id):
        if self.out_osd_id is None:
            self.out_osd_id = osd_id
            self.cluster.run_monitor_command("osd out", ids=[str(osd_id)])
        else:
            self.cluster.run_monitor_command("osd in", ids=[str(self.out_osd_id)])
            self.out_osd_id = None

    def split_pgs(self, _):
        name = self.generator.choice(self.pool_names)
        pg_count = self.cluster.run_monitor_command("osd pool get", pool=name, var="pg_num")["pg_num"]
        if pg_count < self.max_pg_count:
            for variable in ("pg_num", "pg_num_actual", "pgp_num_actual"):
                self.cluster.run_monitor_command(
                    "osd pool set", pool=name, var=variable, val=str(pg_count + 1)
                )


def has_unmountable_osd(cluster):
    """Ceph 16.2.15 can write a BlueFS log that links a file twice, and then aborts when it starts."""
    assertion = b"FAILED ceph_assert(r == q->second->file_map.end())"
    names = [path.stem for path in cluster.directory.glob("log/osd.*.log") if assertion in path.read_bytes()]
    for name in names:
        cluster.expect_abort(name)
    return bool(names)


def build_command_line(cluster, command, osd_ids, pool_ids, *arguments):
    directories = [cluster.directory / f"osd.{osd_id}" for osd_id in osd_ids]
    return list(map(str, [READ_DEVICES, command, "--osds", *directories, "--pools", *pool_ids, *arguments]))


def read_devices(cluster, *arguments):
    """Takes the parameters of build_command_line, and returns the program's JSON."""
    return json.loads(cluster.run_tool(*build_command_line(cluster, *arguments), timeout=900).stdout)


def compare_with_pauses(cluster, pool_id, arguments, on_pause):
    """Scans osd.0 once, and calls `on_pause` inside PGs. Returns the exit code, and the JSON or None."""
    command_line = build_command_line(cluster, "compare", [0], [pool_id], "--wait-for-input", *arguments)
    pipe = subprocess.PIPE
    with subprocess.Popen(
        command_line, env=cluster.environment, stdin=pipe, stdout=pipe, text=True
    ) as process:
        try:
            while (line := process.stdout.readline()) == "paused\n":
                on_pause()
                print(file=process.stdin, flush=True)
            return process.wait(60), json.loads(line) if line else None
        finally:
            process.kill()


def wait_until_clean(cluster, pg_id, may_lack_shard=False):
    """A PG that has fewer OSDs in than shards stays remapped, or undersized."""
    clean_states = ["active+clean", "active+clean+remapped"]
    if may_lack_shard:
        clean_states += ["active+undersized", "active+undersized+degraded"]
        clean_states += [f"{state}+remapped" for state in clean_states[2:]]
    wait_until(lambda: query_pg(cluster, pg_id)["state"] in clean_states, f"PG {pg_id} is clean")
