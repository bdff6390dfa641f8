/* Preloaded into a gateway by gateway.rs. A pseudo-terminal has no modem lines, so this gives it
   some: each is on while the folder $SERIAL_LINES holds a file of its name. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <unistd.h>

static const struct { const char *name; int bit; } LINES[] = {
    {"rts", TIOCM_RTS}, {"dtr", TIOCM_DTR}, {"cts", TIOCM_CTS}, {"dcd", TIOCM_CD}, {"dsr", TIOCM_DSR},
};

int ioctl(int file, unsigned long request, ...) {
    va_list rest;
    va_start(rest, request);
    int *bits = va_arg(rest, int *);
    va_end(rest);
    if (request != TIOCMGET && request != TIOCMBIS && request != TIOCMBIC)
        return ((__typeof__(&ioctl))dlsym(RTLD_NEXT, "ioctl"))(file, request, bits);
    if (request == TIOCMGET) *bits = 0;
    for (size_t at = 0; at < sizeof LINES / sizeof *LINES; at++) {
        char path[PATH_MAX];
        snprintf(path, sizeof path, "%s/%s", getenv("SERIAL_LINES"), LINES[at].name);
        if (request == TIOCMGET) *bits |= access(path, F_OK) ? 0 : LINES[at].bit;
        else if (*bits & LINES[at].bit) request == TIOCMBIS ? close(creat(path, 0600)) : unlink(path);
    }
    return 0;
}
