# A lost chunk, and a stale copy

**The problem.** An independent review deleted one chunk of `recharge` from a Zarr store. It read as NaN, which means no recharge,
and the job was certified: truly, but of a model that nobody wrote. It then gave one site an old copy of a store. The sites made
blocks of two different matrices, and the job blamed a singular one.

## What is safe without a seal

xarray leaves out every chunk that is all fill, by default, and records nowhere which those were. So no reader can tell a lost chunk
from an empty one. We weighed three rules.

| Rule | Against it |
| --- | --- |
| Refuse every absent chunk | Nearly every real store is refused. The sea is an absent chunk of `active`, and dry land one of `general_head`. |
| Guess from the neighbours: a coast along a chunk's very edge, say | It refuses models that are drawn with a ruler, and still misses a lost river. |
| **Refuse gaps in the sources of water, and warn of all others** | A desert that is written as NaN needs a seal. A lost chunk of a mask or a boundary gets only a warning. |

Recharge has a value everywhere on land, so a gap over an active cell is suspect and a gap over the sea is not. Conductivities and
bottoms read as NaN, and were always refused. For the rest the honest answer is that we cannot know, and the warning says so.

## The seal

It lists each file's BLAKE3 hash. It is checked in the layer under `zarrs`, on the very bytes that are then decoded, so there is no
moment between the check and the use. The price is that a shard is read whole.

Each variable has its own seal, in its own folder. A single file at the top would have been simpler, but the Python reader warns of any file
there that it does not know, and the loss of that one file would unseal the store in silence. So each seal names all the variables.
A model's layout carries the seals' hashes, and every later time step and budget is checked against them.

## Stale copies

We first meant to compare the overlaps that neighbouring sites both read. That finds a mixture of two matrices, but not an old chunk in
the middle of one site's share, which gives a sound system and the wrong answer. So before a load the sites' whole copies are compared:
by their seals if they have them, and otherwise file by file, with the hashing shared among each site's workers. A chunk that is absent counts
only at a site that will read it, so partial copies still work, and a chunk that only one site has lost is caught even with no seal.
With three sites the odd one out is named.

Not caught without a seal: copies that differ between the machines of one site, and a change made after the comparison.
