"""Random backups under load and damage, restored from all sources in a random order, with kills and users.

`--seeds` selects the seeds. The reference is the tree that a client saw before the damage.
"""

import posixpath
import random
import stat

from harness import damage
from harness.access_model import ACCESS_ACL, NAMED_USER, encode_acl, list_rights
from harness.faults import SHIM_ENVIRONMENT, is_stopped
from harness.process import wait_until
from harness.restore import COMMAND, create_entries, get_ownership, write_listing_with_acls

GROUP = 2001
UIDS = (1001, 1002, 1003)
HOMES = {f"/home/u{uid}": uid for uid in UIDS}
DIRECTORIES = {path: uid for home, uid in HOMES.items() for path in (home, f"{home}/a", f"{home}/a/b")}
MODES = {stat.S_IFDIR: (0o700, 0o750, 0o755), stat.S_IFREG: (0o600, 0o640, 0o644)}
CONF = {"mds_bal_split_size": 20, "mds_bal_merge_size": 0, "mds_bal_fragment_interval": 0}
KILL_LOG_LINES = (
    "logged",
    "is unchanged",
    "replaced the ACLs",
    "sent the change",
    "synced",
    "sent the entry",
)


def list_paths(filesystem, root, file_type):
    return [path for path, entry in filesystem.snapshot_tree(root).items() if entry.file_type == file_type]


def make_changes(filesystem, seed, count):
    """Runs in a client. Each user changes only entries of their own home."""
    generator = random.Random(seed)
    for index in range(count):
        directory, uid = generator.choice(sorted(DIRECTORIES.items()))
        new_path = f"{directory}/{seed}-{index}"
        files = sorted(list_paths(filesystem, f"/home/u{uid}", stat.S_IFREG))
        action = generator.choice(["create"] * 4 + ["symlink", "link", "rename", "chmod", "chmod", "acl"])
        if action == "create" or not files:
            create_entries(filesystem, [(new_path, uid, GROUP, generator.choice(MODES[stat.S_IFREG]))])
        elif action == "symlink":
            filesystem.symlink("target", new_path)
            filesystem.lchown(new_path, uid, GROUP)
        elif action in ("link", "rename"):
            getattr(filesystem, action)(generator.choice(files), new_path)
        else:
            path = generator.choice([directory, generator.choice(files)])
            if action == "acl":
                filesystem.setxattr(
                    path, ACCESS_ACL, encode_acl(7, 0, 0, (NAMED_USER, 5, generator.choice(UIDS))), 0
                )
            filesystem.chmod(path, generator.choice(MODES[stat.S_IFMT(filesystem.lstat(path).st_mode)]))
    filesystem.sync_fs()


def add_files(filesystem, prefix, count):
    """Runs in a client."""
    entries = [
        (f"{path}/{prefix}{index}", uid, GROUP, 0o600)
        for path, uid in DIRECTORIES.items()
        for index in range(count)
    ]
    create_entries(filesystem, entries)
    filesystem.sync_fs()


def get_key_options(cluster, name):
    return "--id", name, "--keyring", cluster.directory / f"ceph.client.{name}.keyring"


def create_site(cluster, generator):
    cluster.run_nsrebuild("create-keys", "--output-directory", cluster.directory)
    entries = [
        (f"{path}/", uid, GROUP, generator.choice(MODES[stat.S_IFDIR])) for path, uid in DIRECTORIES.items()
    ]
    with cluster.mount_client() as client:
        client.call_function(create_entries, [("/home/", 0, 0, 0o755), *entries])
        client.setxattr(generator.choice(list(HOMES)), "ceph.dir.subvolume", b"1", 0)
        client.setxattr(generator.choice(list(HOMES)), "ceph.quota.max_files", b"1000", 0)
        client.call_function(make_changes, generator.randrange(1 << 30), 90)
    cluster.flush_journals()


def back_up_under_load(cluster, generator):
    """Returns the tree at the start. Meanwhile directories split, and one home migrates."""
    with cluster.mount_client() as client:
        client.call_function(make_changes, generator.randrange(1 << 30), 30)
        tree = client.snapshot_tree()
        key_options = get_key_options(cluster, "nsrebuild-backup")
        process = cluster.start_nsrebuild("backup", "--keep", 1, "--max-ops", 300, *key_options)
        client.setxattr(generator.choice(list(HOMES)), "ceph.dir.pin", b"%d" % (cluster.rank_count - 1), 0)
        client.call_function(add_files, "load", 8)
    assert process.wait(timeout=300) == 0, process.log_path.read_text()
    return tree


def damage_and_recover(cluster, generator, tree, is_flushed):
    if is_flushed:
        cluster.fail_flushed_filesystem()
    else:
        cluster.crash_mds_daemons()
        cluster.fail_filesystem()
    damage.delete_dirfrags(
        cluster, *(tree[path].inode for path in generator.sample(["/home", *DIRECTORIES], 4))
    )
    if is_flushed and generator.random() < 0.5:
        cluster.replay_journals()
        cluster.run_nsrebuild(
            "backup", "--keep", 1, *get_key_options(cluster, "nsrebuild-backup"), expected_code=4
        )
        cluster.fail_filesystem()
    for rank in range(cluster.rank_count):
        damage.overwrite_journal(cluster, rank)
    cluster.recover_filesystem()


