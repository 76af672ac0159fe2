// Preloaded into a process, this makes its monotonic clock, and its waits for sockets, run twenty times as fast.

#define _GNU_SOURCE
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define TIMES 20

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (!failed && clock == CLOCK_MONOTONIC) {
        long long ns = TIMES * (now->tv_sec * 1000000000LL + now->tv_nsec);
        *now = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return failed;
}

int epoll_wait(int poll, struct epoll_event *events, int most, int ms) {
    return epoll_pwait(poll, events, most, ms > 0 ? (ms + TIMES - 1) / TIMES : ms, NULL);
}
