# Some layouts stay unbalanced (open)

The answers are right.

| Shows | Cause | Test, expected to fail |
|---|---|---|
| A wide crowd of columns, each shared by few tiles, loads one process if the matrix cannot choose the cuts | [Deputies](../crowded-owners.md) spare it nothing, since it must get each of its own columns at least once | `test_a_square_matrix_whose_crowded_columns_few_tiles_share` in `tests/at_scale/test_crowded_columns.py`: 16 times at 32 processes |

**The tile under the busiest station** sent 12 times the mean at 64,000 tiles, since every ray of a station meets one cell. [Lodging](../lodging-heavy-lines.md) mended that. Before it, we had guessed that smaller tiles under the station would each meet fewer rays. So we lowered the nonzeros that a tile aims at (`kShareOfMost`), with no limit on the tiles that this takes. These are the busiest tile's figures over the mean, from `count_balance 600 130000 8192 32 16`:

| Aim | Nonzeros | Bytes | A machine's bytes | Work, with cheap cells |
|---|---|---|---|---|
| 0.67, as it is | 5.3 | 2.55 | 1.32 | 1.28 |
| 0.4 | 3.8 | 2.35 | 1.36 | 1.30 |
| 0.25 | 3.0 | 2.43 | 1.40 | 1.43 |
| 0.18 | 2.8 | 2.39 | 1.65 | 1.70 |

The nonzeros halve and the bytes stay, since whichever tile has the station's cell meets all its rays. No choice of cuts can cure that. Only displacing those nonzeros could, and that costs [every product another exchange](../balance-at-real-size.md).

**Two other cases are fixed.** One is [a scatter such as `f[4 * e + i] += ...`](own_sums_by_key_travel_out_and_back.md).
And the grid is not cut anew for a matrix that is read after the grid was used. We had looked for uneven nonzeros there, but displacing them evens those out (1.2 times the mean on 32 processes).
It was the traffic that crowded: one process received 13.5 times the mean. With [deputies](../crowded-owners.md) it receives 2.5 times. `test_a_matrix_that_is_read_after_its_grid_was_used` in `tests/at_scale/test_crowded_columns.py` shows that.

**Found by** the measurements for 0.2.0.
