# make       builds build/nsrebuild and build/nsrebuild-lab
# make test  runs the unit tests and the end-to-end tests
# make demo  damages and recovers a throwaway Ceph cluster
# make bench times the stock procedure and nsrebuild; BENCH_OPTIONS=--help lists the options
# make lint  runs the formatter check and the linters
# make fuzz  fuzzes each CephFS decoder for FUZZ_SECONDS
# Each first installs the missing packages of packaging/packages.txt.

# A compiler process takes up to 1 GiB.
JOBS ?= $(shell packaging/count-jobs 1024)

.PHONY: all packages test unit-test e2e-test demo bench lint fuzz clean
.NOTPARALLEL:

all: build/build.ninja
	ninja -C build -j$(JOBS) nsrebuild nsrebuild-lab

packages:
	@packaging/install-packages

build/build.ninja: | packages
	cmake -S . -B build -G Ninja

test: unit-test e2e-test

unit-test: build/build.ninja
	ninja -C build -j$(JOBS)
	tests/run-unit

e2e-test: build/build.ninja
	ninja -C build -j$(JOBS)
	tests/run-e2e

demo: all
	/usr/bin/python3 tests/e2e/demo.py

bench: build/build.ninja
	ninja -C build -j$(JOBS)
	/usr/bin/python3 bench/run_benchmark.py $(BENCH_OPTIONS)

lint: build/build.ninja
	ninja -C build build.ninja
	.ci/lint

FUZZ_SECONDS ?= 600
fuzz: packages
	tests/fuzz/run $(FUZZ_SECONDS)

clean:
	rm -rf build
