"""The one way to write a user's file: as a draft beside its place, which is synced and only then given the name.

Files that make sense only together are replaced in one step, by the switch that `crates/model/src/draft/set.rs` describes.
"""

import contextlib
import errno
import fcntl
import os
import secrets
import shutil
import stat
import struct
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import BinaryIO, TypeAlias

Fill: TypeAlias = Callable[[BinaryIO], object]

SWITCH = ".freewheel-switch"
NO_LINKS = errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS, errno.EXDEV, errno.EACCES, errno.EROFS, errno.EMLINK
"""The file system has no links of one sort, or an old file is another user's."""
F_OFD_GETLK, F_OFD_SETLK = 36, 37
"""Linux's numbers. A Python that was built for old systems, as conda's may be, has no names for them."""


def write(path: str | os.PathLike[str], fill: Fill) -> None:
    """A link is written through, and a file that is replaced keeps its owner and its mode."""
    if _is_stream(Path(path)):
        with open(path, "wb") as stream:
            fill(stream)
        return
    with _drafted(Path(path), fill) as (draft, place):
        _sync_name(place.parent)
        draft.replace(place)
    _sync(place.parent)


def write_together(folder: str | os.PathLike[str], fills: Mapping[str, Fill]) -> None:
    """The last of the files is one without which readers refuse the rest."""
    folder = Path(folder)
    with _turn_at(folder) as is_readable, contextlib.ExitStack() as stack:
        drafts = {name: stack.enter_context(_drafted(folder / name, fill)) for name, fill in fills.items()}
        _sync_name(folder.resolve())
        # A user's link is written through, and may lead to where no hard link can reach.
        if is_readable and not any((folder / name).is_symlink() for name in fills):
            try:
                _throw(folder, {name: draft for name, (draft, _) in drafts.items()})
                _settle(folder)
                return
            except BaseException as error:
                _settle(folder)
                if not isinstance(error, OSError) or error.errno not in NO_LINKS:
                    raise
        # Where there can be no switch, the last file goes first and comes last. So what a death leaves is refused.
        *_, (_, last) = drafts.values()
        last.unlink(missing_ok=True)
        _sync(last.parent)
        for draft, place in drafts.values():
            draft.replace(place)
            _sync(place.parent)


def _is_stream(path: Path) -> bool:
    """A device, a pipe or an open descriptor can be written to, but never replaced."""
    if not path.is_file():
        return path.exists()
    while path.is_symlink() and not path.parent.resolve().is_relative_to("/proc"):
        path = path.parent / path.readlink()
    return path.is_symlink()


@contextlib.contextmanager
def _drafted(path: Path, fill: Fill) -> Iterator[tuple[Path, Path]]:
    """A synced draft, which is removed unless it has been renamed, and the place that the path leads to."""
    try:
        # The kernel goes first, since it refuses a link that another user has planted in a shared folder.
        old = path.stat()
    except FileNotFoundError:
        old = None
    if old and not (stat.S_ISREG(old.st_mode) and os.access(path, os.W_OK)):
        raise PermissionError(errno.EACCES, "this is not an ordinary file that you may write", str(path))
    place, mode = path.resolve(), old.st_mode & 0o777 if old else 0o666
    draft = place.with_name(f".{secrets.token_hex(8)}.partial")

    def create(name: str, flags: int) -> int:
        try:
            return os.open(name, flags, mode)
        except OSError as error:
            why = f"{error.strerror}; {place.name} is first written as a draft, so its folder must be writable"
            raise OSError(error.errno, why, str(place.parent)) from None

    try:
        with open(draft, "xb", opener=create) as file:
            if old:
                # Only root may give a file away, and some file systems have no modes.
                for owner in (-1, old.st_uid):
                    with contextlib.suppress(OSError):
                        os.fchown(file.fileno(), owner, old.st_gid)
                with contextlib.suppress(OSError):
                    os.fchmod(file.fileno(), mode)
            fill(file)
            file.flush()
            os.fsync(file.fileno())
        yield draft, place
    finally:
        try:
            draft.unlink(missing_ok=True)
        except KeyboardInterrupt:
            draft.unlink(missing_ok=True)
            raise


