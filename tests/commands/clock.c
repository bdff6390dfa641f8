/* Preloaded into a command by log.rs. The wall clock is an hour fast while the file $FAST_CLOCK exists. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int is_fast = clock == CLOCK_REALTIME && !access(getenv("FAST_CLOCK"), F_OK);
    int status = syscall(SYS_clock_gettime, clock, time);
    if (!status && is_fast) time->tv_sec += 3600;
    return status;
}
