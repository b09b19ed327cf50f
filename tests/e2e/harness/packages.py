"""Finding and extracting the files of `make package`."""

from harness.process import BUILD_DIRECTORY, run_program

PACKAGE_DIRECTORY = BUILD_DIRECTORY / "packages"


def find_package(directory, package_format):
    """`package_format` is "deb", "rpm" or "tar.gz"."""
    paths = list(directory.glob(f"nsrebuild[-_][0-9]*.{package_format}"))
    assert len(paths) == 1, f"{directory} has {len(paths)} {package_format} packages; run `make package`"
    return paths[0]


def extract_package(package, root):
    """Returns `root`, which then has usr/bin/nsrebuild."""
    (root / "usr").mkdir(parents=True)
    if package.suffix == ".deb":
        run_program("dpkg-deb", "--extract", package, root)
    elif package.suffix == ".rpm":
        # cpio exits at the archive's trailer, and rpm2cpio would get SIGPIPE for the padding after it.
        script = 'rpm2cpio "$0" | { cpio --extract --make-directories && cat >/dev/null; }'
        run_program("bash", "-o", "pipefail", "-c", script, package, cwd=root)
    else:
        run_program("tar", "--extract", "--strip-components=1", "--file", package, cwd=root / "usr")
    return root
