#!/usr/bin/python3
"""Captures the objects that real MDS daemons write, as golden data for the codec tests.

Needs a throwaway cluster with an empty filesystem "cephfs" on the pools cephfs_metadata and cephfs_data, and
two active ranks. It leaves the filesystem failed. The output is zstd-compressed JSON with bytes in hex:

  objects    every object of the metadata and data pools after a journal flush, without file data or logs
  files      what a client saw at that point, as an oracle for the decoded fields
  logs       the journals and purge queues after a second, unflushed workload
  events     per rank, the journal as cephfs-journal-tool decodes it, as an oracle for the decoded events
"""
import argparse
import errno
import json
import os
import re
import stat
import subprocess
import tempfile
import time
from typing import Any, Callable

import cephfs
import rados

RANKS = (0, 1)
EXTRA_POOL = 'cephfs_extra'
LOG_OBJECT_PATTERN = re.compile(r'[2-5][0-9a-f]{2}\.[0-9a-f]{8}')
MDS_OPTIONS = {
    'mds_bal_split_size': '20',
    'mds_bal_merge_size': '2',
    'mds_bal_split_bits': '2',
    'mds_bal_fragment_interval': '1',
    'mds_max_purge_files': '0',  # Keeps deleted files in the purge queue.
}


def run_command(*arguments: str) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True, errors='replace',
                          timeout=120).stdout


def tell_rank(rank: int, *arguments: str) -> Any:
    return json.loads(run_command('ceph', 'tell', f'mds.cephfs:{rank}', *arguments))


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f'timed out waiting until {description}')
        time.sleep(0.5)


def write_file(client: Any, path: bytes, length: int) -> None:
    descriptor = client.open(path, os.O_CREAT | os.O_WRONLY, 0o640)
    client.write(descriptor, b'x' * length, 0)
    client.fsync(descriptor, 0)
    client.close(descriptor)


def create_attributes(client: Any, base: bytes) -> None:
    for name in (b'plain', b'x_head', b'\xff\n not utf-8', b'n' * 255, b'truncated'):
        write_file(client, base + b'/' + name, 1000 + len(name))
    client.truncate(base + b'/truncated', 17)
    client.chown(base + b'/plain', 1234, 5678)
    client.setxattr(base + b'/plain', 'user.sample', b'\x00value', 0)
    client.symlink(b'../target', base + b'/symlink')
    client.mknod(base + b'/fifo', stat.S_IFIFO | 0o600)
    client.mknod(base + b'/device', stat.S_IFCHR | 0o600, 0x103)
    client.mkdir(base + b'/layout', 0o750)
    layout = f'stripe_unit=65536 stripe_count=3 object_size=131072 pool={EXTRA_POOL} pool_namespace=space'
    client.setxattr(base + b'/layout', 'ceph.dir.layout', layout.encode(), 0)
    client.setxattr(base + b'/layout', 'ceph.quota.max_bytes', b'1073741824', 0)
    client.setxattr(base + b'/layout', 'ceph.quota.max_files', b'777', 0)
    write_file(client, base + b'/layout/striped', 500_000)
    client.mkdir(base + b'/case', 0o755)
    try:
        client.setxattr(base + b'/case', 'ceph.dir.casesensitive', b'0', 0)
    except cephfs.Error as error:  # Releases before 20 lack case-insensitive directories.
        if error.errno not in (errno.EINVAL, errno.ENODATA, errno.EOPNOTSUPP):
            raise
    write_file(client, base + b'/case/MixedCase', 1)


def create_fragments(client: Any, base: bytes) -> None:
    client.mkdir(base + b'/large', 0o755)
    for index in range(30):
        write_file(client, base + b'/large/' + b'f' * index + b'\xc3\xa9%d' % index, index + 1)
    wait_until(lambda: len(tell_rank(0, 'dirfrag', 'ls', (base + b'/large').decode())) > 1, 'large is split')


def create_cross_rank_operations(client: Any, base: bytes) -> None:
    remote = base + b'/rank1'
    client.mkdir(remote, 0o755)
    write_file(client, remote + b'/exported', 3)
    client.setxattr(remote, 'ceph.dir.pin', b'1', 0)
    wait_until(lambda: any(subtree['dir']['path'] == remote.decode() and subtree['dir']['is_auth']
                           for subtree in tell_rank(1, 'get', 'subtrees')), 'rank 1 has imported its subtree')
    write_file(client, remote + b'/moved', 5)
    client.rename(remote + b'/moved', base + b'/moved')
    client.mkdir(base + b'/moved_directory', 0o755)
    write_file(client, base + b'/moved_directory/child', 7)
    client.rename(base + b'/moved_directory', remote + b'/moved_directory')
    client.link(base + b'/plain', remote + b'/hard_link')


def create_snapshots_and_deletions(client: Any, base: bytes) -> None:
    directory = base + b'/snapshots'
    client.mkdir(directory, 0o755)
    for name in (b'changed', b'removed'):
        write_file(client, directory + b'/' + name, 11)
    client.mksnap(directory, b'kept', 0o755, {'purpose': 'corpus'})
    client.mkdir(directory + b'/.snap/dropped', 0o755)
    client.chmod(directory + b'/changed', 0o600)
    client.chmod(directory, 0o700)
    client.unlink(directory + b'/removed')
    client.rmdir(directory + b'/.snap/dropped')
    write_file(client, base + b'/deleted', 4242)
    client.unlink(base + b'/deleted')
    client.mkdir(base + b'/deleted_directory', 0o755)
    client.rmdir(base + b'/deleted_directory')


