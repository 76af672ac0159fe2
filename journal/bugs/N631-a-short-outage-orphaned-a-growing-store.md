# N631 A short outage orphaned a growing store of heads

Status: fixed

Found by: an independent test of the fix of N606.

Tests: `tests/test_mending_grown_simulations.py::test_it_begins_anew_without_its_site_only_when_asked`

**How it showed.** A daily `simulate` fell into 20 s without its site. It made a twin and solved every step again, and its store of heads could never grow again. No release had it.

**Cause.** That fix let a grown store's load make a twin, as any load does.

**Fix.** It mends the model only where that lies. With a site away it changes nothing, and names `rebalance`.

**Cost.** A grown model whose blocks never crossed cannot be rebalanced without its site, and needs another name.
