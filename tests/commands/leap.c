/* Preloaded into a peer by gateway.rs. Its clock is ahead by a second for each byte of the file $LEAP. */
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat leap;
    int status = syscall(SYS_clock_gettime, clock, time);
    if (!status && clock == CLOCK_BOOTTIME && !stat(getenv("LEAP"), &leap)) time->tv_sec += leap.st_size;
    return status;
}
