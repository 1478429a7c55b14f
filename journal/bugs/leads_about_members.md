# Suspicions about members that were no bugs of `each`

| Lead | What we found |
|---|---|
| "has no row for this member", on an array that wraps or clamps | It needs a loop that stores rows, and has more members than the array has rows. The border would show such a member another's row, so it is refused, even if an `if` would skip the access. An array that is only read gives the right values |
| `*=` or `max` makes a sparse array dense | Such a total starts from 1 or from the lowest number, so it has no zeros. For an array that is declared `sparse`, the checker says so. We only read the code |
| 600 small HDF5 writes from members take 17 s | They took 19 s, and 20 s from a `for`, on a crowded host. So the loop is not the cause |
| A member whose machine alone lacks an input ends the job | `blame_if_only_it_lacks` replaces that machine. We only read the code |
| An inner `each` might use another member's list of files; a dense copy might change bits | [Both were mended](../what-workers-keep.md) |

**Found by** a review.
