# Some layouts stay unbalanced (open)

| Shows | Cause | Test |
|---|---|---|
| At 64,000 tiles, the one under the busiest station [sends 12 times the mean](../../docs/scaling.md#how-a-grid-is-shared-out) | Cuts even out work, and not bytes | `test_the_tile_under_the_busiest_station_sends_about_its_share` in `tests/at_scale/test_open_crowding.py`, expected to fail: 2.5 times at 8,192 tiles |
| The grid is not cut anew for a matrix that is read after the grid was used | Only a matrix that the program builds moves arrays | None. Three small programs with crowded rows were tried, and in each the fullest of 8 tiles had under 3 times the mean |
| A scatter such as `f[4 * e + i] += ...` sends a message between every pair of processes | It is [a general sum by key](../twenty-new-programs.md) | None: no event counts messages |

**Not fixed:** there was no time for an attempt. The answers are right.

**Found by** the measurements for 0.2.0.
