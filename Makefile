PYTHON ?= python3
BIN := .venv/bin
# One pytest worker runs the end-to-end tests, which often wait. xdist's "auto" can ignore the CPU affinity.
TEST_PROCESSES ?= $(shell expr $$(env -u OMP_NUM_THREADS nproc) + 1)
# An end-to-end test starts about 25 processes, so more pytest workers only add contention.
MAX_TEST_PROCESSES ?= 8

.PHONY: demo test test-examples lint

demo: .venv/installed
	$(BIN)/skyledger demo

test: .venv/installed-test
	$(BIN)/pytest --numprocesses $(TEST_PROCESSES) --maxprocesses $(MAX_TEST_PROCESSES) --dist loadgroup

test-examples: .venv/installed-test
	$(BIN)/pytest examples

lint: .venv/installed-lint
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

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
