# N763 The upper of two pumped hollows in a cascade is certified too low

Status: fixed

Found by: an independent test of N729's fix.

Tests: `tests/test_lingering_faults.py::test_the_upper_of_two_pumped_hollows_in_a_cascade_stands_at_its_brink`

**How it shows.** Two hollows that nothing holds each have a balanced pair of wells, and initial heads above their rims. The rim between them is at or above the outer one. The first must stand at its brink, 21 m, and is certified at 16.2, 18.4 or 20.3 m, by the guess. Of 52 random strips 9 were wrong, by up to 6.5 m. The build before N729's fix is wrong on 8 of those.

**Cause.** By reading, both bodies share one shrinking stride. The first is stepped down, or loses its anchor and drains, while the later spills, and the probe that ends a bisection counts only anchors that are astray.

**Tried.** [N729](N729-timing-sets-a-spilling-level.md)'s fix, which mends a higher outer rim.

**Fix.** [An exact solve of the loose water](../exact-levels.md) replaces the search, and no vector is certified that it would move. Both hollows are solved at once. Its cost is on that page.
