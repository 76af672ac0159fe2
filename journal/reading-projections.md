# Reading projections

**The problem.** Projections were searched as text, separately for each fact. Each round found a spelling that the search misread: last an ellipsoid in feet ([T1401](bugs/T1401-an-ellipsoid-in-feet-was-read-in-metres.md)) and heights in JSON ([T1402](bugs/T1402-heights-in-feet-were-lost-in-two-spellings.md)).
The aim was one library that reads them all, and builds from crates.io with a C compiler alone.

**The trial.** pyproj, on PROJ 9.5.1, wrote about 600 systems in up to eight spellings: codes, three forms of WKT 2, GDAL's and ESRI's WKT 1, JSON and PROJ's words. They were drawn at random from EPSG's geographic, projected and compound systems, with some odd ones added.
Each reading was held against pyproj's own units and ellipsoid.

| Library | Outcome |
| --- | --- |
| `proj-sys` 0.28, which is PROJ | Not tried. It needs CMake, SQLite's program and a build of PROJ's C++ |
| `proj-wkt` 0.13 | Refuses what it cannot transform: in pyproj's default text, 79 of 300 projected systems, with every Lambert conic, and all 100 compound ones |
| `oxiproj-crs` 0.1.5 | Has both our bugs, in silence: 9 ellipsoids in feet and 34 units of height were wrong in WKT 2. It refused the JSON of all 300 projected systems |
| **`proj4wkt` 0.2's parser, and `serde_json`** | Chosen. They give trees, from which `projection/` takes four facts: the axes' unit, the heights' unit, the ellipsoid and the origin |

So no library does all of it. The syntax is now a library's, and the meaning of a node is still ours, once for each spelling. `proj4wkt`'s own model was not used, since it too serves only the methods that it can transform.

**The result.** Of 4,881 texts of 614 systems, no unit of a map or of heights was wrong, but that geocentric words are taken for a map in metres. One ellipsoid was: PROJ's `clrk80` gets the numbers of EPSG's Clarke 1880, under a metre away.
Four codes of ESRI and six of PROJ's words for old ellipsoids are not known, and are refused where they matter. No two spellings of a system gave different origins. Maps from the meridian of Paris have no origin, and are not compared.

**What is not compared.** A model's record has only a central meridian and a hemisphere, so two zones of a state plane that share a meridian pass for one.
