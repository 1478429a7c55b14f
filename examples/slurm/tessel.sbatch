#!/bin/bash
# Runs a Tessel program under Slurm, for as many allocations as it takes:
#
#   sbatch --nodes=17 tessel.sbatch solver.tsl --spares 1 --input data --output results
#
# The arguments are those of `tessel run`. Submit from a directory that every node shares.
#
#SBATCH --job-name=tessel
#SBATCH --exclusive
#SBATCH --requeue
#SBATCH --open-mode=append
# Keep the allocation when a node is lost: a spare takes its place.
#SBATCH --no-kill
# Two minutes before the time limit, save and stop. Allow for copying a checkpoint to the archive.
#SBATCH --signal=B:USR1@120

# A requeued job keeps its number. To resume by hand, set TESSEL_JOB to its directory.
job=${TESSEL_JOB:-$PWD/tessel-$SLURM_JOB_ID}
"${TESSEL:-tessel}" run "$@" --job "$job" --archive "$job/archive" &
client=$!

trap 'warned=1; kill -USR1 $client' USR1
wait $client
status=$?
if [[ -n ${warned:-} ]]; then
  wait $client # The signal ended the first wait.
  status=$?
fi

if [[ -n ${warned:-} ]] && ((status == 75)); then
  scontrol requeue "$SLURM_JOB_ID"
fi
exit $status