def run_workload(client: Any, base: bytes) -> None:
    client.mkdir(base, 0o755)
    client.setxattr(base, 'ceph.dir.pin', b'0', 0)
    for step in (create_attributes, create_fragments, create_cross_rank_operations,
                 create_snapshots_and_deletions):
        step(client, base)
    client.sync_fs()


def list_files(client: Any, directory: bytes) -> list[dict[str, Any]]:
    handle = client.opendir(directory)
    names = [entry.d_name for entry in iter(lambda: client.readdir(handle), None)]
    client.closedir(handle)
    files = []
    for name in sorted(set(names) - {b'.', b'..'}):
        path = directory + b'/' + name
        status = client.lstat(path)
        files.append({'path': path.hex(), 'inode': status.st_ino, 'mode': status.st_mode,
                      'uid': status.st_uid, 'gid': status.st_gid, 'size': status.st_size,
                      'nlink': status.st_nlink, 'rdev': status.st_rdev,
                      'mtime': int(status.st_mtime.timestamp())})
        if stat.S_ISDIR(status.st_mode):
            files += list_files(client, path)
    return files


def read_objects(cluster: Any, pool: str) -> list[dict[str, Any]]:
    """Returns the objects of all namespaces. File data is omitted."""
    objects = []
    with cluster.open_ioctx(pool) as context:
        context.set_namespace(rados.LIBRADOS_ALL_NSPACES)
        for namespace, name in sorted((entry.nspace, entry.key) for entry in context.list_objects()):
            context.set_namespace(namespace)
            size = context.stat(name)[0]
            entry = {'pool': pool, 'namespace': namespace, 'name': name, 'size': size,
                     'xattrs': {key: value.hex() for key, value in context.get_xattrs(name)}}
            if pool == 'cephfs_metadata':
                entry['data'] = context.read(name, size).hex() if size else ''
                entry['header'], entry['omap'] = read_omap(pool, name)
            objects.append(entry)
    return objects


def read_omap(pool: str, name: str) -> tuple[str, dict[str, str]]:
    """Uses the `rados` tool, because the binding cannot read omap headers or keys that are not UTF-8."""
    def run_rados(*arguments: Any) -> bytes:
        return subprocess.run(['rados', '-p', pool, *arguments], check=True, capture_output=True,
                              timeout=120).stdout

    def read_output_file(*arguments: Any) -> str:
        with tempfile.NamedTemporaryFile() as output:
            run_rados(*arguments, output.name)
            return output.read().hex()

    # A key may contain newlines, but it always ends in a snapshot suffix or a number.
    keys = re.findall(rb'(.*?(?:_head|_[0-9a-f]+|client\.[0-9]+))\n', run_rados('listomapkeys', name), re.S)
    return (read_output_file('getomapheader', name),
            {key.hex(): read_output_file('getomapval', name, key) for key in keys})


def dump_events(rank: int) -> Any:
    with tempfile.NamedTemporaryFile() as output:
        run_command('cephfs-journal-tool', f'--rank=cephfs:{rank}', 'event', 'get', 'json',
                    '--path', output.name)
        return json.loads(output.read().decode(errors='replace'), strict=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument('--conf', required=True, help='ceph.conf of the throwaway cluster')
    parser.add_argument('output_path')
    arguments = parser.parse_args()
    os.environ['CEPH_CONF'] = arguments.conf
    for option, value in MDS_OPTIONS.items():
        run_command('ceph', 'config', 'set', 'mds', option, value)
    run_command('ceph', 'osd', 'pool', 'create', EXTRA_POOL, '8')
    run_command('ceph', 'fs', 'add_data_pool', 'cephfs', EXTRA_POOL)
    corpus: dict[str, Any] = {'release': run_command('ceph-mds', '--version').split()[2]}
    with rados.Rados(conffile=arguments.conf) as cluster:
        client = cephfs.LibCephFS(conffile=arguments.conf)
        client.mount()
        run_workload(client, b'/flushed')
        corpus['files'] = list_files(client, b'/flushed')
        for rank in RANKS * 2:
            tell_rank(rank, 'flush', 'journal')
        corpus['objects'] = [entry for pool in ('cephfs_metadata', 'cephfs_data', EXTRA_POOL)
                             for entry in read_objects(cluster, pool)
                             if not LOG_OBJECT_PATTERN.fullmatch(entry['name'])]
        client.shutdown()
        client = cephfs.LibCephFS(conffile=arguments.conf)
        client.mount()
        run_workload(client, b'/journaled')
        client.shutdown()
        time.sleep(10)  # The MDS writes purge queue items lazily.
        run_command('ceph', 'fs', 'fail', 'cephfs')
        corpus['logs'] = {entry['name']: entry['data'] for entry in read_objects(cluster, 'cephfs_metadata')
                          if LOG_OBJECT_PATTERN.fullmatch(entry['name'])}
    corpus['events'] = [dump_events(rank) for rank in RANKS]
    subprocess.run(['zstd', '-19', '--long', '-qfo', arguments.output_path],
                   input=json.dumps(corpus).encode(), check=True)


if __name__ == '__main__':
    main()
