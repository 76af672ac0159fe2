# T1408 Behind gateways, etcd 3.7 could not start

Status: fixed

Found by: an independent test of `3ea999a3`, with a stand-in for that version.

Tests: `tests/test_networks.py::test_behind_gateways_etcd_is_given_the_flag_that_its_version_has`

**How it showed.** The member ended at once: `flag provided but not defined`.

**Cause.** It was given `--experimental-peer-skip-client-san-verification`. etcd 3.6 renamed that, and 3.7 dropped the old name.

**Fix.** The flag goes by `etcd --version`. No real 3.6 or 3.7 has been run.

**Cost.** None.
