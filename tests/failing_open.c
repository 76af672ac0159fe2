// Preloaded into a worker, this fails its first `$FAILURES` openings of its replica of the catalog.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>

int open64(const char *path, int flags, int mode) {
    static int count;
    const char *name = strrchr(path, '/');
    if (name && !strcmp(name, "/catalog") && count++ < atoi(getenv("FAILURES"))) return errno = EIO, -1;
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
