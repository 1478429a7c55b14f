# Fuzzing the readers

## The problem
The readers of tables, MATLAB, miniSEED and SAC were new or rewritten since the last fuzzing, and nothing had fuzzed a job's directory.
