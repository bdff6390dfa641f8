#!/usr/bin/env bash
# Runs one file of tests in a network of its own, so that files can run side by side without their
# peers finding each other. The report is printed whole.
set -uo pipefail
# shellcheck disable=SC2016
report=$(unshare --map-root-user --net \
    sh -c 'ip link set lo up && exec node --test --test-reporter=spec "$0"' "$1" 2>&1)
status=$?
printf '%s\n' "$1" "$report"
exit "$status"
