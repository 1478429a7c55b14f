# Some layouts stay unbalanced (open)

| Shows | Cause | Test |
|---|---|---|
| At 64,000 tiles, the one under the busiest station [sends 12 times the mean](../../docs/scaling.md#how-a-grid-is-shared-out) | Cuts even out work, and not bytes | `test_the_tile_under_the_busiest_station_sends_about_its_share` in `tests/at_scale/test_open_crowding.py`, expected to fail: 2.5 times at 8,192 tiles |
| A wide crowd of columns, each shared by few tiles, loads one process if the matrix cannot choose the cuts | [Deputies](../crowded-owners.md) would spare it nothing | None |
| A scatter such as `f[4 * e + i] += ...` sends a message between every pair of processes | It is [a general sum by key](../twenty-new-programs.md) | None: no event counts messages |

**Not fixed,** and not attempted. The answers are right.

A third case is fixed. The grid is not cut anew for a matrix that is read after the grid was used. We had looked for uneven nonzeros there, but displacing them evens those out (1.2 times the mean on 32 processes).
It was the traffic that crowded: one process received 13.5 times the mean. With [deputies](../crowded-owners.md) it receives 2.5 times. `test_a_matrix_that_is_read_after_its_grid_was_used` in `tests/at_scale/test_crowded_columns.py` shows that.

**Found by** the measurements for 0.2.0.
