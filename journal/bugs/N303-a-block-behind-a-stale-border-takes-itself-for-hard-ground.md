# N303 A block behind a stale border takes itself for hard ground

Status: open

Found by: [run 9](../ten-seconds.md#9-middle-blocks-with-their-children) at full size.

**How it showed.** One cold job of the province took 57 s, where the next took 20. A block on the border of a site was swept 16 times a second while its neighbour at the other site, just moved, caught up.
Its sweeps then grew from 17 to 150 ms, and the discord of both fell by only 0.1 digits a second. The answer was certified.
