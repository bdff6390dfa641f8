/* Preloaded into a command by bad_disk.rs. The folder $BAD_DISK has a fault for as long as it holds a
   file of that fault's name. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static int has(const char *fault, const char *path) {
    const char *disk = getenv("BAD_DISK");
    char flag[PATH_MAX];
    if (!path || strncmp(path, disk, strlen(disk))) return 0;
    snprintf(flag, sizeof flag, "%s/%s", disk, fault);
    return !access(flag, F_OK);
}

static int has_at(const char *fault, int file) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && has(fault, path);
}

static int fail(int error) {
    errno = error;
    return -1;
}

ssize_t write(int file, const void *bytes, size_t length) {
    while (has_at("stalled", file)) usleep(10000);
    return has_at("full", file) ? fail(ENOSPC) : REAL(write)(file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) {
    if (has_at("loses-writes", file)) return ftruncate(file, at + length) ? -1 : (ssize_t)length;
    return has_at("full", file) ? fail(ENOSPC) : REAL(pwrite64)(file, bytes, length, at);
}

int mkdir(const char *path, mode_t mode) {
    return has("full", path) && access(path, F_OK) ? fail(ENOSPC) : REAL(mkdir)(path, mode);
}

int fsync(int file) {
    while (has_at("slow-to-sync", file)) usleep(10000);
    return has_at("no-sync", file) ? fail(EIO) : REAL(fsync)(file);
}

int fdatasync(int file) {
    while (has_at("slow-to-append", file)) usleep(10000);
    return has_at("loses-writes", file) ? fail(EIO) : REAL(fdatasync)(file);
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    /* The C library declares that it is never null, and Rust probes with null. */
    const char *volatile asked = path;
    return has("no-stat", asked) ? fail(EIO) : REAL(statx)(folder, path, flags, mask, found);
}

/* <sys/socket.h> is left out: its `bind` has a type of its own in each C library. */
enum { UNIX_FAMILY = 1 };
static _Atomic int freed_inodes;

int unlink(const char *path) {
    int failed = REAL(unlink)(path);
    if (!failed && has("no-inodes", path)) freed_inodes++;
    return failed;
}

int bind(int socket, const struct sockaddr_un *named, unsigned length) {
    int lacks = named->sun_family == UNIX_FAMILY && has("no-inodes", named->sun_path) && !freed_inodes;
    return lacks ? fail(ENOSPC) : REAL(bind)(socket, named, length);
}
