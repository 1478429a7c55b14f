# Testing one machine against two

**Problem.** A job must [mean the same on one machine as on many](only-forward.md). Hand-written stories had missed a pair of commands that gave 400 on one and 130 on two.

**The test.** `tests/launch/test_one_machine_as_two.py` draws a program and ten commands: changes of limits and weights, stops, kills, failures, removed outputs, edits, and changed or mended inputs. After each it compares status, log and files. CI runs 8 seeds in about 15 s. All 8 fail on 0.3.0.

The two jobs cannot simply run side by side, since several machines save by iterations and one by the clock, and a failed job's change follows its last save.

| Option | |
|---|---|
| Jobs of under 25 iterations, which save only when stopped | Misses all that follows a periodic save |
| Compare only at the end, with a model | Misses refusals, which are most of the rule |
| **Two machines go first, and the other job is stopped and resumed wherever they last saved** | Chosen. It also shows that a stop changes nothing |

## What it found

| Find | Outcome |
|---|---|
| One machine wrote a removed file again if it had kept that to read back, and two ended with status 1 | Fixed |
| With a changed input and a missing output, one refused with 75 and two with 1 | Fixed |
| After a failure, a job that has saved or taken a change accepts a changed input on one machine, but not on two if a printed line followed it | **Still differs**, as the manual says. Two could accept it if they dropped the lines after their last save, as they do for a change. The test avoids this case |
| A job that is killed before any save gives its directory away only on one machine | Stays, since several may have a save that nobody has heard of. The test avoids it |
| A stop after the last iteration may let one machine finish, or print its closing lines | Allowed: no value differs |

After the fixes, seeds 0 to 399 gave about 4,000 commands without a difference in any value. Two of those seeds needed the test itself to be mended: a save that was under way at a failure shows only at the next resumption, and a stop can fall in the closing code.

Its kills come only while the workers wait. So a separate script killed 120 jobs at random moments, and just as a file appeared or the last line was printed, in 1,096 commands. Each job replaced its input and read a file back. No line or file went back, and each result matched a model made from the log.
160,000 new seeds of the simulator's histories broke its rule for shown lines 3 times. That was the checker's mistake about a repeated end, and is mended.

**A wrong guess.** The first version passed 80 seeds, also on 0.3.0. Its program did not compile, so every command ended with status 1 on both sides. It now refuses any error but the planned assertion. Count the outcomes before believing a test of sameness.
