"""A genomics site of about 3,000 entries on four ranks: private homes, shared projects and scratch space."""

import posixpath

from harness.access_model import ACCESS_ACL, DEFAULT_ACL, NAMED_GROUP, encode_acl
from harness.restore import create_entries

RANK_COUNT = 4
PROJECT_GIDS = {"cancer": 2001, "raredisease": 2002, "microbiome": 2003, "popgen": 2004}
CORE_GID = 2100
USERS = [(f"u{index}", 1001 + index, list(PROJECT_GIDS)[index // 2]) for index in range(8)]
# The first member of each project is also in the core facility, which may read two of the projects.
ACCOUNTS = {uid: [PROJECT_GIDS[project], *[CORE_GID] * (uid % 2)] for _, uid, project in USERS}
PACKAGE_FILES = ["bin/tool", *(f"lib/m{index}.py" for index in range(9))]
TASK_FILES = [".command.sh", ".command.log", ".exitcode", "out.bam", "out.vcf"]


def list_pins():
    pins = {f"/projects/{project}": rank for rank, project in enumerate(PROJECT_GIDS)}
    return pins | {f"/home/{name}": uid % RANK_COUNT for name, uid, _ in USERS}


def create_user_files(filesystem, uid, gid, modes_by_path):
    """Creates the missing directories too, as with umask 002."""
    for path, mode in modes_by_path.items():
        missing = []
        while not filesystem.path_exists(parent := posixpath.dirname(missing[-1] if missing else path)):
            missing.append(parent)
        for directory in reversed(missing):
            filesystem.mkdir(directory, 0o775)
            filesystem.chown(directory, uid, gid)
        create_entries(filesystem, [(path, uid, gid, mode)])


def run_tasks(filesystem, numbers):
    for name, uid, project in USERS:
        work = f"/projects/{project}/{name}/work" if uid % 2 else f"/scratch/{name}/work"
        paths = [f"{work}/{number % 4}/task{number}/{file}" for number in numbers for file in TASK_FILES]
        create_user_files(filesystem, uid, PROJECT_GIDS[project], dict.fromkeys(paths, 0o664))


def create_site(filesystem):
    create_entries(filesystem, [(f"/{name}/", 0, 0, 0o755) for name in ("projects", "home", "scratch")])
    for index, (project, gid) in enumerate(PROJECT_GIDS.items()):
        create_entries(filesystem, [(f"/projects/{project}/", 0, gid, 0o2770)])
        for name in (ACCESS_ACL, DEFAULT_ACL) if index < 2 else ():
            filesystem.setxattr(
                f"/projects/{project}", name, encode_acl(7, 7, 0, (NAMED_GROUP, 5, CORE_GID)), 0
            )
    for name, uid, project in USERS:
        home, gid = f"/home/{name}", PROJECT_GIDS[project]
        directories = {f"{home}/": 0o700, f"{home}/.ssh/": 0o700, f"/scratch/{name}/": 0o750}
        create_entries(filesystem, [(path, uid, gid, mode) for path, mode in directories.items()])
        package_paths = [f"p{index}/{path}" for index in range(5) for path in PACKAGE_FILES]
        files = {f"{home}/conda/pkgs/{path}": 0o664 for path in package_paths}
        files |= {
            f"{home}/conda/envs/p{index}/{part}/.keep": 0o664 for index in range(5) for part in ("bin", "lib")
        }
        files |= {
            f"/projects/{project}/{name}/notes/n{index}.md": 0o664 if index % 4 else 0o600
            for index in range(40)
        }
        create_user_files(filesystem, uid, gid, files | {f"{home}/.ssh/id_ed25519": 0o600})
        for path in package_paths:
            filesystem.link(f"{home}/conda/pkgs/{path}", f"{home}/conda/envs/{path}")
    run_tasks(filesystem, range(28))
