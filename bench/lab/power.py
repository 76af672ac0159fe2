"""A lab whose machines can lose power, and with it every write that they have not synced. It takes root.

Each machine's data folder is an ext4 of its own in a loop file. Such a disk never tears a sector or reorders writes,
and one sync commits the whole journal, so a folder that was not synced is seldom missed. The simulator's disks are harsher.
"""

import fcntl
import os
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

from .lab import Lab
from .waiting import wait_until

DISK_BYTES = 8 << 30
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class MainsLab(Lab):
    def cut_power(self, machines):
        """All stop in the same instant, and close no connection. Their disks are then as a reboot would find them."""
        for machine in machines:
            if machine.alive:
                machine.pause()
        for machine in machines:
            shut_down(machine.data)
        for machine in machines:
            machine.isolate()
        with ThreadPoolExecutor(len(machines)) as threads:
            list(threads.map(self._reboot, machines))

    def restore_power(self, machine):
        machine.rejoin()
        machine.start()

    def _reboot(self, machine):
        machine.kill()
        mount_again(self._image(machine), machine.data)

    def _machine(self, *description):
        machine = super()._machine(*description)
        with self._image(machine).open("w") as image:
            image.truncate(DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-J", "size=16", "-N", "100000", self._image(machine)], check=True)
        _mount(self._image(machine), machine.data)
        (machine.data / "lost+found").rmdir()
        machine.data.chmod(0o700)
        subprocess.run(["sync", "--file-system", machine.data], check=True)
        return machine

    def _image(self, machine):
        return self.folder / f"{machine.name}.img"

    def close(self):
        for disk in (self.folder / "data").glob("*/"):
            _succeeds("umount", "--lazy", disk)
        super().close()


def shut_down(folder):
    """Stops the ext4 that is mounted there, which loses all that was not synced."""
    handle = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
    os.close(handle)


def mount_again(image, folder):
    """As a reboot would, once the processes that used it have been killed."""
    wait_until(lambda: _succeeds("umount", folder), f"the disk at {folder} to be let go")
    # Any mount namespace that was made meanwhile keeps the dead file system, and mounting its file again gives that one.
    if subprocess.check_output(["losetup", "--associated", image]):
        subprocess.run(["cp", "--sparse=always", image, copy := image.with_suffix(".copy")], check=True)
        copy.replace(image)
    _mount(image, folder)


def _mount(image, folder):
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)


def _succeeds(*command):
    return subprocess.run(command, capture_output=True).returncode == 0
