"""The specifications of `agent-spec`, from the runbook's commands. Neither cephadm nor Kubernetes runs here.

Ceph's own classes parse the one, and the models of Kubernetes' Python client check the fields of the other.
"""

import dataclasses
import json
import os
import re
import shlex
import signal
import uuid

import kubernetes.client
import pytest
import yaml
from ceph.deployment.service_spec import ServiceSpec

from harness.checks import assert_usable
from harness.container import Container, needs_root, run_container
from harness.faults import EXIT_REFUSED
from harness.process import wait_until
from harness.tree import DATA_FIELDS, assert_trees_equal
from test_refusals import create_damaged_filesystem
from test_runbook import SOURCE_DIRECTORY, configure_keyrings, run_section

EXIT_USAGE = 2
CEPH_USER_ID = 167
IMAGE = "registry.example/nsrebuild:1"
SECRET = "the key of a monitor"
# The first one is root's device.
SECRET_PATHS = ("dev/sda", "var/lib/ceph/keyring", "var/lib/rook/keyring")
SCALAR_TYPES = {"str": str, "int": int, "bool": bool, "object": object}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(cephx=True)
    configure_keyrings(cluster)
    return cluster


def read_runbook_commands(format_name):
    """Returns the arguments after --fs and the consumer, for each pipeline that starts with `agent-spec`."""
    pattern = rf'^nsrebuild agent-spec --fs "\$FS" (--format {format_name} .*) \| (.*)$'
    runbook = (SOURCE_DIRECTORY / "docs/runbook.md").read_text().replace("$IMAGE", IMAGE)
    return [(shlex.split(words), consumer) for words, consumer in re.findall(pattern, runbook, re.MULTILINE)]


def check_kubernetes_value(value, type_name):
    """Fails on an unknown field, a wrong type, or a missing required field."""
    if type_name in SCALAR_TYPES:
        assert isinstance(value, SCALAR_TYPES[type_name]), (value, type_name)
    elif match := re.fullmatch(r"list\[(.*)\]|dict[(\[]str, (.*)[)\]]", type_name):
        assert isinstance(value, list if match[1] else dict), (value, type_name)
        for item in value if match[1] else value.values():
            check_kubernetes_value(item, match[1] or match[2])
    else:
        model = getattr(kubernetes.client, type_name)
        attributes = {field: attribute for attribute, field in model.attribute_map.items()}
        model(**{attributes[field]: item for field, item in value.items()})
        for field, item in value.items():
            check_kubernetes_value(item, model.openapi_types[attributes[field]])


def list_entrypoint_arguments(service):
    """Ceph 16 keeps each argument as a string. Ceph 18 wraps it in an ArgumentSpec, which splits it."""
    items = service.extra_entrypoint_args
    return [word for item in items for word in ([item] if isinstance(item, str) else item.to_args())]


def parse_cephadm_container(text):
    service = ServiceSpec.from_json(yaml.safe_load(text))
    service.validate()
    host_mounts = {path: mount for path, mount in service.volume_mounts.items() if path.startswith("/")}
    assert (service.image, service.privileged) == (IMAGE, bool(host_mounts))
    assert f'ceph orch rm "{service.service_name()}"' in (
        (SOURCE_DIRECTORY / "docs/runbook.md").read_text().replace("$FS", "cephfs")
    )
    options = dict(argument.partition("=")[::2] for argument in service.args)
    assert (options["--net"], options["--cap-drop"], options["--read-only"]) == ("host", "ALL", "")
    ((directory, mount),) = service.volume_mounts.items() - host_mounts.items()
    assert service.dirs == [directory]
    user_id, group_id = map(int, options["--user"].split(":"))
    return Container(
        command=[service.entrypoint, *list_entrypoint_arguments(service)],
        environment={},
        user_id=user_id,
        group_id=group_id,
        mount_path=mount.removesuffix(":ro,z"),
        files={path.removeprefix(f"{directory}/"): text for path, text in service.files.items()},
        file_owner=(service.uid, service.gid),
        file_mode=0o600,
        host_paths=list(host_mounts),
    )


def parse_kubernetes_container(text):
    secret, daemon_set = json.loads(text)["items"]
    for item in (secret, daemon_set):
        check_kubernetes_value(item, "V1" + item["kind"])
        assert re.fullmatch(r"[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?", item["metadata"]["name"])
    template = daemon_set["spec"]["template"]
    assert daemon_set["spec"]["selector"]["matchLabels"] == template["metadata"]["labels"]
    pod = template["spec"]
    (container,), (volume, *_), rights = pod["containers"], pod["volumes"], pod["securityContext"]
    (mount, *host_mounts), (variable,) = container["volumeMounts"], container["env"]
    assert (mount["name"], volume["secret"]["secretName"]) == (volume["name"], secret["metadata"]["name"])
    assert (container["image"], variable["valueFrom"]["fieldRef"]["fieldPath"]) == (IMAGE, "spec.nodeName")
    command = container["command"] + container["args"]
    assert not re.search(r"\$[($]", " ".join(command)), "Kubernetes would expand it"
    return Container(
        command=command,
        environment={variable["name"]: "node1.example.org"},
        user_id=rights["runAsUser"],
        group_id=rights["runAsGroup"],
        mount_path=mount["mountPath"],
        files=secret["stringData"],
        file_owner=(0, rights["fsGroup"]),
        file_mode=volume["secret"]["defaultMode"],
        host_paths=[item["mountPath"] for item in host_mounts],
    )


