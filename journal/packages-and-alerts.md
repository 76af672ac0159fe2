# Packages, alerts and the size of a scrape

**The problem.** A review for 3,000 machines found no package, no alert rules, and no metric by which to notice a missed night.

**The package** is a short script around `dpkg-deb`. `cargo-deb` would have to be compiled first, and the units need their path changed anyway. It restarts nothing, against Debian's habit:
an unattended upgrade would leave that machine [waiting](waiting-upgrades.md) for the others.

`bench/packages.sh --side 1170 --workers 9 --blocks 36 --physics table` ran the province of 6.1 million active cells on the `.deb` and on the wheel, each unpacked outside the checkout.
All four nights were certified and checked. They took 6 to 8 s on three cores of a computer with a load of 160, which says nothing about speed. The packages have 29 and 30 MB.

**A missed night.** The plain metric is the age of the last certified job. But the protocol reads no clock, and an archived job's record is not in memory. The *number* of a model's newest result needs neither,
and Prometheus supplies the time. The rule compares two maxima, so deleting the newest result does not pass for a night. The price is 26 hours of history before it can fire.

**The scrape.** The review estimated 1.8 MB for 3,000 machines, from the lab's short names. With real host names and gateways' aliases a worker takes 1.1 kB, which would be 3.3 MB.
Summing by machine gains nothing, now that a machine has one worker, and dropping labels would break queries. So clusters of up to 1,000 workers are shown as before (1.10 MB),
and larger ones show who is alive and what is wrong: 1.83 MB if all 3,000 are in trouble, set aside and reached by detours.
