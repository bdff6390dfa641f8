# Runs shell functions side by side. Each one's output is printed whole when it ends. A lane that
# fails stops no other: `verdict` names them all.

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
failures=$(mktemp)
started=()

# lane FUNCTION CORE...
lane() {
    local name=$1 began=$SECONDS log status
    shift
    log=$(mktemp)
    # In the background, so that `set -e` holds inside it whatever the caller does with the status.
    (
        taskset --cpu-list --pid "$(IFS=, && echo "$*")" $BASHPID >/dev/null
        "$name"
    ) >"$log" 2>&1 &
    wait $! && status=0 || status=$?
    echo "== $name ended with status $status after $((SECONDS - began)) s on $# cores" >>"$log"
    flock "${BASH_SOURCE[0]}" cat "$log"
    if ((status)); then
        printf '== FAILED: %s\n%s\n' "$name" "$(causes "$log")" >>"$failures"
    fi
    rm "$log"
}

# The lines of a lane's output that say what failed and where, or else its end.
causes() {
    local what='\.\.\. FAILED$|^ +FAIL \[|^ *✖|BROKEN|^error|failed with status'
    local where='panicked at|^ +at .*\.test\.js:|^ +- waiting for'
    grep -E -A 1 -m 40 "$what|$where" "$1" || tail "$1"
}

# Ends the run if any lane has failed.
verdict() {
    if [ -s "$failures" ]; then
        cat "$failures"
        exit 1
    fi
}

# Waits for the lanes that were `started`, and fails if one could not even report.
finish() {
    local process
    for process in "${started[@]}"; do
        wait "$process"
    done
    started=()
}

# sharing FUNCTION...: all at once, on all the cores. For work that does not run in real time.
sharing() {
    local name
    for name; do
        lane "$name" "${cores[@]}" &
        started+=($!)
    done
    finish
}

# apart FUNCTION:CORES...: each on cores of its own, as many at once as fit. One that wants more
# than the machine has gets all of it.
apart() {
    local wish taken=0
    for wish; do
        if ((taken + ${wish#*:} > ${#cores[@]})); then
            finish
            taken=0
        fi
        lane "${wish%:*}" "${cores[@]:taken:${wish#*:}}" &
        started+=($!)
        taken=$((taken + ${wish#*:}))
    done
    finish
}
