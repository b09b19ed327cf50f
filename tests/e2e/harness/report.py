"""Reads the CSV files of `nsrebuild report`."""

import csv


def read_csv(path):
    with open(path, newline="") as csv_file:
        return list(csv.DictReader(csv_file))


def read_report_rows(cluster, code=None):
    """Returns the rows of a new report's CSV file of findings, or only those with `code`."""
    files = cluster.query_nsrebuild("report", "--output", cluster.directory / "report.html")
    return [row for row in read_csv(files["findings_csv"]) if code in (None, row["code"])]


def list_reported_paths(cluster, code):
    return sorted(row["path"] for row in read_report_rows(cluster, code))
