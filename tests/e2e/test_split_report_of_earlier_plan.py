"""`report --split-by` does not trust the readers of release 0.4.0, which ignore ACLs and former locations."""

import json

import pytest

from harness import golden
from test_report_privacy import GROUP, PRIVATE_NAME, USER, lose_dirfrags

WARNING = "findings of another release are on no page"


def write_reports(cluster, *options):
    """Returns stderr, and the text of all CSV files."""
    directory = cluster.directory / "letters"
    result = cluster.run_nsrebuild("report", f"--output={directory}/", *options)
    return result.stderr, "".join(path.read_text() for path in directory.glob("*.csv"))


def test_job_of_that_release_gives_no_path_to_anybody(cluster):
    golden.import_state(cluster, golden.extract_archive(cluster, "engine-format-2") / "repaired")
    assert any(record.get("readers") for record in cluster.read_audit_log())
    warnings, rows = write_reports(cluster, "--split-by=owner")
    assert '"/' not in rows
    assert WARNING in warnings
    assert '"/' in write_reports(cluster)[1]


@pytest.mark.parametrize("has_version", [True, False])
def test_export_needs_the_version_of_its_readers(cluster, has_version):
    paths = "/study/", "/study/run/", f"/study/run/{PRIVATE_NAME}"
    lose_dirfrags(cluster, [(path, USER, GROUP, 0o750) for path in paths], ["/study/run"])
    cluster.run_nsrebuild("plan")
    records = cluster.read_audit_log()
    for record in [] if has_version else records:
        record.pop("readers_version", None)
    export_path = cluster.directory / "audit.jsonl"
    export_path.write_text("\n".join(map(json.dumps, records)))
    warnings, rows = write_reports(cluster, "--split-by=group", "--from-audit", export_path)
    assert (PRIVATE_NAME in rows, WARNING in warnings) == (has_version, not has_version)