@contextlib.contextmanager
def _turn_at(folder: Path) -> Iterator[bool]:
    """Waits for any other writer, and clears up after one that died. Says whether we may read the folder, as a switch needs."""
    with contextlib.ExitStack() as stack:
        lock = None
        with contextlib.suppress(OSError):
            lock = stack.enter_context(_opened(folder))
        if lock is not None:
            try:
                _wait_for_turn(lock)
            except OSError:
                stack.callback(_mark(folder).rmdir)
        if os.path.lexists(switch := folder / SWITCH):
            # Its links say which files are moved.
            if not stat.S_ISDIR((found := switch.lstat()).st_mode) or found.st_uid != os.geteuid():
                raise PermissionError(errno.EACCES, "another user left this; have them write there again", str(switch))
            _settle(folder)
        yield lock is not None


def _mark(folder: Path) -> Path:
    """Stands for the lock on a file system that has none."""
    try:
        (mark := folder / ".freewheel-turn").mkdir()
    except FileExistsError:
        why = "another writer is at work there; if none is, remove this"
        raise FileExistsError(errno.EEXIST, why, str(mark)) from None
    return mark


def _wait_for_turn(folder: int) -> None:
    """By the lock that `crates/model/src/draft/turn.rs` describes."""

    def ask(command: int, kind: int) -> int:
        return int(struct.unpack_from("h", fcntl.fcntl(folder, command, struct.pack("h30x", kind)))[0])

    while True:
        ask(F_OFD_SETLK, fcntl.F_RDLCK)
        if ask(F_OFD_GETLK, fcntl.F_WRLCK) == fcntl.F_UNLCK:
            return
        ask(F_OFD_SETLK, fcntl.F_UNLCK)
        time.sleep(secrets.randbelow(50_000) / 1e6)


def _throw(folder: Path, drafts: Mapping[str, Path]) -> None:
    switch = folder / SWITCH
    old, new, now = switch / "old", switch / "new", switch / "now"

    def point(link: Path, target: str) -> None:
        (switch / "next").symlink_to(target)
        (switch / "next").replace(link)

    for each in (switch, old, new):
        each.mkdir()
    for name, draft in drafts.items():
        with contextlib.suppress(FileNotFoundError):
            os.link(folder / name, old / name)
        os.link(draft, new / name)
    now.symlink_to("old")
    for each in (old, new, switch, folder):
        _sync(each)
    for name in drafts:
        point(folder / name, f"{SWITCH}/now/{name}")
    _sync(folder)
    point(now, "new")
    _sync(switch)


def _settle(folder: Path) -> None:
    """Puts in the place of each link what it leads to, and removes the switch. It needs no space, and may be repeated."""
    for path in list(folder.iterdir()):
        if path.is_symlink() and (target := os.readlink(path)) == f"{SWITCH}/now/{path.name}":
            try:
                (folder / target).replace(path)
            except FileNotFoundError:
                path.unlink()
    try:
        _sync(folder)
    finally:
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(folder / SWITCH)


def _sync_name(folder: Path) -> None:
    """Syncs each folder above this one on its file system, since the caller may just have made it."""
    for above in folder.parents:
        with contextlib.suppress(PermissionError):
            if above.stat().st_dev == folder.stat().st_dev:
                _sync(above)


def _sync(folder: Path) -> None:
    try:
        with _opened(folder) as descriptor:
            os.fsync(descriptor)
    except OSError as error:
        # A folder that we may not read, or a file system that syncs no folders, leaves us nothing to do.
        if error.errno not in (errno.EACCES, errno.EPERM, errno.EINVAL):
            raise


@contextlib.contextmanager
def _opened(folder: Path) -> Iterator[int]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
