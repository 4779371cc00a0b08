# The front door. CMake does the building; see CMakePresets.json.

JOBS ?= $(shell nproc)
SUITE = /usr/bin/python3 -B -m scripts.suite --jobs=$(JOBS) $(if $(TESTS),--only='$(TESTS)')

.PHONY: all testing setup demo package image wheel server-wheel docs test quick unit fleet release sanitize races
.PHONY: core product check asan tsan overruns repeat fuzz lint format clean
.NOTPARALLEL:

all: setup  ## Install what is missing, and build build/bin/coppice and build/bin/python.
	@test -f build/build.ninja || cmake --preset release
	@cmake --build --preset release -j$(JOBS)

testing: setup  ## The same in build/testing, with planted bugs, fault points and every test.
	@test -f build/testing/build.ninja || cmake --preset testing
	@cmake --build --preset testing -j$(JOBS)

setup:
	@scripts/install-packages

product: core  ## As `all`, without the benchmarks or the packages that only the checks need.
	@cmake --build --preset release --target buildkit python_libraries

core:
	@scripts/install-packages --product
	@test -f build/build.ninja || cmake --preset release
	@cmake --build --preset release -j$(JOBS) --target coppice python_package

demo: core  ## One training step on a Docker Swarm, in a fleet of its own.
	@build/bin/python examples/training_step.py

ENVIRONMENTS ?= minimal swarm
package: all  ## build/coppice.tar.gz, with these environments booted (docs/deployment.md).
	scripts/package build/coppice.tar.gz $(ENVIRONMENTS)

image: package  ## build/coppice-image.tar, that package as an OCI image (docs/helm.md).
	scripts/container-image build/coppice.tar.gz build/coppice-image.tar

docs: testing  ## docs/api.md, from the docstrings.
	build/testing/bin/python -B scripts/api-reference > build/api.md && mv build/api.md docs/api.md

wheel: setup  ## build/coppice_client-VERSION-py3-none-any.whl, the Python package.
	@scripts/wheel build

server-wheel: all  ## The same with the server, and these environments booted, in build/wheel.
	@scripts/server-wheel build/wheel $(ENVIRONMENTS)

test: testing  ## Every check, or those whose names match TESTS (CONTRIBUTING.md).
	$(SUITE) lint unit fleet release sanitize

check: testing  ## What to run before a commit: the quick checks, a few end to end, and what changed.
	$(SUITE) quick smoke changed

# The checks that take seconds; those with one host; those with several; the main end-to-end tests
# on the build that users run; and the engine and all below it, under the sanitizers.
quick unit fleet release sanitize: testing
	$(SUITE) $@

TIMES ?= 20
repeat: testing  ## CASE=tests/FILE::CASE, TIMES times on a crowded machine, each with a new seed.
	/usr/bin/python3 -B -m scripts.suite.repeat --jobs=$(JOBS) --times=$(TIMES) $(CASE)

asan tsan: setup
	@test -f build/$@/build.ninja || cmake --preset $@
	@cmake --build --preset $@ -j$(JOBS)

races: all  ## The whole suite, hosts included, under TSan. It takes hours (tests/sanitizers).
	scripts/sanitize-suite races -j$(JOBS) $(if $(TESTS),--tests-regex '$(TESTS)')

overruns: all  ## The same under ASan and UBSan.
	scripts/sanitize-suite asan -j$(JOBS) $(if $(TESTS),--tests-regex '$(TESTS)')

FUZZ_SECONDS ?= 60
fuzz: setup  ## Every fuzzer, or those in FUZZERS, under ASan and UBSan (fuzz/README.md).
	cmake --preset fuzz >/dev/null && cmake --build --preset fuzz -j$(JOBS)
	scripts/fuzz $(FUZZ_SECONDS) $(FUZZERS)

lint: testing
	scripts/lint

format: setup
	scripts/lint --fix

clean:
	rm -rf build
