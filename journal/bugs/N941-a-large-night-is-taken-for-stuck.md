# N941 A night of real ground at full size is taken for stuck, and begins again

Status: fixed

Found by: [a run at full size](../where-the-time-goes.md#3-does-real-ground-fit-now-and-what-does-a-night-take).

Tests: `crates/simulator/src/story/scenes/long_work.rs::a_job_that_takes_a_minute_to_set_up_is_not_set_up_anew`

**How it showed.** It cost time only. After 35.8 s, with every block sweeping and the median residual down a hundredfold, the job was set up anew "since some block had stopped hearing from its neighbours". It happened once, since the patience then doubles.

**Cause.** The vigil allowed a fixed 30 s from the order to the first round of every block. Set-up took over 10 s, a worker needs 3 s to sweep each of its blocks once, and one with little residual may wait four times that.

**Fix.** The 30 s begin anew with each task that brings a unit nearer to its first sweep, of which a run has only so many. They are lengthened by 20 sweeps of the slowest worker, and by the age of any task under way.

**Cost.** A large run that really is stuck waits those 20 sweeps longer.
