"""Hosts with their own /etc, /run, /mnt and /usr/local, which share this process's network.

They run neither sshd nor systemd, so `clush` and `systemctl` are stand-ins that know what the runbook uses.
"""

import contextlib
import subprocess
from pathlib import Path

from .process import run_program

# As in container.py, the propagation of / cannot be changed in a chroot.
START_SCRIPT = """
root=$1/root
mount --bind --make-private "$root" "$root"
mount --rbind --make-rprivate / "$root"
if [ $$ = 1 ]; then mount -t proc proc "$root/proc"; fi
mount --bind "$1/etc" "$root/etc"
for path in run mnt usr/local; do mount -t tmpfs -o mode=755 tmpfs "$root/$path"; done
exec chroot "$root" sh -c 'echo started; exec sleep infinity'
"""
CLUSH_SCRIPT = """#!/bin/bash -e
[[ $1 == -w ]]
enter_host=$(dirname "$0")/enter-${2#@}
shift 2
if [[ $1 != -p ]]; then exec "$enter_host" "$*"; fi
[[ $2 == --copy ]]
tar --create --absolute-names "$3" | "$enter_host" 'tar --extract --absolute-names'
"""
# It runs the command line of the installed unit, as root.
SYSTEMCTL_SCRIPT = """#!/bin/bash -e
[[ $1 == start ]]
unit=$(sed "s/%i/${2#*@}/" "/usr/local/lib/systemd/system/${2%@*}@.service")
export CREDENTIALS_DIRECTORY=/run
cp "$(sed -n 's/^LoadCredential=keyring://p' <<<"$unit")" /run/keyring
trap '' HUP
setsid bash -c "$(sed -n 's/^ExecStart=//p' <<<"$unit")" </dev/null &>/run/agent.log &
"""


def write_script(path, text):
    path.write_text(text)
    path.chmod(0o755)


class Hosts(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.script_directory = directory / "bin"
        self.script_directory.mkdir()
        write_script(self.script_directory / "clush", CLUSH_SCRIPT)
        write_script(self.script_directory / "systemctl", SYSTEMCTL_SCRIPT)

    def start_host(self, name, etc_files, runs_daemons=True):
        """`etc_files` has the contents of files by their path below /etc.

        A host that `runs_daemons` has a PID namespace, which ends them, and so cannot use clush.
        """
        directory = self.directory / name
        (directory / "root").mkdir(parents=True)
        (directory / "home").mkdir()
        run_program("cp", "--archive", "/etc", directory)
        run_program("rm", "-rf", directory / "etc/ceph")
        (directory / "etc/ceph").mkdir()
        for path, text in etc_files.items():
            (directory / "etc" / path).write_text(text)
        command = ["unshare", "--mount", "--propagation=unchanged", "--kill-child", *["--pid"] * runs_daemons]
        command += ["sh", "-ec", START_SCRIPT, "sh", directory]
        process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.enter_context(process)
        self.callback(process.kill)
        assert process.stdout.readline() == b"started\n"
        init_pid = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().strip()
        search_path = f"{self.script_directory}:/usr/local/bin:/usr/sbin:/usr/bin"
        write_script(
            self.get_entry_script(name),
            f'#!/bin/sh\nexec nsenter --target {init_pid} --mount --pid --root env --chdir={directory}/home '
            f'--ignore-environment PATH={search_path} bash -ec "$1"\n',
        )

    def get_entry_script(self, name):
        """Returns a program that runs its argument as a shell command on the host."""
        return self.script_directory / f"enter-{name}"

    def run_command(self, name, command, **options):
        return run_program(self.get_entry_script(name), command, **options)
