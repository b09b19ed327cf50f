# The soft limit on file descriptors crashes a process (S1)

**Found by** a reviewer, by reading, and reproduced by a tester; both are models. With few free descriptors, `plan` aborted inside
librados or printed nothing.

**Cause.** Each of up to 8 librados clients has a socket for each OSD, and the usual soft limit is 1,024.

**Fix.** The client pool raises the soft limit to the hard one, and the agent's unit sets `LimitNOFILE`. An agent whose hard limit
is too low [no longer fails the job](bug-broken-agent.md). A command with a hard limit that low is not covered.

**Cost.** None.

**Test.** `test_soft_descriptor_limit_below_the_socket_count`.
