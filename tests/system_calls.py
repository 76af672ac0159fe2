"""Stands between a real process and its files, as `object_store` does between one and its server.

The kernel hands over each call through seccomp (`seccomp_unotify(2)`). A preloaded library would miss those that Rust
makes without the C library, which are all of a store's.
"""

import contextlib
import fcntl
import os
import re
import select
import socket
import struct
import subprocess
import threading
import uuid
from dataclasses import dataclass
from pathlib import Path

# Where each call has the file that it reads or changes: a descriptor, a path, or a path from a folder's descriptor.
READS = dict.fromkeys(["read", "pread64", "readv", "lseek", "fstat", "getdents64"], (0, None))
READS |= dict.fromkeys(["openat", "openat2", "statx", "newfstatat", "readlinkat", "faccessat"], (0, 1))
READS |= dict.fromkeys(["open", "stat", "lstat", "readlink", "access"], (None, 0)) | {"mmap": (4, None)}
FILLS = dict.fromkeys(["write", "pwrite64", "writev", "fallocate", "ftruncate"], (0, None))
NAMES = {"open": (None, 0), "openat": (0, 1), "openat2": (0, 1), "mkdir": (None, 0), "mkdirat": (0, 1)}
NAMES |= {"link": (None, 1), "linkat": (2, 3), "rename": (None, 1), "renameat": (2, 3), "renameat2": (2, 3)}
NAMES |= {"symlink": (None, 1), "symlinkat": (1, 2)}
SYNCS = dict.fromkeys(["fsync", "fdatasync"], (0, None))
WRITES = FILLS | NAMES | SYNCS | {"unlink": (None, 0), "unlinkat": (0, 1)}

RECEIVE, SEND, GO_ON, AT_FDCWD = 0xC0502100, 0xC0182101, 1, -100

LAUNCHER = r"""
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>
#define HAND_OVER(n) BPF_JUMP(BPF_JMP | BPF_JEQ, n, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
int main(int count, char **words) {
    struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_ABS, 0), CALLS BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    struct sockaddr_un address = {AF_UNIX, "\0" ADDRESS};
    struct { struct cmsghdr head; int listener; } rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
    struct iovec byte = {"", 1};
    struct msghdr message = {.msg_iov = &byte, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
    int line = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    rights.listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter);
    if (!connect(line, (void *)&address, sizeof(sa_family_t) + sizeof ADDRESS) && sendmsg(line, &message, 0) == 1)
        execvp(words[1], words + 1);
    perror("cannot hand over the system calls");
    return 99;
}
"""


@dataclass(frozen=True)
class Call:
    name: str
    path: Path
    thread: int
    inode: int | None
    """Of the file, if it is there before the call."""
    is_change: bool
    arguments: tuple = ()


class Interposer:
    """A command that follows the words of `prefix` has these `calls` shown to `fault(call)`, if they are within `folder`.

    If that returns a number, the call is not made, and gives that number: a negative one is an error. At a change it may wait.
    """

    def __init__(self, folder, calls):
        self.folder, self.fault, self._places = folder.resolve(), lambda call: None, calls
        self.prefix, self._address = [folder / "interposed"], uuid.uuid4().hex
        macros = subprocess.check_output(["cc", "-E", "-dM", "-"], input="#include <sys/syscall.h>", text=True)
        self._names = {int(it): name for name, it in re.findall(r"__NR_(\w+) (\d+)", macros) if name in calls}

    def __enter__(self):
        calls = " ".join(f"HAND_OVER({number})" for number in self._names)
        command = ["cc", f"-DCALLS={calls}", f'-DADDRESS="{self._address}"', "-xc", "-", "-o", *self.prefix]
        subprocess.run(command, input=LAUNCHER, text=True, check=True)
        self._line = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._line.bind("\0" + self._address)
        threading.Thread(target=self._welcome, daemon=True).start()
        return self

    def __exit__(self, *_):
        self._line.shutdown(socket.SHUT_RDWR)

    def _welcome(self):
        with self._line:
            while listeners := socket.recv_fds(self._line, 1, 1)[1]:
                threading.Thread(target=self._listen, args=listeners, daemon=True).start()

    def _listen(self, listener):
        """Until the process has gone. A change that waits holds up no other call."""
        news, deciders = select.poll(), []
        news.register(listener, select.POLLIN)
        while not news.poll()[0][1] & select.POLLHUP:
            try:
                ticket, thread, _, number, _, _, *arguments = struct.unpack(
                    "QIIiIQ6Q", fcntl.ioctl(listener, RECEIVE, bytes(80))
                )
            except OSError:
                continue
            if (call := self._describe(self._names[number], thread, arguments)) and call.is_change:
                deciders.append(threading.Thread(target=self._decide, args=[listener, ticket, call], daemon=True))
                deciders[-1].start()
            else:
                _answer(listener, ticket, call and self.fault(call))
        for decider in deciders:
            decider.join()
        os.close(listener)

    def _decide(self, listener, ticket, call):
        result = None
        try:
            result = self.fault(call)
        finally:
            _answer(listener, ticket, result)

    def _describe(self, name, thread, arguments):
        descriptor, text = (None if at is None else arguments[at] for at in self._places[name])
        descriptor = AT_FDCWD if descriptor is None else struct.unpack_from("i", struct.pack("Q", descriptor))[0]
        file = f"/proc/{thread}/" + ("cwd" if descriptor == AT_FDCWD else f"fd/{descriptor}")
        try:
            path = os.readlink(file)
            if text and (text := os.fsdecode(_memory(thread, text, 1024).partition(b"\0")[0])):
                file = path = os.path.normpath(os.path.join(path, text))
            if not path.startswith(f"{self.folder}/"):
                return None
            flags = {"open": arguments[1], "openat": arguments[2]}.get(name)
            flags = struct.unpack("Q", _memory(thread, arguments[2], 8))[0] if name == "openat2" else flags
        except OSError:
            return None
        inode = None
        with contextlib.suppress(OSError):
            inode = os.stat(file).st_ino
        is_change = name in WRITES if flags is None else bool(flags & (os.O_WRONLY | os.O_RDWR))
        is_change = is_change and not (name.startswith("mkdir") and inode)
        return Call(name, Path(path), thread, inode, is_change, tuple(arguments))


def is_waiting(process):
    """For its turn at a folder. A writer sleeps between its tries, with the folder open that another has locked."""
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            if "nanosleep" in (thread / "wchan").read_text():
                locked = re.findall(r"OFDLCK .*:(\d+) ", Path("/proc/locks").read_text())
                return any(str(opened.stat().st_ino) in locked for opened in (thread / "fd").iterdir())
    return False


def _memory(thread, address, length):
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), length, address)


def _answer(listener, ticket, result):
    answer = (0, 0, GO_ON) if result is None else (max(result, 0), min(result, 0), 0)
    # The caller may have been killed or interrupted meanwhile.
    with contextlib.suppress(FileNotFoundError):
        fcntl.ioctl(listener, SEND, struct.pack("QqiI", ticket, *answer))
