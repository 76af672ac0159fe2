#!/bin/bash
# Builds the .deb and the wheel, installs each outside the checkout, and runs the main job on each, checking its answers.
# Any options go to bench/nightly. tests/test_systemd.py installs the .deb with dpkg, and starts its units.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
scratch=$(mktemp -d) && trap 'rm -r "$scratch"' EXIT
make --silent -C "$root" deb wheel >&2
newest() { ls -t "$root"/dist/*."$1" | sed -n 1p; }

cd "$scratch"
dpkg-deb --extract "$(newest deb)" deb
python3 -m venv wheel && wheel/bin/pip install --quiet --disable-pip-version-check "$(newest whl)"
wheel/bin/python -Ic 'import freewheel, scipy.sparse; assert list(freewheel.solve(scipy.sparse.eye(2) * 2, [2, 4]).x.round(6)) == [1, 2]'
for programs in deb/usr/bin wheel/bin; do
    # The lab's slow links are no part of the product.
    ln -s "$(cd "$root" && realpath "${CARGO_TARGET_DIR:-target}")/release/freewheel-links" $programs
    FREEWHEEL_PROGRAMS=$PWD/$programs "$root/bench/nightly" --model province --stores "$PWD/stores" "$@"
done
