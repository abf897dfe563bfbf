PYTHON ?= python3
BIN := .venv/bin
# An end-to-end test starts about 25 processes, so more pytest workers only add contention.
MAX_TEST_PROCESSES ?= 8

.PHONY: demo test test-examples lint

demo: .venv/installed
	$(BIN)/skyledger demo

test: .venv/installed-test
	$(BIN)/pytest --numprocesses auto --maxprocesses $(MAX_TEST_PROCESSES) --dist loadgroup

test-examples: .venv/installed-test
	$(BIN)/pytest examples

lint: .venv/installed-lint
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(BIN)/pip:
	$(PYTHON) -m venv .venv

# pip does not compile an editable install. Under PYTHONDONTWRITEBYTECODE every node would, at each start.
define install_package
	$(BIN)/pip install --quiet --editable '$(1)'
	$(BIN)/python -m compileall -q src
	touch $@
endef

.venv/installed: pyproject.toml | $(BIN)/pip
	$(call install_package,.)

.venv/installed-%: pyproject.toml | $(BIN)/pip
	$(call install_package,.[$*])
