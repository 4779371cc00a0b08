# The front door. CMake does the building; see CMakePresets.json.

JOBS ?= $(shell nproc)
CTEST = ctest --output-on-failure --no-tests=error -j$(JOBS)

.PHONY: all testing setup demo package wheel docs test quick unit fleet release sanitize races
.PHONY: overruns fuzz lint format clean
.NOTPARALLEL:

all: setup  ## Install what is missing, and build build/bin/coppice and build/bin/python.
	@test -f build/build.ninja || cmake --preset release
	@cmake --build --preset release -j$(JOBS)

testing: setup  ## The same in build/testing, with planted bugs, fault points and every test.
	@test -f build/testing/build.ninja || cmake --preset testing
	@cmake --build --preset testing -j$(JOBS)

setup:
	@scripts/install-packages

demo: all  ## One training step on a Docker Swarm, in a fleet of its own.
	@build/bin/python examples/training_step.py

ENVIRONMENTS ?= minimal swarm
package: all  ## build/coppice.tar.gz, with these environments booted (docs/deployment.md).
	scripts/package build/coppice.tar.gz $(ENVIRONMENTS)

docs: testing  ## docs/api.md, from the docstrings.
	build/testing/bin/python -B scripts/api-reference > build/api.md && mv build/api.md docs/api.md

wheel: all  ## build/coppice-VERSION-py3-none-any.whl, the Python package.
	@scripts/wheel build

test: lint unit fleet release sanitize  ## Every check.

quick: testing  ## The checks that take seconds.
	$(CTEST) --test-dir build/testing --label-exclude slow

unit: testing
	$(CTEST) --test-dir build/testing --label-exclude fleet

fleet: testing  ## The tests with several hosts.
	$(CTEST) --test-dir build/testing --label-regex fleet

release: all  ## The main end-to-end tests, on the build that users run.
	$(CTEST) --test-dir build --label-regex release

sanitize: setup
	for preset in asan tsan; do \
	  cmake --preset $$preset >/dev/null && cmake --build --preset $$preset -j$(JOBS) && \
	  $(CTEST) --test-dir build/$$preset --label-regex sanitized || exit 1; \
	done

races: all  ## The whole suite, hosts included, under TSan. It takes hours (docs/sanitizers.md).
	scripts/sanitize-suite races -j$(JOBS) $(if $(TESTS),--tests-regex '$(TESTS)')

overruns: all  ## The same under ASan and UBSan.
	scripts/sanitize-suite asan -j$(JOBS) $(if $(TESTS),--tests-regex '$(TESTS)')

FUZZ_SECONDS ?= 60
fuzz: setup  ## Every fuzzer, or those in FUZZERS, under ASan and UBSan (docs/fuzzing.md).
	cmake --preset fuzz >/dev/null && cmake --build --preset fuzz -j$(JOBS)
	scripts/fuzz $(FUZZ_SECONDS) $(FUZZERS)

lint: testing
	scripts/lint

format: setup
	scripts/lint --fix

clean:
	rm -rf build
