# Noticing a method that does not suit

## The problem

On gravel channels in clay, `grid-tiers` may converge at 40 sweeps a digit, where 3 is usual. The province with such channels at side 900 (seed 12) took 25.8 s: 17 s before the
method's first restart, 7 more before it stepped down, and then under 2 s for `tiers`. Two things made that slow. A verdict needed two snapshots, and snapshots for status are kept to
1.25% of the work, so the first came after 200 sweeps. And the supervisor asked only whether the method would ever finish, not whether another would finish sooner.

## The rule

The live residual is free, so the strategy now watches that (`strategy/src/pace.rs`). A window of four *laps* is slow if it gains less than a digit, and if at that rate the target is more
than 150 sweeps away, which is about what the algebraic method costs in all. A slow window has the vector stored, in case the method is about to diverge. After two in a row, `grid-tiers`
gives way to `tiers`, which starts from that vector. No other step of the ladder is hurried, since each is to a slower method.

The same job now steps down after 66 sweeps and takes 4.8 s. Both are single runs on a loaded machine, with the answers checked. Since then, ground that a sample shows
to be full of lenses starts on `tiers`, so the rule is for what the sample misses.

## Why two measures of time

- **Sweeps alone would blame the method for the links.** The basin at side 200 takes 124 sweeps, since its blocks are tiny beside a round trip of 80 ms. At 5 Mbit/s, side 900 takes 152. Nothing is wrong with either.
- **Rounds would too.** News streams across a slow link all the time, so rounds pass quickly while what they bring is old. A *lap* is a round that also took a round trip. Both of those jobs ended within seven laps.
- **Laps alone say nothing of cost.** Our first rule had windows of eight laps that gained less than a factor of two. It never fired on the channels, where a lap is seven sweeps and a digit six laps.
  On a single machine a lap may be one sweep.

Any takeover, partition or pause clears the count, so that no fault makes a job step down.

## What is left

A method that is merely slow at the very end is not caught, nor one whose frozen vector is far worse than its estimate. On these channels that factor was 100.
