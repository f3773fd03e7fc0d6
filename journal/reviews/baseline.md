# The baseline

Tag `baseline`, commit `88e7d8e01cf5e9d08541cc1ec7b4a2601e8a247c`: the first commit whose *installed* programs ran
the main job end to end. The commit before it passed from the build tree, but its installed agent could not find
libcotime. Later versions are measured against this one.

Ten runs of `scenarios/ferrowind.toml` with fresh seeds, two on each of five 8-core AMD EPYC (family 26) cloud VMs.
Every promise held in every run, and no guest had a dropout. Figures are the worst guest's.

| transport | seed | p99 error, ns | worst error, ns | median bound, ns | SYNCED again, ms | wait in the ring, ns |
|---|---|---|---|---|---|---|
| ring | 672273864 | 159 | 270 | 391 | 89 | 4,095 |
| ring | 2154995855 | 99 | 190 | 383 | 96 | 4,223 |
| ring | 2936818678 | 359 | 421 | 383 | 104 | 4,223 |
| ring | 3012910531 | 91 | 196 | 375 | 87 | 4,095 |
| ring | 3619675418 | 115 | 198 | 383 | 90 | 4,223 |
| both | 3585616138 | 115 | 228 | 383 | 91 | 4,223 |
| both | 638745441 | 97 | 174 | 367 | 87 | 4,095 |
| both | 1443546555 | 111 | 207 | 343 | 91 | 4,095 |
| both | 3263588258 | 103 | 200 | 383 | 101 | 4,223 |
| both | 1540661988 | 99 | 188 | 391 | 113 | 4,095 |

It already had the lane, both daemon modes and two-copy calibration, because the parts were designed together. So
it is a strong baseline, and the gains over it are modest.
