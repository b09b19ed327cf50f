"""Drives real Ceph daemons, real clients and the built programs. docs/testing.md describes its use."""
