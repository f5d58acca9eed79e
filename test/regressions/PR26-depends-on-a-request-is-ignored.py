"""A declared need is dropped in silence. Zuul and Mergify write `Depends-On:` with a request's address or number, and an author who squashes may not know the commit.
Here it names the request of a held commit. Right: the dependant waits, or `where` says that the line was not understood. CASE=number writes #12."""
from harness.builds import serving
from harness.outside import follow, reaches
from harness.rig import CASE, CONTROL, await_live, main, merge, need, repository, show, start_fleet, web, write


def scenario():
    hosts, origin = start_fleet(), repository()
    web('src')
    first = merge('Begin')
    follow(origin, hold=True)
    await_live(first)
    write('src/broken', '')
    held = merge('Add the column for discounts (#12)')
    need(reaches(held, ['failed'], 90), 'the first commit was not held')
    web('src', 'reads the new column')
    named = held if CONTROL else '#12' if CASE == 'number' else 'https://git.example.com/shop/web/pull/12'
    dependant = merge(f'Show discounts (#13)\n\nDepends-On: {named}')
    live = reaches(dependant, ['live'], 20)
    text = show('where', dependant)[1]
    print('hosts serve', serving(hosts))
    return bool(live) and 'Depends-On' not in text


main(scenario)
