PYTHON ?= python3
BIN := .venv/bin
# Or the kernel is built by whichever compiler built Python, which may not be here.
export CC
# Most tests start a cluster of their own, so each gets nearly three cores. A quarter as many processes again
# run the files that only compute (tests/order.py).
TEST_JOBS ?= $(shell $(PYTHON) -c "import os; print(max(1, min(12, len(os.sched_getaffinity(0)) * 3 // 8)))")
# Each process imports all the tests, which takes some ten seconds of CPU.
QUICK_JOBS ?= $(shell $(PYTHON) -c "import os; print(min(16, len(os.sched_getaffinity(0))))")

.PHONY: install demo test stress quick figures docs lint format pin

install: .venv/installed

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet uv

.venv/installed: $(BIN)/uv pyproject.toml requirements.txt src/kinmul/__init__.py $(shell find src -name "*.[ch]")
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python -r requirements.txt
	find src -name "_compiled.*" -delete
	$(BIN)/uv pip install --quiet --python $(BIN)/python --no-deps --reinstall --editable .
	$(BIN)/python -m compileall -q src
	touch $@

demo: install
	$(BIN)/python examples/demo.py

# The first line compiles the tests once, on one core, or each process of the third would.
test: install
	PYTHONDONTWRITEBYTECODE= $(BIN)/pytest --collect-only >/dev/null &
	$(BIN)/pytest -m whole_machine $$(grep -rl --include="test_*.py" mark.whole_machine tests)
	$(BIN)/pytest -m "not whole_machine" --times \
		-n $$(($(TEST_JOBS) + $(TEST_JOBS) / 4)) --clusters $(TEST_JOBS) --no-loadscope-reorder

# One test many times, side by side: make stress T="tests/api/test_restarts.py -k frozen"
RUNS ?= 25
stress: install
	$(BIN)/python -m tests.stress --runs $(RUNS) --at-once $(TEST_JOBS) -- $(T)

# Every test that starts no node.
quick: install
	$(BIN)/pytest --quick -q -rfE -n $(QUICK_JOBS) --dist worksteal

# The README's table of speeds; see benchmarks/README.md.
figures: install build/sgkit/installed
	$(BIN)/python -m benchmarks.file_to_file --sgkit build/sgkit/bin/python $(FIGURES)

# sgkit needs older versions of some packages than kinmul does.
build/sgkit/installed: $(BIN)/uv
	$(PYTHON) -m venv build/sgkit
	$(BIN)/uv pip install --quiet --compile-bytecode --python build/sgkit/bin/python 'sgkit[plink]==0.10.0' threadpoolctl
	touch $@

# The API reference, from the docstrings.
DOCS ?= build/reference
docs: install
	$(BIN)/python docs/reference.py $(DOCS)

lint: install
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: install
	$(BIN)/ruff format .
	$(BIN)/ruff check --fix .

# After changing the dependencies in pyproject.toml.
pin: $(BIN)/uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --all-extras --no-header --no-annotate \
		pyproject.toml --output-file requirements.txt
