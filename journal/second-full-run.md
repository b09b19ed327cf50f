# Halving the full-size recovery

## The questions

The simulation has no replicas, disks or monitors, and on one machine every request is local. So only many machines can answer these:

1. On 64 one-core hosts with the full run's load per host: what did the bug fixes after 0.4.0 cost, what does each speed change gain, and do pins below cycles and a bad copy still recover?
2. On 496 hosts with 200 million objects: does the recovery take half of 0.4.0's time on the same hosts, is its tree right, and do the faults add at most 60 s?
