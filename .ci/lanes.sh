# Runs shell functions side by side. Each one's output is printed whole when it ends.

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')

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
    rm "$log"
    return "$status"
}

# Waits for every process, and fails if any did.
all_pass() {
    local process status=0
    for process; do
        wait "$process" || status=1
    done
    return "$status"
}

# sharing FUNCTION...: all at once, on all the cores. For work that does not run in real time.
sharing() {
    local name started=()
    for name; do
        lane "$name" "${cores[@]}" &
        started+=($!)
    done
    all_pass "${started[@]}"
}

# apart FUNCTION:CORES...: each on cores of its own, as many at once as fit. One that wants more
# than the machine has gets all of it.
apart() {
    local wish taken=0 started=()
    for wish; do
        if ((taken + ${wish#*:} > ${#cores[@]})); then
            all_pass "${started[@]}"
            taken=0 started=()
        fi
        lane "${wish%:*}" "${cores[@]:taken:${wish#*:}}" &
        started+=($!)
        taken=$((taken + ${wish#*:}))
    done
    all_pass "${started[@]}"
}
