# The front door. Every target installs the Debian packages that are missing first.
#
#   make           build everything: build/release/bin/orrery, the library and the tests
#   make demo      build without the tests, and run a Larkspur job sized to this host
#   make install   the same build, installed under PREFIX
#   make deb       the same build, as a Debian package in build/release
#   make gate      the checks of a few minutes that come before each merge
#   make test      formatting, layering, lint, and the tests plain and under the sanitizers
#   make cases     replay each known bug: fixed ones must hold, open ones may fail (ARGS=--help)
#   make sanitized-cases  replay fixed ones under AddressSanitizer (SANITIZED_CASES=. for all)
#   make open-mpi-5  test with Open MPI 5, in a Debian 13, as root (MPI_5_CASES=^mpi for all cases)
#   make fuzz      run each libFuzzer target for a minute (FUZZ_SECONDS, FUZZERS=engine)
#   make compare   run Orrery beside Open MPI and MPICH (ARGS=--help lists the options)
#   make programs  run OpenFOAM, GROMACS, Quantum ESPRESSO and LAMMPS over Orrery and on Open MPI
#   make faults    check the promises under about 800 faults, as root (PLAN=short, ARGS=--help)
#   make verbs     test --network verbs on Soft-RoCE, in an emulated guest (ARGS=--help)
#   make promises  the independent check of the promises, as root (ARGS=--help)
#   make format    rewrite the sources in the project's format
#   make lint      run the linters (FILES=src/core narrows clang-tidy to the paths that match)

