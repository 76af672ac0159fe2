// Preloaded into a worker, this plants a panic after each read of a chunk of recharge, while the file `$DEFECT` is there.

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static __thread int has_no_clock;

// Rust panics if it cannot read the clock, at which a worker looks after each read.
int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!has_no_clock) return syscall(SYS_clock_gettime, clock, now);
    has_no_clock = 0, errno = EINVAL;
    return -1;
}

ssize_t read(int file, void *bytes, size_t length) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int is_planted = readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".zarr/recharge/c/")
                     && !access(getenv("DEFECT"), F_OK);
    ssize_t count = syscall(SYS_read, file, bytes, length);
    has_no_clock |= is_planted && count > 0;
    return count;
}
