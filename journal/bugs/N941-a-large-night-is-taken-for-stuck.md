# N941 A night of real ground at full size is taken for stuck, and begins again

Status: open

Found by: [a run at full size](../where-the-time-goes.md#3-does-real-ground-fit-now-and-what-does-a-night-take).

Tests: none.

**How it shows.** It costs time only. After 35.8 s, with every block sweeping and the median residual down a hundredfold, the job was set up anew "since some block had stopped hearing from its neighbours". It happened once, since the patience then doubles.

**Cause.** The job had made no round for the vigil's fixed 30 s. We did not trace why. Set-up took over 10 s, a worker needs 3 s to sweep each of its blocks once, and one with little residual may wait four times that.
