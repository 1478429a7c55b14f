# Fuzzing the readers

## The problem
The readers of tables, MATLAB, miniSEED and SAC were new or rewritten since the last fuzzing, and nothing had fuzzed a job's directory.

## The runs
libFuzzer with AddressSanitizer and UBSan, from seeds that our own scripts and tests made. They shared three cores of a crowded machine, so the runs are short.

| Target | What it reads | Inputs | Found |
|---|---|--:|---|
| `files_fuzz` | Tables, `.npy`, `.npz`, Matrix Market, NetCDF-3, SEG-Y, Seismic Unix, SAC and gzip, with a path's options | 440,000 | Nothing |
| The same | Only tables, from the cases of `test_table_lines.py` | 83,000 | Nothing |
| `files_decoders_fuzz` | MATLAB and miniSEED, without their sandbox | 520,000 | [libmseed reads beyond a record](bugs/miniseed_record_takes_samples_from_the_next.md) |
| The same, after that fix | | 270,000 | [matio takes gigabytes for a name](bugs/matlab_4_name_takes_gigabytes.md) |
| `types_fuzz` | A parameter's text. The JSON around it is nlohmann's to parse | 1,900,000 | Nothing |
| `syntax_fuzz`, `check_fuzz` | A program: the parser, and the whole checker | 37,000 and 12,000 | Nothing |
| `life_fuzz` | The names of a job's facts | 275,000 | Nothing |
| `protocol_fuzz` | A copy's root and manifest, and messages | 88,000 | Nothing |

The checker was fuzzed before it resolved names once, and the table reader before its last few small changes.

`tests/fuzz/damage_jobs.py` damaged one file of a stopped or finished job, for each of the seeds 0 to 1199, and gave `status`, `report`, `export`, `run` and `stop`. None crashed, hung, or ended with 0 and another answer.
That ran on the ordinary build: a sanitized build of the whole command did not finish in the time.

## What fuzzing cannot show
A reader that gives wrong numbers does not crash. So each byte of the headers of ten small files was changed in up to six ways, about 4,900 files in all, and whatever Tessel accepted was compared with the format's own library.
That found [wrong numbers from MATLAB files](bugs/matlab_header_is_believed.md), and showed that libmseed's crash was a wrong answer when the count was only a little too large. `.npy`, SEG-Y and MATLAB 4 agreed.
[A damaged NetCDF-3 name](bugs/damaged_netcdf_3_name_gives_another_variable.md) gave another variable. And [a matrix that claimed no columns](bugs/matrix_market_without_columns_loses_its_entries.md) lost its entries.

Wrong guess: that a crash inside a sandboxed library needs no fix, since it becomes a refusal. The same fault, a little smaller, was silent.
That comparison also ran without a limit on memory, and the damaged MATLAB shapes took many gigabytes. Give it one.
