# Runs shell functions as stages, side by side. The output of each is printed whole when it ends, with its duration.

stage_directory=$(mktemp -d)
trap 'rm -rf "$stage_directory"' EXIT
stage_pids=()
mapfile -t allowed_cores < <(taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done)

run_stage() {
  local log=$stage_directory/$1.log start_seconds=$SECONDS status
  set +e
  (set -e; "$1") >"$log" 2>&1
  status=$?
  set -e
  echo "== $1 exited $status after $((SECONDS - start_seconds)) s" >>"$log"
  flock "$stage_directory/output.lock" cat "$log"
  return "$status"
}

# start_stages STAGE... runs the stages in the background, one after another.
start_stages() { start_stages_on_cores 0 32 "$@"; }

# start_stages_on_cores FIRST END STAGE... confines them to the cores from FIRST/32 up to END/32 of the machine.
# A machine with fewer than 16 cores is not divided, and first ends the earlier stages.
start_stages_on_cores() {
  local core_count=${#allowed_cores[@]}
  local first=$(($1 * core_count / 32)) end=$(($2 * core_count / 32))
  shift 2
  if ((core_count < 16)); then
    wait_for_stages
    first=0 end=$core_count
  fi
  (
    pid=$BASHPID
    taskset --cpu-list --pid "$(IFS=,; echo "${allowed_cores[*]:first:end-first}")" "$pid" >/dev/null
    for stage; do run_stage "$stage"; done
  ) &
  stage_pids+=($!)
}

# wait_for_stages fails once all have ended, if any has failed.
wait_for_stages() {
  local status=0
  for pid in "${stage_pids[@]}"; do wait "$pid" || status=$?; done
  stage_pids=()
  return "$status"
}
