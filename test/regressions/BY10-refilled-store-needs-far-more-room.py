"""A store whose disk is replaced fetches each of many related builds whole, though it had kept them as deltas. A disk of five times its former use fills up, and no new build ships.
A refilled store should need about its former room. CONTROL copies the old disk instead."""
from harness.rig import CONTROL, main, must, start_fleet, until
from harness.stores import background, build, finish, queue_builds


def scenario():
    start_fleet()
    store = queue_builds(30, 20, related=True)
    builds, before = store.whole(), store.megabytes()
    store.stop(), must('cp', '-a', store.data, 'old-disk')
    allowed = 5 * before + 40
    store.new_disk(allowed + 10 * 21)  # With less than ten builds' room to spare, the fleet gives waiting builds up.
    if CONTROL:
        must('cp', '-a', 'old-disk/.', store.data)
    store.start().await_up()
    until(lambda: store.whole() >= builds, 60)
    print(f'{builds:.0f} builds took {before} MB; now {store.whole():.0f} take {store.megabytes()} MB\n' + store.tail(1))
    build('99', 20)
    code = finish(background('ship', '-s', 'web', 'v99', '--despite-freeze'), 30)
    return store.whole() < builds or code != 0 or store.megabytes() > allowed


main(scenario)