def run_until_killed(cluster, log_line, arguments):
    """The command may end without logging `log_line`."""
    environment = {**SHIM_ENVIRONMENT, "FAULT_STOP_AT": log_line, "SPDLOG_LEVEL": "debug"}
    process = cluster.start_nsrebuild(COMMAND, *arguments, environment=environment)
    wait_until(lambda: process.poll() is not None or is_stopped(process), "the command stops or ends")
    assert process.poll() in (None, 0), process.log_path.read_text()
    process.kill()
    process.wait()


def list_inode_rights(tree):
    return {(uid, tree[path].inode, right) for uid in UIDS for path, right in list_rights(tree, uid, [GROUP])}


def restore_with_users(cluster, generator, commands):
    """Returns the users' new files, and the modes that they have set, by path."""
    new_paths, modes = [], {}
    with cluster.mount_client() as client:
        for index, arguments in enumerate(generator.sample(commands, len(commands))):
            if generator.random() < 0.5:
                run_until_killed(cluster, generator.choice(KILL_LOG_LINES), arguments)
            process = cluster.start_nsrebuild(COMMAND, *arguments)
            directories = [path for path in DIRECTORIES if client.path_exists(path)]
            for directory in directories:
                new_paths.append(f"{directory}/user{index}")
                client.call_function(create_entries, [(new_paths[-1], DIRECTORIES[directory], GROUP, 0o600)])
            assert process.wait(timeout=300) == 0, process.log_path.read_text()
            tree = client.snapshot_tree("/home")
            owned_paths = [
                path
                for path, entry in tree.items()
                if entry.file_type == stat.S_IFREG
                and entry.uid != 0
                and entry.nlink == 1
                and "/user" not in path
            ]
            for path in generator.sample(sorted(owned_paths), min(3, len(owned_paths))):
                client.chmod(path, modes.setdefault(path, 0o400))
    return new_paths, modes


def test_restoration_exposes_and_loses_nothing(start_cluster, workload_seed):
    generator = random.Random(workload_seed)
    cluster = start_cluster(
        ranks=1 + workload_seed % 2, cephx=True, conf=CONF | {"mds_symlink_recovery": "false"}
    )
    create_site(cluster, generator)
    backed_up = back_up_under_load(cluster, generator)
    # A change after the backup that only a lost journal has leaves no evidence.
    if is_flushed := generator.random() < 0.5:
        cluster.flush_journals()
        with cluster.mount_client() as client:
            client.call_function(make_changes, generator.randrange(1 << 30), 20)
    original = cluster.snapshot_tree()
    listing_path = write_listing_with_acls(cluster.directory / "listing.csv", original)
    damage_and_recover(cluster, generator, original, is_flushed)
    repaired = cluster.snapshot_tree()
    sources = [("--backup", "latest"), ("--listing", listing_path), ("--infer",)]
    commands = [("--yes", *source, *get_key_options(cluster, "nsrebuild")) for source in sources]

    new_paths, modes = restore_with_users(cluster, generator, commands)
    cluster.run_nsrebuild(COMMAND, *commands[-1])  # The other sources' results are evidence for inference.

    tree = cluster.snapshot_tree()
    original_inodes = {entry.inode for entry in original.values() if entry.file_type != stat.S_IFLNK}
    gained_rights = list_inode_rights(tree) - list_inode_rights(original) - list_inode_rights(repaired)
    # The repair reverts the lost changes of surviving inodes, and reports that journal.
    lost_inodes = {entry.inode for entry in repaired.values() if entry.uid == 0} & original_inodes
    checked_inodes = original_inodes if is_flushed else lost_inodes
    paths = {entry.inode: path for path, entry in tree.items()}
    assert [
        (uid, paths[inode], right) for uid, inode, right in gained_rights if inode in checked_inodes
    ] == []
    assert [path for path in new_paths if tree[path].content != posixpath.basename(path).encode()] == []
    assert {path: tree[path].mode for path in modes} == modes

    results = [cluster.query_nsrebuild(COMMAND, *arguments) for arguments in commands]
    assert [row for result in results for row in result["changes"]] == []
    assert cluster.snapshot_tree() == tree
    listed_rows = [
        row for result in results[:2] for key in ("closed", "left_alone", "entries") for row in result[key]
    ]
    listed_inodes = {int(row["inode"], 16) for row in listed_rows}
    for path, entry in original.items():
        if entry.inode in listed_inodes or path not in backed_up or backed_up[path].inode != entry.inode:
            continue
        assert path in tree, f"{path} has neither returned nor got a reason"
        # Below a lost update only inference applies.
        is_guessed = not is_flushed and tree[path].uid == entry.uid and tree[path].mode & 0o077 == 0
        if entry.inode in lost_inodes and path not in modes and not is_guessed:
            assert (get_ownership(tree[path]), tree[path].xattrs) == (
                get_ownership(entry),
                entry.xattrs,
            ), path
