"""Faults that lib.py lacks."""
from lib import *


@contextlib.contextmanager
def frozen_disk(f, name):
    f.fault('hung disk', name), must('fsfreeze', '-f', f.data(name))
    try:
        yield
    finally:
        must('fsfreeze', '-u', f.data(name))


@contextlib.contextmanager
def full_disk(f, name):
    f.fault('full disk', name)
    room = os.statvfs(folder := f.data(name))
    run('fallocate', '-l', str(room.f_bavail * room.f_bsize - 4096 * 20), f'{folder}/filler'), run('dd', 'if=/dev/zero', f'of={folder}/rest', 'bs=4k', 'count=9000')
    try:
        yield
    finally:
        run('rm', '-f', f'{folder}/filler', f'{folder}/rest')


@contextlib.contextmanager
def read_only_disk(f, name):
    f.break_disk(name)
    try:
        yield
    finally:
        with f.span('off', hosts=[name]):
            f.reboot(name)
