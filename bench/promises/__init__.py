"""Holds a cluster to its promises: record first, judge afterwards, as etcd's robustness tests do.

    recorder/   clients that use a cluster, any cluster, and write down all that they send and get
    havoc/      what goes wrong in the lab meanwhile
    checker/    judges a record; written from docs/guarantees.md, and shares no code with the solver

docs/promises.md lists each promise and its check.
"""
