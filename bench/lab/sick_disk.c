// Preloaded into a worker, this makes its disk sick at a moment's notice.
//
// $SICK_DISK names a symbolic link, which says what is wrong for as long as it exists: "hung", "full" or "read-only".
// An "aborted" file system is read-only, and syncs nothing either. On a "slow" one each sync takes 2.5 s.
// Or it is of the blobs alone: "unreadable", or "dead" if they cannot be written either.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is(const char *ailment) {
    char said[16] = "";
    return readlink(getenv("SICK_DISK"), said, sizeof said - 1) > 0 && !strcmp(said, ailment);
}

int fsync(int file) {
    while (is("hung")) usleep(10000);
    for (int tenths = 0; tenths < 25 && is("slow"); tenths++) usleep(100000);
    if (is("aborted")) {
        errno = EROFS;
        return -1;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if (strstr(path, "/blobs/")) {
        if (is("dead") || ((flags & O_ACCMODE) == O_RDONLY && is("unreadable"))) {
            errno = EIO;
            return -1;
        }
    }
    if ((flags & O_ACCMODE) != O_RDONLY && (is("full") || is("read-only") || is("aborted"))) {
        errno = is("full") ? ENOSPC : EROFS;
        return -1;
    }
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
