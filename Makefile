# make          builds build/nsrebuild and build/nsrebuild-lab
# make demo     damages and recovers a throwaway Ceph cluster
# make test     runs the unit tests and the end-to-end tests
# make test-ceph-18  builds and runs the same tests on Ceph 18, in a Debian 13 root below build-debian-13
# make package  writes a tarball, an RPM and the Debian packages to build/packages
# make install  installs the files of the package nsrebuild below PREFIX, and honours DESTDIR
# make bench    times the stock procedure and nsrebuild; BENCH_OPTIONS=--help lists the options
# make lint     runs the formatter check and the linters
# make fuzz     fuzzes each decoder for FUZZ_SECONDS
# Each first installs the Debian packages of packaging/packages.txt that it needs.

# A compiler process takes up to 1 GiB.
JOBS ?= $(shell packaging/count-jobs 1024)
PREFIX ?= /usr/local
FUZZ_SECONDS ?= 600
NINJA = ninja -C build -j$(JOBS)

.PHONY: all demo test test-ceph-18 test-programs unit-test scale-test e2e-test package install bench lint fuzz clean
.NOTPARALLEL:

all: configure-build
	$(NINJA) nsrebuild nsrebuild-lab

# The suffix is a group of packaging/packages.txt.
configure-%:
	@packaging/install-packages $*
	@test -e build/build.ninja || cmake -S . -B build -G Ninja

demo: configure-cluster all
	/usr/bin/python3 tests/e2e/demo.py

test: unit-test e2e-test

# One test runs this host's packages in the root.
test-ceph-18: package
	tests/run-in-debian-13 make test JOBS=$(JOBS)

test-programs: configure-test
	$(NINJA) all packages

unit-test: test-programs
	tests/run-unit
	tests/run-histories-without-shortcuts

scale-test: test-programs
	build/scale-tests

e2e-test: test-programs
	tests/run-e2e --durations=20 $(E2E_OPTIONS)

package: configure-build
	$(NINJA) packages

install: configure-build
	$(NINJA) installed-files
	cmake --install build --prefix '$(PREFIX)' --component nsrebuild

bench: configure-cluster
	$(NINJA)
	/usr/bin/python3 bench/run_benchmark.py $(BENCH_OPTIONS)

lint: configure-test
	$(NINJA) build.ninja
	.ci/lint

fuzz: configure-test
	tests/fuzz/run $(FUZZ_SECONDS)

# build-debian-13 belongs to root.
clean:
	rm -rf build
	test ! -e build-debian-13 || $$(test "$$(id -u)" = 0 || echo sudo) rm -rf --one-file-system build-debian-13
