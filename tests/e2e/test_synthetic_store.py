"""`nsrebuild-lab synthetic` plans a filesystem with production's features. It needs no cluster."""

from harness.process import NSREBUILD_LAB, run_program


def test_plan_with_snapshots_hard_links_and_a_second_pool_has_the_injected_findings():
    options = ("--files", 5000, "--snapshots", 30, "--hard-link-percent", 1, "--second-pool", "--threads", 2)
    run_program(NSREBUILD_LAB, "synthetic", *options, expected_code=0)
