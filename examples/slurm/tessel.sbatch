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
# Two minutes before the time limit, save and stop. Allow a minute for the save, and time to archive it.
#SBATCH --signal=B:USR1@120

# A requeued job keeps its number. To resume by hand, give --job, or set TESSEL_JOB to its directory.
job=${TESSEL_JOB:-$PWD/tessel-$SLURM_JOB_ID}
tessel=${TESSEL:-tessel}

# The last task of an array has the array's own number, which to Slurm's commands means every task.
self=$SLURM_JOB_ID
[[ ${SLURM_ARRAY_JOB_ID:-} != "$self" ]] || self+=_$SLURM_ARRAY_TASK_ID

arguments=()
previous=
for word; do
  [[ $previous == --job ]] && job=$word
  [[ $word == --job=* ]] && job=${word#*=}
  previous=$word
  # Consent was for the job as it was submitted, not for whatever a later allocation finds.
  [[ $word == --accept-older && ${SLURM_RESTART_COUNT:-0} != 0 ]] || arguments+=("$word")
done

# Names the last save, which may lie within an iteration. Empty or 0 if there is none.
last_saved() { "$tessel" status "$job" --field saved --field later_saves 2>/dev/null; }

# With a GraceTime, Slurm signals only the nodes, and takes a script that then exits to have failed.
is_preempted() { [[ $(squeue --noheader --jobs "$self" --Format PreemptTime 2>/dev/null) == *[0-9]* ]]; }

# A job that cannot save has nothing to gain from stopping, and may yet finish.
warn() {
  interrupted=1
  [[ $("$tessel" status "$job" --field checkpoints 2>/dev/null) == false ]] && return
  warned=1
  [[ -z ${client:-} ]] || kill -USR1 "$client" 2>/dev/null
}
trap warn USR1

# When Slurm preempts or cancels a job it sends SIGTERM to every process, and kills them all once
# this script has gone. The nodes save and archive by themselves, so stay until they have.
trap '"$tessel" stop "$job"; exit 75' TERM

saved_before=$(last_saved)
"$tessel" run --job "$job" --archive "$job/archive" "${arguments[@]}" &
client=$!
[[ -z ${warned:-} ]] || warn

# Each signal ends one wait.
interrupted=1
while [[ -n $interrupted ]]; do
  interrupted=
  wait $client
  status=$?
  ((status > 128)) || break
done
trap '' USR1

if ((status == 75)) && is_preempted; then
  scontrol requeue "$self"
elif [[ -n ${warned:-} ]] && ((status == 75)); then
  saved=$(last_saved)
  if [[ ${saved:-0} != 0 && $saved != "$saved_before" ]]; then
    scontrol requeue "$self"
  else
    echo "tessel.sbatch: this allocation saved no new iteration, nor a part of one, so another would not either." \
      "Submit it again with a longer --time, and TESSEL_JOB=$job" >&2
  fi
fi
exit $status
