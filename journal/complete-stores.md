# A store is sealed, or provably complete

**The problem.** An unsealed store's absent chunk was refused, but for a list of exceptions: constants that read as 0, dates, coordinates, and NaN where a cell that needs a value refuses it.
Each kept an ordinary store working, and each was a way to certify a lost chunk ([N586](bugs/N586-a-lost-flag-reads-as-false.md)). A lost variable was missed only by a list that the store need not have ([T1308](bugs/T1308-a-lost-variable-was-not-missed.md)).
In both, the damaged store has the very bytes of a sound one, so no reader can do better. Only the writer can say which it is.

| Option | Outcome |
| --- | --- |
| More signs of loss, such as an empty folder `c` | Tried for N586. Serves neither single values, nor Zarr 2, nor object stores |
| A warning | It was there. The heads were still certified |
| Seals only | Simplest, but refuses stores that prove themselves whole, such as a night with default metadata |
| **A seal, or consolidated metadata and every chunk** | Chosen. The exceptions and the warning are deleted |

**Where it is checked.** The list of variables is checked whenever a store is opened by its name alone, and any absent chunk is refused in `Folder`, through which every byte passes.
All files are listed only when a store is first named or its copies are compared. A night is opened again for each block, and listing it each time would grow with the square of its size.
A stored model's own store is reopened by the variables in its record, and what is read is held against the hashes from its load, so it needs no consolidated metadata.

**Partial copies** ([J64](bugs/J64-a-change-to-a-chunk-that-is-left-out.md)) keep `zarr.json`, `.zarray`, `.zgroup` and `.zmetadata` under other names. One file at the top lists their variables. The lists of absent chunks are gone, and so is the check that some copy has each:
an absent chunk of an unsealed copy is never read as empty. A copy counts as whole only if every folder has a plain description again. Reading "plain, or else hidden" would not do: a write in Zarr 2 over a hidden `zarr.json` would go unseen.
`seal` refuses a partial copy, also one of an earlier format, since it would take what is left out for empty.

**The price.** Stores with `consolidated=False`, and those with a constant 0 or rioxarray's `spatial_ref`, need one `freewheel seal`. About 130 calls of `to_zarr` in the tests and benchmarks had to change, which shows how common that is.
