// Preloaded into a worker, this plants a failure in each write of a chunk of heads to a store named `panic` or `abort`.

#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int file, const void *bytes, size_t length) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    // A chunk begins with the version of Blosc or the mark of zstd. The store's other files are text.
    if (length > 0 && memchr("\x02\x28", *(const char *)bytes, 2) && readlink(link, path, sizeof path - 1) > 0) {
        if (strstr(path, "/abort.zarr/")) abort();
        // Half of it is written. Rust's `write_all` then panics, at being told that it was more than all.
        if (strstr(path, "/panic.zarr/")) return syscall(SYS_write, file, bytes, length / 2) + length + 1;
    }
    return syscall(SYS_write, file, bytes, length);
}