JOBS ?= $(shell nproc)
# For each of several builds, or sets of tests that only compute, that run side by side.
HALF_THE_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))
PREFIX ?= /usr/local
PRESETS ?= release address thread
# The tests with these labels only compute, so load can't change their outcome.
PURE = ^(core|progress|sim|wire)$$
# The others start several processes each, and the presets are tested side by side.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 7) / 8 )))
# ThreadSanitizer's take longest, and Open MPI 5's are few, so the first get some of the others' share.
process-tests-thread: TEST_JOBS = $(shell echo $$(( (3 * $(JOBS) + 15) / 16 )))
open-mpi-5-tests: TEST_JOBS = $(shell echo $$(( ($(JOBS) + 15) / 16 )))
FUZZ_SECONDS ?= 60
FUZZERS ?= $(patsubst tests/fuzz/%_fuzzer.cpp,%,$(wildcard tests/fuzz/*_fuzzer.cpp))
FILES ?= $(CURDIR)/(src|bench|examples)/
# For `make faults`. tests/faults/README.md lists the others.
PLAN ?= all
# Those that `make test` also runs under AddressSanitizer.
SANITIZED_CASES ?= ^(collectives|matching|memory|leaving)/.*(crash|free|drop|cancel|buffer|leave-|list|segment|claim|probe)
# Those that `make test` also runs on Open MPI 5.
MPI_5_CASES ?= ^mpi-files/|^mpi/.*(stride|reduc|first-window-hangs|bsend|external32|wait|testall|sendrecv|count-of-0|cart|split|idup|persistent|refused|traps)
WITH_MPI_5 = tools/with-open-mpi-5.sh
IN_GUEST = tests/verbs/guest.sh build/release 1800 /usr/bin/python3 tests/verbs/inside.py build/release
OR_SKIPPED = || [ $$? = 77 ]

SOURCES = $(shell find $(wildcard include src tests bench examples) -name '*.[ch]' -o -name '*.[ch]pp')
SIDE_BY_SIDE = $(MAKE) --jobs --keep-going --output-sync=target
LAST_WORDS = { tools/last_words.py build/*/results-*.xml; exit 1; }
# setarch: the sanitizers of g++ 12 can't cope with the address randomization of recent kernels.
UNRANDOMIZED = $$(setarch -R true 2> /dev/null && echo setarch -R)
CTEST = $(UNRANDOMIZED) ctest --output-on-failure --no-tests=error
# With these, a fresh clone in another folder finds what ccache has of an earlier one. Precompiled
# headers need the last, and no source uses the macros for the time.
test: export CCACHE_BASEDIR = $(CURDIR)
test: export CCACHE_NOHASHDIR = 1
test: export CCACHE_SLOPPINESS = pch_defines,time_macros
MAKEFLAGS += --no-print-directory

.PHONY: all product demo install deb gate test build-cases cases fuzz compare programs faults promises
.PHONY: verbs check-verbs sanitized-cases open-mpi-5 open-mpi-5-build open-mpi-5-tests open-mpi-5-cases
.PHONY: format check-format check-layers check-lists check-faults lint packages clean

all: build-release

# The tests need a batch system, linters and other people's programs, which a user may not want.
product:
	@tools/install-packages.sh --without-tests
	@cmake --preset release -DORRERY_BUILD_TESTS=OFF --log-level=WARNING > /dev/null
	ninja -C build/release -j$(JOBS)

demo: product
	@tools/demo.sh build/release/bin/orrery

install: product
	umask 022 && cmake --install build/release --prefix "$(patsubst ~/%,$(HOME)/%,$(PREFIX))"

deb: product
	cd build/release && cpack

gate: packages
	@$(SIDE_BY_SIDE) check-format check-layers check-lists build-release
	@$(SIDE_BY_SIDE) pure-tests-release process-tests-release TEST_JOBS=$$(( 2 * $(TEST_JOBS) )) || $(LAST_WORDS)

test: packages
	@$(SIDE_BY_SIDE) check-format check-layers check-lists lint $(PRESETS:%=pure-tests-%) \
	  $(if $(filter release,$(PRESETS)),build-cases open-mpi-5-build) JOBS=$(HALF_THE_JOBS) HALF_THE_JOBS=$(HALF_THE_JOBS) || $(LAST_WORDS)
	@$(SIDE_BY_SIDE) $(PRESETS:%=process-tests-%) $(if $(filter release,$(PRESETS)),open-mpi-5-tests) || $(LAST_WORDS)
	@$(if $(filter release,$(PRESETS)),$(MAKE) check-faults)
	@$(if $(filter release,$(PRESETS)),$(MAKE) check-verbs)
	@$(if $(filter release,$(PRESETS)),$(MAKE) cases)
	@$(if $(filter release,$(PRESETS)),$(MAKE) open-mpi-5-cases)
	@$(if $(filter address,$(PRESETS)),$(MAKE) sanitized-cases)

build-cases: build-release
	@tools/install-other-mpis.sh
	ninja -C build/release -j$(JOBS) cases

# By themselves too, since many hold Orrery to deadlines. Those that need root are skipped without it.
cases: build-release
	@tools/install-other-mpis.sh
	@/usr/bin/python3 tests/cases/run-all $(ARGS)

sanitized-cases: build-address
	@$(UNRANDOMIZED) /usr/bin/python3 tests/cases/run-all --preset address --only-reports --fixed --seconds 60 --only '$(SANITIZED_CASES)'

open-mpi-5-build: packages
	@$(WITH_MPI_5) sh -c 'cmake --preset release --log-level=WARNING > /dev/null && \
	  ninja -C build/release -j$(JOBS) orrery-mpi mpi_test launch_test' $(OR_SKIPPED)

open-mpi-5: open-mpi-5-tests
	@$(MAKE) open-mpi-5-cases

open-mpi-5-tests: open-mpi-5-build
	$(WITH_MPI_5) ctest --output-on-failure --no-tests=error --test-dir build/release --label-regex '^(mpi|launch)$$' --tests-regex 'Mpi|Pmi|Window' --parallel $(TEST_JOBS) $(OR_SKIPPED)

open-mpi-5-cases: open-mpi-5-build
	$(WITH_MPI_5) tests/cases/run-all --fixed --only '$(MPI_5_CASES)' $(OR_SKIPPED)

fuzz: configure-fuzz
	ninja -C build/fuzz -j$(JOBS) fuzzers
	@tools/fuzz.sh build/fuzz $(FUZZ_SECONDS) $(JOBS) $(FUZZERS)

compare: build-release
	/usr/bin/python3 bench/compare $(ARGS)

programs: build-release
	/usr/bin/python3 bench/compare/programs.py $(ARGS)

faults: build-release
	@/usr/bin/python3 tests/faults/injector $(PLAN) $(ARGS)

verbs: build-release
	@$(IN_GUEST) $(ARGS)

check-verbs: build-release
	@$(IN_GUEST) --short $(OR_SKIPPED)

promises: build-release
	@/usr/bin/python3 tests/promises/sweep.py . build/promises $(ARGS)

# By itself, since it holds Orrery to deadlines. Without root it is skipped, with the status 77.
check-faults: build-release
	@/usr/bin/python3 tests/faults/injector short $(OR_SKIPPED)

format: packages
	@clang-format-16 -i $(SOURCES)

check-format: packages
	@clang-format-16 --dry-run --Werror $(SOURCES)

check-layers: packages
	@/usr/bin/python3 tools/check_layers.py

check-lists: packages
	@/usr/bin/python3 tools/list_bugs.py --check
	@/usr/bin/python3 tools/check_links.py

lint: configure-lint
	@tools/lint.sh build/lint '$(FILES)' $(JOBS)
	@tools/lint_new_files.sh build/lint $(JOBS)

packages:
	@tools/install-packages.sh

clean:
	rm -rf build

configure-%: packages
	@cmake --preset $* --log-level=WARNING > /dev/null

build-%: configure-%
	ninja -C build/$* -j$(JOBS)

# The first ctest after a build writes the lists of tests. Two that did so at once would garble them.
list-tests-%: build-%
	@$(CTEST) --test-dir build/$* --show-only > /dev/null

test-%: build-%
	@$(MAKE) pure-tests-$* process-tests-$*

pure-tests-%: list-tests-%
	$(CTEST) --test-dir build/$* --label-regex '$(PURE)' --parallel $(HALF_THE_JOBS) --output-junit results-pure.xml

process-tests-%: list-tests-%
	$(CTEST) --test-dir build/$* --label-exclude '$(PURE)' --parallel $(TEST_JOBS) --output-junit results-processes.xml
