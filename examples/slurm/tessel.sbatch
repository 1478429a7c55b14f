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

arguments=()
previous=
for word; do
  [[ $previous == --job ]] && job=$word
  [[ $word == --job=* ]] && job=${word#*=}
  previous=$word
  # Consent was for the job as it was submitted, not for whatever a later allocation finds.
  [[ $word == --accept-older && ${SLURM_RESTART_COUNT:-0} != 0 ]] || arguments+=("$word")
done

last_saved() {
  local saved
  saved=$("$tessel" status "$job" --json 2>/dev/null | grep -o '"saved":[0-9]*' | head -n 1)
  saved=${saved#*:}
  echo "${saved:-0}"
}

# A job that cannot save has nothing to gain from stopping, and may yet finish.
warn() {
  interrupted=1
  grep -qs '"checkpoints": false' "$job/job.json" && return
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

if [[ -n ${warned:-} ]] && ((status == 75)); then
  saved=$(last_saved)
  if ((saved > 0 && saved != saved_before)); then
    scontrol requeue "$SLURM_JOB_ID"
  else
    echo "tessel.sbatch: this allocation saved no new iteration, so another would not either." \
      "Submit it again with a longer --time, and TESSEL_JOB=$job" >&2
  fi
fi
exit $status
