# N1015 A border flares up once its body is let go

Status: open

Found by: [a warm night of two billion real cells](N959-two-billion-real-cells-are-not-certified.md).

Tests: `crates/iteration/tests/hard_ground.rs::a_body_is_kept_though_it_has_been_solved_to_the_floor`

**How it showed.** Two blocks that had been done rose from 3e-5 to 1e3 in 20 s, while the job waited for others. Their window rose from 4e-11 to 4e-3 in 24 rounds.

**Cause.** The owner let go of a [body](../joint-solves.md) as soon as it was solved to the rounding, which one with a still rim soon is. Without it the border was unstable again.

**A fix that was undone.** [The patch](../kept-bodies.patch) keeps it for 300 sweeps there. The window then stays under 1e-12, and of 24 small pumped plains nine take a quarter to a half fewer sweeps.
But a kept body freezes the faint rows of a model with very stiff boundaries: about one job in 23 of `test_faint_rain_wets_a_dry_ledge`'s then stood at 3e-4 until its time limit. A cure must keep the body, and yet let the cycle mend those rows.
