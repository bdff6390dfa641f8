/* Preloaded into a command by networks.rs, so that no name server is asked. Each name is a file in the
   folder $HOSTS, which holds one or two addresses. If the file is empty, the answer waits until it is not. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    char path[PATH_MAX], address[2][64];
    int read = 0;
    snprintf(path, sizeof path, "%s/%s", getenv("HOSTS"), name);
    for (; read < 1; usleep(10000)) {
        FILE *file = fopen(path, "r");
        if (!file) return EAI_AGAIN;
        read = fscanf(file, "%63s %63s", address[0], address[1]);
        fclose(file);
    }
    struct addrinfo numeric = *hints;
    numeric.ai_flags |= AI_NUMERICHOST;
    __typeof__(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
    int error = real(address[0], service, &numeric, found);
    return error || read == 1 ? error : real(address[1], service, &numeric, &(*found)->ai_next);
}
