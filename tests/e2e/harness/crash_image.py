"""A crash image: the compressed checkpoint of a crashed cluster, with its history and its seed's state."""

import json

from harness.cluster import Cluster
from harness.process import get_ceph_major_version, run_program
from harness.scenario import Scenario

STATE_FILE = "scenario.json"
# ceph.conf is absent, so that the lab gives each copy its own paths and monitor port.
MEMBERS = ("checkpoint", "cluster.json", "keyring", "log/history.log", "log/history.pickle", STATE_FILE)


def save_crash_image(scenario, seed, image_path):
    directory = scenario.cluster.directory
    state = {"seed": seed, "ceph_major_version": get_ceph_major_version(), **scenario.get_state()}
    (directory / STATE_FILE).write_text(json.dumps(state))
    image_path.parent.mkdir(parents=True, exist_ok=True)
    compressor = "--use-compress-program=zstd -15 --long=27"
    run_program("tar", "--create", "--sparse", compressor, "--file", image_path, "-C", directory, *MEMBERS)


def load_crash_image(image_path, directory):
    """Extracts the image into the empty `directory`. Returns its Scenario and seed, and starts no daemon."""
    run_program("tar", "--extract", "--zstd", "--no-same-owner", "--file", image_path, "-C", directory)
    (directory / "run").mkdir()
    state = json.loads((directory / STATE_FILE).read_text())
    version, installed_version = state["ceph_major_version"], get_ceph_major_version()
    if version != installed_version:
        raise ValueError(f"{image_path} needs Ceph {version}, but Ceph {installed_version} is installed")
    return Scenario.restore_state(Cluster.attach_directory(directory), state), state["seed"]
