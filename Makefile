# Each target installs what it lacks. All that they assume is Debian, Rust and Python 3.11.

PYTHON := .venv/bin/python
TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
export PATH := $(PATH):/usr/sbin:$(CURDIR)/.tools/usr/bin

.PHONY: build wheel deb demo test test-all lint compile test-rust test-processes test-tools simulate cc python tools clean

build: cc
	cargo build --release --quiet

# One file in dist/, with the package, the command and the C library. It installs where there is no Rust.
wheel: cc python
	PATH=$(CURDIR)/.venv/bin:$$PATH $(PYTHON) -m pip wheel --quiet --no-deps --no-build-isolation --wheel-dir dist .

# Another, for Debian: the command, the units, the alert rules and the C library.
deb: build
	deploy/make-deb $(TARGET)/release dist

# The manual, in target/site. tests/test_site.py builds it too.
.PHONY: site
site: build python
	rm -rf $(TARGET)/site
	FREEWHEEL_PROGRAMS=$(TARGET)/release $(PYTHON) docs/generate/build.py $(TARGET)/site

# Solves a basin on a small three-site cluster, with a live display, and prints the certificate.
demo: build tools python
	$(PYTHON) bench/demo

# About ten minutes on four cores, once built: most of Rust's tests, a slice of the simulator, and the files of
# tests/quick.txt. Those seldom wait, so one runs on each core, and they need no tool but etcd.
test: compile tools python
	cargo test --release --quiet --workspace $(addprefix --exclude freewheel-,simulator iteration forecast)
	cargo test --release --quiet --workspace --test seeds the_first_seeds
	$(MAKE) --assume-old=compile test-processes PROCESSES=$$(nproc) FILES="$(strip $(file <tests/quick.txt))"

# All that CI runs. It installs MODFLOW, PETSc, Slurm, Chromium and more.
test-all:
	@.ci/stages

# Cargo lets one build at a time use a folder, and this runs beside `compile`.
lint: export CARGO_TARGET_DIR := $(TARGET)/lint
lint: cc python fuzz/Cargo.lock
	.ci/install linters
	cargo fmt --all --check
	cargo clippy --release --workspace --all-targets -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc --release --quiet --workspace --lib --no-deps --document-private-items
	cargo check --release --manifest-path fuzz/Cargo.toml --no-default-features
	$(PYTHON) -m ruff check --quiet
	$(PYTHON) -m ruff format --quiet --check
	$(PYTHON) -m mypy --no-error-summary

# The programs and the tests at once, which keeps more cores busy than one after the other.
compile: cc
	cargo build --release --workspace --all-targets

test-rust: compile tools
	cargo test --release --workspace --no-fail-fast --config "target.'cfg(all())'.runner = '$(CURDIR)/.ci/rust-test'"

# They mostly wait for timeouts, so two run on every five cores. They use copies of the programs, which one rebuilds.
# NumPy would start a thread for every core in each, and those spin while they wait for one another.
test-processes: PROCESSES = $$((2 * $$(nproc) / 5))
test-processes: export OPENBLAS_NUM_THREADS := 1
test-processes: compile tools python
	install -D -t $(TARGET)/tested $(addprefix $(TARGET)/release/,freewheel freewheel-links libfreewheel.so)
	FREEWHEEL_PROGRAMS=$(TARGET)/tested $(PYTHON) -m pytest --numprocesses $(PROCESSES) --dist loadfile --no-loadscope-reorder $(FILES)

# The long forms of what `test-all` runs a slice of: about two hours of one core.
simulate: cc
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 0..100000
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 0..20000 --series
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 0..10000 --chain
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 0..2000 --march
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 0..20000 --sick
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 0..1000 --switches
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 94000753..94000754 --chain
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 97400012..97400013 --chain
	cargo run --profile simulation --quiet -p freewheel-simulator -- --seeds 96212120..96212121
	cargo test --release -p freewheel-simulator --test model_checking -- --include-ignored
	FREEWHEEL_SEEDS=0..20000 cargo test --release -p freewheel-simulator --test exact -- --nocapture --test-threads 1
	bench/sabotage

# So that the fuzz targets meet the very libraries that the product has.
fuzz/Cargo.lock: Cargo.lock
	cp $< $@

# Rust links with it, and TLS and Zarr each have a part in C.
cc:
	@.ci/install cc

python: .venv/installed

.venv/installed: tests/requirements.txt
	.ci/install venv
	python3 -m venv .venv
	$(PYTHON) -m pip install --quiet --disable-pip-version-check -r $<
# pyEMU's own pins would hold NumPy and pandas back for every other test.
	$(PYTHON) -m pip install --quiet --disable-pip-version-check --no-deps pyemu==1.7.0
	for packages in .venv/lib/*/site-packages; do echo ../../../../python >$$packages/freewheel.pth; done
	touch $@

tools:
	.ci/install etcd
	.ci/install ip || echo "without iproute2 the lab uses plain loopback"

# A test installs what it needs, or says that it cannot. This only gets that done while the programs are compiled.
test-tools: tools python
	-for tool in mf6 petsc gfortran jq nft prometheus chromium slurm s3s-fs; do .ci/install $$tool >/dev/null; done

clean:
	rm -rf target .venv .tools
