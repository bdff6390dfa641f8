/* Preloaded into a gateway by gateway/faults.rs. While the file $NO_ROUTE exists, nothing leads to 127.0.0.9. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_cut_off(const char *to) {
    if (!to || memcmp(to + 4, "\x7f\0\0\x09", 4) || access(getenv("NO_ROUTE"), F_OK)) return 0;
    return errno = ENETUNREACH;
}

int connect(int socket, const void *to, unsigned size) {
    return is_cut_off(to) ? -1 : ((__typeof__(&connect))dlsym(RTLD_NEXT, "connect"))(socket, to, size);
}

ssize_t sendto(int socket, const void *bytes, size_t length, int flags, const void *to, unsigned size) {
    if (is_cut_off(to)) return -1;
    return ((__typeof__(&sendto))dlsym(RTLD_NEXT, "sendto"))(socket, bytes, length, flags, to, size);
}