@needs_root
@pytest.mark.parametrize(
    "format_name, consumers, parse_container",
    [
        ("cephadm", ["ceph orch apply -i -"], parse_cephadm_container),
        ("kubernetes", ["kubectl apply -f -", "kubectl delete -f -"], parse_kubernetes_container),
    ],
    ids=["cephadm", "kubernetes"],
)
def test_container_serves_a_recovery(cluster, tmp_path, format_name, consumers, parse_container):
    expected = create_damaged_filesystem(cluster)
    run_section(cluster, "Create the keys")
    commands = read_runbook_commands(format_name)
    assert [consumer for _, consumer in commands] == consumers
    (text,) = {cluster.run_nsrebuild("agent-spec", *words, "--threads", 2).stdout for words, _ in commands}

    with run_container(parse_container(text), tmp_path) as agent:
        wait_until(lambda: agent.poll() is not None or "is ready" in agent.log_path.read_text(), "it starts")
        assert agent.poll() is None, agent.log_path.read_text()
        cluster.recover_filesystem("--id", "nsrebuild")
        agent.send_signal(signal.SIGTERM)
        assert agent.wait(timeout=120) == 0
    log = agent.log_path.read_text()
    assert "serving job" in log and "warn" not in log
    assert format_name == "cephadm" or "node1-example-org" in log
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


def create_host_root(cluster):
    """Returns a stand-in for the root of a server with osd.0, with the owners that Ceph's tools set."""
    root = cluster.directory / "host"
    for path in (root / "dev", root / "var/lib/ceph", root / "var/lib/rook"):
        path.mkdir(parents=True)
        path.chmod(0o755)
    os.link((cluster.directory / "osd.0/block").resolve(), root / "dev/dm-0")
    for path in SECRET_PATHS:
        (root / path).write_text(SECRET)
        (root / path).chmod(0o600)
    for path in ("dev/dm-0", *SECRET_PATHS[1:]):
        os.chown(root / path, CEPH_USER_ID, CEPH_USER_ID)
    return root


def prepare_device_container(cluster, format_name):
    run_section(cluster, "Create the keys")
    options = ("--format", format_name, "--image", IMAGE, "--threads", 2, "--device-access")
    parse_container = parse_cephadm_container if format_name == "cephadm" else parse_kubernetes_container
    return parse_container(cluster.run_nsrebuild("agent-spec", *options).stdout)


def read_in_container(container, directory, host_root, paths):
    """Returns the first 4 KiB of each file that the container can read."""
    container = dataclasses.replace(container, command=["head", "--bytes=4096", *paths])
    with run_container(container, directory, host_root) as process:
        process.wait(timeout=120)
    return process.log_path.read_text(errors="replace")


@needs_root
@pytest.mark.parametrize("format_name", ["cephadm", "kubernetes"])
def test_container_with_device_access_reads_the_devices(cluster, tmp_path, format_name):
    """The command itself has no device access. The OSD's device is a regular file."""
    expected = create_damaged_filesystem(cluster)
    container = prepare_device_container(cluster, format_name)
    with run_container(container, tmp_path, create_host_root(cluster)) as agent:
        wait_until(lambda: agent.poll() is not None or "is ready" in agent.log_path.read_text(), "it starts")
        assert agent.poll() is None, agent.log_path.read_text()
        cluster.recover_filesystem("--id", "nsrebuild", "--scan-path", "device")
    assert cluster.query_nsrebuild("status")["scan"]["device_decoded_object_count"] > 0
    assert_trees_equal(assert_usable(cluster), expected, DATA_FIELDS)


@needs_root
@pytest.mark.parametrize("format_name", ["cephadm", "kubernetes"])
def test_container_with_device_access_reads_no_other_file_of_the_server(cluster, tmp_path, format_name):
    container = prepare_device_container(cluster, format_name)
    paths = [f"/{path}" for path in ("dev/dm-0", *SECRET_PATHS)]
    output = read_in_container(container, tmp_path, create_host_root(cluster), paths)
    assert "bluestore block device" in output and SECRET not in output


