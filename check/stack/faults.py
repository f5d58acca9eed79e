"""The faults that strike while a host is at work. Each is over when it returns."""
import time
from collections.abc import Callable

from stack.rig import Stack


def leader(f: Stack, host: str) -> None:
    f.kill(name := f.the_leader())
    time.sleep(2)
    f.start(name)
    f.rejoined(name)


def relays(f: Stack, host: str) -> None:
    f.kill(*f.relays)
    time.sleep(2)
    f.start(*f.relays)


def agent(f: Stack, host: str) -> None:
    f.kill(host)
    time.sleep(1)
    f.start(host)


def supervisor(f: Stack, host: str) -> None:
    f.strike(host, "supervisor")


def power(f: Stack, host: str) -> None:
    f.reboot(host)


def emptied_disk(f: Stack, host: str) -> None:
    f.power_off(host)
    f.wipe(host)
    f.start(host)


def cut_off(f: Stack, host: str) -> None:
    with f.cut(host):
        time.sleep(8)


Fault = Callable[[Stack, str], None]
ALL: list[Fault] = [leader, relays, agent, supervisor, power, emptied_disk, cut_off]
