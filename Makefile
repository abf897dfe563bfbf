PYTHON ?= python3
BIN := .venv/bin
# One pytest worker runs the end-to-end tests, which often wait. xdist's "auto" can ignore the CPU affinity.
TEST_PROCESSES ?= $(shell expr $$(env -u OMP_NUM_THREADS nproc) + 1)
# An end-to-end test starts about 25 processes, so more pytest workers only add contention.
MAX_TEST_PROCESSES ?= 8
PYTEST = $(BIN)/pytest --numprocesses $(TEST_PROCESSES) --maxprocesses $(MAX_TEST_PROCESSES) --dist loadgroup

.PHONY: demo demo-lowest test test-slow test-known-bugs test-examples lint

demo: .venv/installed
	$(BIN)/skyledger demo

# Proves the lower bounds in pyproject.toml. Indirect dependencies get their latest versions, as they do for users.
demo-lowest: .venv-lowest/installed
	.venv-lowest/bin/skyledger --help >/dev/null
	.venv-lowest/bin/skyledger demo --no-dashboard --output output/demo-lowest

test: .venv/installed-test
	$(PYTEST) -m "not slow"

test-slow: .venv/installed-test
	$(PYTEST) -m "slow and not known_bug"

# These scripts mostly wait for a timeout.
test-known-bugs: MAX_TEST_PROCESSES = 14
test-known-bugs: .venv/installed-test .venv/installed-earlier-builds
	SKYLEDGER_8131C54=$(CURDIR)/.venv/8131c54/bin/skyledger $(PYTEST) -m known_bug -rsX tests/known_bugs

test-examples: .venv/installed-test
	$(BIN)/pytest examples

lint: .venv/installed-lint
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

.venv-lowest/installed: pyproject.toml
	$(PYTHON) -m venv --clear $(@D)
	sed -n '/^dependencies/,/^]/s/^ *"\([^>]*\)>=\([0-9.]*\).*/\1==\2/p' $< >$(@D)/constraints.txt
	$(@D)/bin/pip install --quiet --constraint $(@D)/constraints.txt --editable .
	$(@D)/bin/python -m compileall -q src
	touch $@

# A copy without the history lacks the earlier releases, and the scripts that need them then skip.
.venv/installed-earlier-builds: | $(BIN)/pip
	for commit in 8131c54; do if git cat-file -e $$commit; then \
		$(PYTHON) -m venv --clear .venv/$$commit && git archive --output .venv/$$commit.tar $$commit && \
		.venv/$$commit/bin/pip install --quiet .venv/$$commit.tar || exit; fi; done
	touch $@

$(BIN)/pip:
	$(PYTHON) -m venv .venv

# The tests import a small part of their dependencies, so compiling on first import is faster.
unexport PYTHONDONTWRITEBYTECODE
.venv/installed-test: PIP_OPTIONS := --no-compile

# pip does not compile an editable install. Without compileall, a cluster's nodes all would, at the same time.
define install_package
	$(BIN)/pip install --quiet $(PIP_OPTIONS) --editable '$(1)'
	$(BIN)/python -m compileall -q src
	touch $@
endef

.venv/installed: pyproject.toml | $(BIN)/pip
	$(call install_package,.)

.venv/installed-%: pyproject.toml | $(BIN)/pip
	$(call install_package,.[$*])
