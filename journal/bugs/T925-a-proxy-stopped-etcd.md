# T925 A proxy for the object store stopped etcd

Status: fixed

Found by: an independent test of what is assumed of other programs.

Tests: `tests/test_networks.py::test_a_proxy_for_the_object_store_is_not_etcds`

**How it showed.** With `HTTPS_PROXY` in the units' common environment file, no worker got ready.

**Cause.** etcd's JSON gateway calls etcd's own port, and did so through the proxy.

**Fix.** `freewheel etcd` gives it `NO_PROXY=*`. Behind gateways it has its own proxy, as before.