@needs_root
def test_container_with_device_access_cannot_read_the_key_of_an_osd(cluster, tmp_path):
    """ceph-volume passes the key to --mkfs in the same way."""
    host_root, directory = create_host_root(cluster), cluster.directory / "new-osd"
    directory.mkdir()
    key = cluster.run_tool("ceph-authtool", "--gen-print-key").stdout.strip()
    options = ("--id", 1, "--osd-data", directory, "--osd-uuid", uuid.uuid4(), "--no-mon-config")
    cluster.run_tool("ceph-osd", "--mkfs", "--keyfile", "-", *options, stdin_text=key)
    os.link(directory / "block", host_root / "dev/dm-1")
    os.chown(host_root / "dev/dm-1", CEPH_USER_ID, CEPH_USER_ID)
    container = prepare_device_container(cluster, "cephadm")
    output = read_in_container(container, tmp_path, host_root, ["/dev/dm-1"])
    assert "bluestore block device" in output
    assert key not in output, "the container has read the OSD's key"


def test_options_reach_the_specification(cluster, tmp_path):
    cluster.run_tool("ceph", "fs", "flag", "set", "enable_multiple", "true", "--yes-i-really-mean-it")
    for pool_name in ("other_metadata", "other_data"):
        cluster.run_monitor_command("osd pool create", pool=pool_name, pg_num=1)
    cluster.filesystem_name = "Home_FS.2"
    cluster.run_tool("ceph", "fs", "new", cluster.filesystem_name, "other_metadata", "other_data")
    cluster.run_nsrebuild("create-keys", "--output-directory", tmp_path, "--state-pool", "spare")
    options = ("--image", IMAGE, "--state-pool", "spare", "--memory-limit", "2GiB", "--max-ops", 50)
    expected_words = {"--fs=Home_FS.2", "--state-pool=spare", f"--memory-limit={2 << 30}", "--max-ops=50"}

    text = cluster.run_nsrebuild("agent-spec", "--format", "cephadm", "--label", "osd", *options).stdout
    service = ServiceSpec.from_json(yaml.safe_load(text))
    service.validate()
    assert service.placement.label == "osd" and expected_words < set(list_entrypoint_arguments(service))

    options += ("--label", "role=storage", "--namespace", "ceph")
    text = cluster.run_nsrebuild("agent-spec", "--format", "kubernetes", *options).stdout
    assert expected_words < set(parse_kubernetes_container(text).command)
    items = json.loads(text)["items"]
    assert [item["metadata"]["namespace"] for item in items] == ["ceph", "ceph"]
    assert items[1]["spec"]["template"]["spec"]["nodeSelector"] == {"role": "storage"}
    assert "privileged" not in text and "hostPath" not in text

    options = ("--image", IMAGE, "--state-pool", "spare", "--device-access")
    text = cluster.run_nsrebuild("agent-spec", "--format", "cephadm", *options).stdout
    service = ServiceSpec.from_json(yaml.safe_load(text))
    service.validate()
    assert service.privileged and "--user=167:167" in service.args
    assert service.volume_mounts["/dev"] == "/dev"

    text = cluster.run_nsrebuild("agent-spec", "--format", "kubernetes", *options).stdout
    _, daemon_set = json.loads(text)["items"]
    check_kubernetes_value(daemon_set, "V1DaemonSet")
    pod = daemon_set["spec"]["template"]["spec"]
    (container,) = pod["containers"]
    rights = container["securityContext"]
    assert rights["privileged"] and rights.get("allowPrivilegeEscalation", True), "the API refuses false"
    host_paths = {volume["name"]: volume["hostPath"]["path"] for volume in pod["volumes"][1:]}
    assert host_paths == {mount["name"]: mount["mountPath"] for mount in container["volumeMounts"][1:]}
    assert set(host_paths.values()) == {"/dev"}


def test_refusal_prints_no_specification(cluster):
    def read_refusal(expected_code, format_name, *arguments, image=IMAGE):
        arguments += ("--format", format_name, "--image", image)
        result = cluster.run_nsrebuild("agent-spec", *arguments, expected_code=expected_code)
        assert result.stdout == ""
        return result.stderr

    assert "does not exist; run `nsrebuild create-keys --fs cephfs`" in read_refusal(EXIT_REFUSED, "cephadm")
    run_section(cluster, "Create the keys")
    assert "create-keys --fs cephfs --state-pool spare" in read_refusal(
        EXIT_REFUSED, "cephadm", "--state-pool", "spare"
    )
    assert "monitor capability" in read_refusal(EXIT_REFUSED, "cephadm", "--id", "nsrebuild-reader")
    assert "kubernetes" in read_refusal(EXIT_USAGE, "json")
    assert "the image" in read_refusal(EXIT_USAGE, "cephadm", image="")
    assert "--namespace" in read_refusal(EXIT_USAGE, "cephadm", "--namespace", "ceph")
    assert "KEY=VALUE" in read_refusal(EXIT_USAGE, "kubernetes", "--label", "osd")
