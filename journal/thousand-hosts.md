# The stand-in on 1,000 hosts

## The questions

One machine cannot answer these, and the [rehearsal](rehearsal.md) had 31 hosts:

1. Is the tree right at the brief's size, by the ground truth and by a stock MDS?
2. How long does the recovery take when each stage waits for the slowest of 1,000 hosts, and where does that time go?
3. Do the brief's faults change the digest or the audit log, and how much time do they add?

The pool of machines refused more than 500 hosts. The run keeps the brief's 200 million objects and damage counts, and one core per host, so each
host has twice the stand-in's load.
