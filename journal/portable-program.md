# One program for every distribution

## The problem

The only package needed Debian 12's abseil, spdlog, fmt and libfuse by their sonames, and `GLIBCXX_3.4.30`. Sites run
RHEL 9, Rocky, Ubuntu or Ceph's images, and nobody compiles on 640 servers during an outage. librados must be the site's own,
because an older one cannot use newer cephx key types. So a fully static program, or a bundle with our librados, would not connect.

`readelf` showed 15 needed libraries. Now there are 5: librados, libstdc++, libgcc_s, libm and libc. The tarball has 5 MB.

## glibc

We expected to need an older sysroot. Debian 12 has glibc 2.36, but the program's newest symbol version is already 2.34.
A test keeps it so. A build on Debian 13 is not held to that, so its tarball has another name.

## libstdc++

| Option | Result |
|---|---|
| Static, with hidden symbols | Two C++ runtimes in one process. In a 10-line trial, a shared library threw an exception and the program caught it: `std::uncaught_exceptions()` then returned -1 instead of 0. Debian 12's `libstdc++.a` also refers to `arc4random`, of glibc 2.36, for `std::random_device` |
| Static, with exported symbols | Not tried. The site's librados would bind partly to our copy and partly to its own, newer one |
| Shared, limited to the symbol versions of GCC 11 | **Chosen.** librados loads it anyway, so it is no further requirement, and strings, maps and exceptions cross the interface within one runtime |

Only one import was newer than GCC 11: `std::condition_variable::wait`. `--wrap` redirects it to a one-line call of
`pthread_cond_wait`. Once, by hand, the program ran with `LD_BIND_NOW=1` on conda-forge's glibc 2.34 and libstdc++ 11.2, with a
generated stub for librados, up to the refusal of that stub.

## The other libraries

Debian has static archives of abseil, libfuse, xxhash and zstd, but not of fmt and spdlog. Their header-only modes would compile
both in each of about 200 source files. Two small files compile them once from their `-inl.h` headers instead, and no compile option changed.

Shipping the shared libraries beside the program, with an `$ORIGIN` run path, was rejected: a process loads one library per soname,
so Ceph's libraries would get our copies. It would also not be one file.

The static libfuse calls `mount` itself as root. Otherwise it runs the host's `fusermount3`, which is set-user-ID and cannot be bundled.
That path was not run, because only root could open `/dev/fuse` on the test host.

All programs and tests link the same archives, so the whole test suite runs the code that is packaged.

## Exported symbols

A program's exports take precedence over a library's own definitions. Our first guess was that `--exclude-libs,ALL` hides enough.
The test passed with mold, and failed with GNU ld, which also exports what the dependencies of librados refer to: 304 symbols of fmt and
61 of Boost, from inline code in our own objects. The libraries of Ceph 18 would have bound 23 of them, such as the type information
of `boost::system::error_category`, to Boost 1.74's. Both recoveries on Ceph 18 passed regardless, so only a test of the symbols finds this.
A version script now hides everything. Copied variables, such as `buffer::list::always_empty_bptr`, must stay exported, and do.
So must the ten functions of the program's `malloc` ([one-host-time.md](one-host-time.md)).

## The packages

CPack writes the RPM and the Debian packages. GNU tar writes the tarball, to make root the owner whoever builds it. `rpmbuild` stripped the
program a second time, which the comparison of the three formats found. The licences are Debian's copyright files of the linked
versions, collected at build time, so they cannot go stale; a test derives the required ones from the link command.

The README's links were broken because `docs/` was flattened and the image left out. Rewriting links at installation would need a
Markdown parser. The documents now keep the repository's layout, with `journal/` (1.7 MB), to which they link.

Packaging takes about 35 s of one core, beside the linters. The two recoveries take about 10 s each per release.
The Debian 13 root reads the host's packages through a bind mount, so no second cluster setup was needed.
