# A quicker start

## The problem
The twins take 0.02 to 0.6 s, so the start of a command counts in every ratio. A warm `tessel run -n 8` of `print 1` took 18.7 ms at best of 30 runs, and an OpenMP program 1.6 ms (a Xeon virtual machine, at a load of 20).

| Command | Least of 30, ms | What it adds, by `perf` |
|---|--:|---|
| `/bin/true` | 0.7 | |
| `tessel --version` | 4.9 | Loading 17 libraries: 7,100 symbols and 30,000 other relocations, nearly all the libraries' own |
| `tessel check` | 9.2 | Parsing the five preludes (2.2) and resolving their names (1.2) |
| `tessel run -n 1` | 15.2 | Two forks, the cache, the plan, the kernels, and the end of three processes |
| `tessel run -n 8` | 18.7 | Seven more forks, one after another, at 0.45 each. hwloc took 6.6 on a thread, which the checker did not hide |

## What changed
- **hwloc is gone.** It made about 4,000 system calls to say which hardware threads share a core. Two files of sysfs for each allowed thread say the same, so the thread that hid it has gone too, and so have two libraries.
  Cores are now ordered by package and then by number, where hwloc also knew dies.
- The control group's quota is read once, and the lexer compares a keyword's first letter first.

Together, on an idle EPYC (Zen 3) and by turns, the median of 41 runs went from 29.6 ms to 21.7 (least: 26.8 and 18.2). `true` takes 3.6 in the same harness. The parts were not timed apart.
So a third has gone, and the start is still over ten times a twin's.

## Not built
| Option | Could gain, ms | Why not |
|---|--:|---|
| Link OpenSSL and the C++ library statically | About 2, and cheaper forks | Their security updates would no longer reach Tessel |
| Load OpenSSL only for several machines | About 1.5 | Asio calls it from inline code, so each function would need a stub |
| Skip the checker when the cache has the program | 4 | The launcher asks the checked tree some twenty questions: about files, tunables, laws and sizes. Each answer would need a key |
| Fork the workers as a tree | 2 | The zygote must be the parent of each, to reap it and to take it along when it dies |

The first guess, that HDF5 and UCX were loaded at the start, was wrong: both are loaded when first used.
