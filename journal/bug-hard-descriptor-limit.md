# A low hard limit on file descriptors crashed a process

**Found** by CI: the agent of `test_agent_with_few_free_file_descriptors` once died of SIGSEGV in librados's `NetworkStack::stop`. `prlimit --nofile=64 nsrebuild preflight` then repeated that on 32 CPUs.

**Cause.** A process connects up to 8 librados instances in the background. One that runs out of descriptors meanwhile crashes in its own shutdown. The [earlier fix](bug-descriptor-limit.md) only raised the soft limit.

**Fix.** A process opens one instance for every 128 descriptors of its hard limit, and at least one. An agent reports that it is ready only once all have connected.

**Cost.** None with a hard limit of 1,024 or more.

**Test.** `test_hard_descriptor_limit_below_the_need_of_all_librados_clients`, which fails without the fix.
