"""Shows that every rule can fail. Each lie is added to a real record, some time after its end, and its rule must then find something new."""
from typing import Any

import rules
from record import Event, Record


class Liar:
    def __init__(self, r: Record) -> None:
        self.r, self.t = r, r.end + 1000
        self.success = r.releases("api")[0]

    def at(self, dt: float, kind: str, **fields: Any) -> list[Event]:
        return [{"k": kind, "t": self.t + dt, "since": self.t + dt} | fields]

    def start(self, dt: float, service: str = "api", host: str = "h1", v: str = "base", pid: int = -1, broken: int = 0) -> list[Event]:
        return self.at(dt, "start", service=service, host=host, v=v, build="lie " + v, pid=pid, broken=broken)

    def order(self, dt: float, *args: str, fate: str = "ok") -> list[Event]:
        return self.at(dt, "sent", args=list(args)) + self.at(dt + 0.1, "ordered", args=list(args), key="lie", fate=fate, code=0 if fate == "ok" else 4)

    def change(self, *services: str) -> list[Event]:
        return self.at(-100, "change", name="new", id="new", services=services)

    def stamp(self, dt: float) -> Event:
        return {"wallUnixMs": int((self.t + dt + self.r.stack["wall"]) * 1000)}

    def rollout(self, dt: float, v: str = "base", ending: Event | None = None, **fields: Any) -> list[Event]:
        stamp = self.stamp(dt)
        ending = self.success["ending"] | {"decided": stamp, "ended": stamp} | (ending or {})
        rollout: Event = {"id": f"lie {dt}", "service": "api", "waves": [{}], "accepted": stamp, "release": {"build": "lie " + v}, "ending": ending}
        return self.at(dt + 0.1, "rollout", rollout=rollout | fields)

    def bar(self, dt: float) -> list[Event]:
        return self.at(dt, "bar", build="lie base", service="api")

    def answer(self, dt: float, service: str, **fields: Any) -> list[Event]:
        return self.at(dt, "answer", service=service, host="h1", **fields)

    def replica(self, dt: float, host: str, pid: int) -> list[Event]:
        """A replica that serves, and is stopped ten seconds later."""
        return self.start(dt, "leaf", host, pid=pid) + self.at(dt + 1, "first", pid=pid) + self.at(dt + 10, "term", pid=pid)

    def lies(self) -> list[tuple[rules.Rule, list[Event]]]:
        other_shard = next(e["name"] for e in self.r.of["data"] if e["service"] == "index-b")
        all_end = [e for start in self.r.of["start"] for e in self.at(-500, "gone", pid=start["pid"])]
        calm, loss = self.at(-200, "calm") + self.at(-200, "healed", on=sorted(self.r.counted)), self.at(10, "loss") + self.at(20, "kept")
        withdrawn = self.rollout(1, "new", withdrawal={"ordered": self.stamp(1)})
        return [
            (rules.endings_never_change, self.rollout(0) + self.rollout(1, id="lie 0")),
            (rules.successes_are_exact, self.rollout(0)),
            (rules.successes_are_exact, self.rollout(0, ending={"ignored": sorted(self.r.counted)})),
            (rules.hosts_leave_the_count_for_a_reason, calm + self.rollout(0, ending={"excluded": ["h1"]})),
            (rules.hosts_leave_the_count_for_a_reason, calm + self.rollout(0, ending={"ignored": ["h1"]})),
            (rules.nothing_bad_succeeds, self.start(0, broken=1) + self.rollout(1)),
            (rules.nothing_sound_is_barred, self.start(0) + self.rollout(1, ending={"cause": "CAUSE_VERDICT"})),
            (rules.barred_builds_are_not_taken_up, calm + self.bar(0) + self.start(0.1)),
            (rules.rollbacks_arrive, calm + self.bar(0) + self.answer(61, "web", build="lie base")),
            (rules.bars_outlast_a_restore, self.bar(0) + loss + self.order(21, "ship", "api", "--build", "lie base")),
            (rules.a_restore_takes_no_host_back, calm + self.rollout(0) + self.start(1, v="base new") + self.rollout(2, "base new") + loss
             + self.start(30, pid=-2) + self.at(40, "calm")),
            (rules.requests_succeed, calm + self.answer(-1, "web", build="lie") + self.answer(0, "web", error="502")),
            (rules.confirmed_writes_last, self.answer(0, "leaf", n="2") + self.answer(1, "leaf", n="1")),
            (rules.hosts_read_their_own_shard, self.start(0, "leaf") + self.at(1, "load", pid=-1, data=other_shard)),
            (rules.stop_first_programs_never_overlap, all_end + self.start(0, "leaf") + self.start(1, "leaf", pid=-2) + self.at(2, "exit", pid=-1)),
            (rules.shards_keep_their_replicas, all_end + self.replica(0, "h1", -1) + self.replica(1, "h3", -2) + self.replica(2, "h5", -3)),
            (rules.balancers_are_told_first, self.replica(0, "h1", -1) + self.at(9.5, "ready", service="leaf", host="h1")),
            (rules.drained_hosts_run_nothing, all_end + self.order(0, "hosts", "drain", "h1") + self.start(1) + self.at(2, "exit", pid=-1)),
            (rules.pinned_hosts_get_nothing_new, self.order(0, "pin", "api", "h1") + self.rollout(1) + self.start(2) + self.at(3, "exit", pid=-1)),
            (rules.unmerged_code_stays_on_its_hosts, self.order(0, "try", "api", "try0", "h2") + self.start(1, v="try0")),
            (rules.unmerged_code_stays_on_its_hosts, self.order(0, "try", "api", "try0", "h1") + self.start(1, v="try0") + self.rollout(2, "try0")),
            (rules.held_commits_do_not_ship, self.change("api") + self.order(0, "hold", "api", "new") + self.rollout(1, "new") + self.start(2, v="new")),
            (rules.releases_lack_nothing_that_was_live, self.start(0, v="hot0") + self.rollout(1, "hot0") + self.start(2, pid=-2) + self.rollout(3)),
            (rules.a_frozen_fleet_starts_no_rollout, self.order(0, "freeze", "--fleet") + self.rollout(1)),
            (rules.restarts_replace_programs, self.start(0) + self.rollout(1, restart="lie")),
            (rules.frontends_wait_for_their_backend, self.change("api", "web") + self.start(0, "web", v="new") + self.rollout(1, "new")),
            (rules.no_frontend_succeeds_ahead_of_its_backend, self.change("api", "web") + self.start(0, v="new") + withdrawn
             + self.rollout(3, "new", service="web")),
            (rules.frontends_go_back_first, calm + self.change("api", "web") + self.start(0, v="new") + self.at(0.5, "first", pid=-1) + withdrawn
             + self.start(3, pid=-2) + self.at(4, "first", pid=-2) + self.answer(5, "web", build="lie new")),
            (rules.migrations_run_once_and_in_turn, self.start(0, "schema")),
            (rules.code_waits_for_its_migration, self.change("schema", "api") + self.start(0, "schema", v="new", pid=-2) + self.start(1, v="new")
             + self.at(2, "done", pid=-2)),
            (rules.live_commits_are_in_a_standing_release, self.at(0, "stage", stage="live", name="new", service="api", why="")),
            (rules.orders_are_answered_truly, self.order(0, "pin", fate="refused") + self.at(1, "audit", lines=["lie"])),
            (rules.orders_are_answered_truly, self.order(0, "pin") + self.at(1, "audit", lines=[])),
        ]


def missed(events: list[Event]) -> tuple[list[str], int]:
    """Returns the rules that missed a lie or were told none, and the number of lies. A finding counts only if the real record lacks it."""
    bulk = "answer", "ready", "stage"
    events = [e for i, e in enumerate(events) if e["k"] not in bulk or i > len(events) - 500]
    real = Record(events)
    lies = Liar(real).lies()
    fooled = [check for check, lie in lies if not set(check(Record(events + sorted(lie, key=lambda e: e["t"])))) - set(check(real))]
    return [check.__name__ for check in [*fooled, *rules.RULES.keys() - dict(lies)]], len(lies)
