"""Runs a container's command with the mounts and rights that it declares, without a container engine."""

import contextlib
import dataclasses
import os
import subprocess

import pytest

from .process import NSREBUILD

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for a mount namespace")

# The image is a read-only view of this host's root, with nsrebuild in /usr/local/bin. In a chroot, the
# propagation of / cannot be changed, so each bind mount is made private before another one is put below it.
START_SCRIPT = """
root=$1 program=$2 volume=$3 mount_path=$4 host_root=$5 host_paths=$6; shift 6
mount --bind --make-private "$root" "$root"
mount --bind --make-private / "$root"
mount -t proc proc "$root/proc"
mount -t tmpfs -o mode=755 tmpfs "$root/var/lib"
mount -t tmpfs -o mode=755 tmpfs "$root/dev"
for path in $host_paths; do
  mkdir -p "$root$path"
  mount --bind --make-private "$host_root$path" "$root$path"
done
for name in null urandom; do
  touch "$root/dev/$name"
  mount --bind "/dev/$name" "$root/dev/$name"
done
mount -t tmpfs -o mode=755 tmpfs "$root/usr/local/bin"
install -m 755 "$program" "$root/usr/local/bin"
mount --bind -o ro "$volume" "$root$mount_path"
mount -o remount,bind,ro "$root"
exec chroot "$root" "$@"
"""


@dataclasses.dataclass
class Container:
    """It has a read-only root and volume, no Linux capability, and no way to gain one."""

    command: list
    environment: dict
    user_id: int
    group_id: int
    mount_path: str
    files: dict  # The volume's contents, by name.
    file_owner: tuple  # The user id and the group id.
    file_mode: int
    host_paths: list  # The directories that it has from the host.


@contextlib.contextmanager
def run_container(container, directory, host_root=""):
    """Yields a Popen, whose output goes to its `log_path`. It uses this process's network.

    `host_root` is a stand-in for the host's root directory.
    """
    root, volume, log_path = directory / "root", directory / "volume", directory / "container.log"
    root.mkdir()
    volume.mkdir()
    volume.chmod(0o755)
    for name, text in container.files.items():
        (volume / name).write_text(text)
        os.chown(volume / name, *container.file_owner)
        (volume / name).chmod(container.file_mode)
    rights = [f"--reuid={container.user_id}", f"--regid={container.group_id}", "--clear-groups"]
    rights += ["--no-new-privs", "--bounding-set=-all", "--inh-caps=-all"]
    with log_path.open("wb") as log_file:
        process = subprocess.Popen(
            ["unshare", "--mount", "--propagation=unchanged", "sh", "-ec", START_SCRIPT, "sh", root]
            + [NSREBUILD, volume, container.mount_path, host_root, " ".join(container.host_paths)]
            + ["setpriv", *rights, *container.command],
            env={"PATH": "/usr/local/bin:/usr/sbin:/usr/bin", **container.environment},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
        )
    process.log_path = log_path
    try:
        yield process
    finally:
        process.kill()
        process.wait()
