"""Whatever a lab starts or makes goes away with it, even if the lab's own process is killed outright.

Every process joins one process group. A shell outside that group waits for a pipe from us to close, which the kernel
sees to however we end. It then kills the group and removes the control groups and the folder. Namespaces have no
names, so they go with their last process.
"""

import signal
import subprocess
import sys
import threading

SWEEP = r"""
read -r _
kill -KILL -"$1"
for cgroup in "$2"-*; do
    tries=0
    while [ -d "$cgroup" ] && ! rmdir "$cgroup" 2>/dev/null && [ $((tries += 1)) -lt 1000 ]; do sleep 0.02; done
done
rm -rf "$3" 2>/dev/null || { sleep 1; rm -rf "$3"; }
"""


class Janitor:
    def __init__(self, cgroup_prefix, folder):
        # Keeps the group's number from being given to strangers while the group has no other member.
        self._anchor = subprocess.Popen(["sleep", "infinity"], process_group=0, stdin=subprocess.DEVNULL)
        sweep = ["sh", "-c", SWEEP, "janitor", str(self._anchor.pid), cgroup_prefix, folder]
        self._shell = subprocess.Popen(sweep, stdin=subprocess.PIPE, start_new_session=True)
        self._processes = [self._anchor]
        if threading.current_thread() is threading.main_thread() and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
            signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))

    def spawn(self, command, **options):
        options.setdefault("stdin", subprocess.DEVNULL)
        process = subprocess.Popen([str(word) for word in command], process_group=self._anchor.pid, **options)
        self._processes.append(process)
        return process

    def sweep(self):
        # A line as well as the end of the pipe, because a forked child of ours may still hold it open.
        self._shell.communicate(b"\n")
        for process in self._processes:
            process.wait()
