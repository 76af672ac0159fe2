# Each target installs what it lacks. All that they assume is Debian, Rust and Python 3.11.

PYTHON := .venv/bin/python
export PATH := $(PATH):/usr/sbin:$(CURDIR)/.tools/usr/bin

.PHONY: build demo test lint test-rust test-processes simulate python tools clean

build:
	cargo build --release --quiet --bins

# Solves a basin on a small three-site cluster, with a live display, and prints the certificate.
demo: build tools python
	$(PYTHON) bench/demo

# All that CI runs.
test: lint test-rust test-processes

lint: python
	cargo fmt --all --check
	cargo clippy --release --workspace --all-targets -- -D warnings
	$(PYTHON) -m ruff check --quiet
	$(PYTHON) -m ruff format --quiet --check
	$(PYTHON) -m mypy --no-error-summary

test-rust: tools
	cargo test --release --workspace

test-processes: build tools python
	$(PYTHON) -m pytest

# The long forms of what `test` runs a slice of: about two hours of one core.
simulate:
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 0..100000
	cargo test --release -p freewheel-simulator --test model_checking -- --include-ignored
	bench/sabotage

python: .venv/installed

.venv/installed: tests/requirements.txt
	.ci/install venv
	python3 -m venv .venv
	$(PYTHON) -m pip install --quiet --disable-pip-version-check -r $<
	touch $@

tools:
	.ci/install etcd
	.ci/install ip || echo "without iproute2 the lab uses plain loopback"

clean:
	rm -rf target .venv .tools
