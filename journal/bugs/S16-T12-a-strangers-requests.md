# S16 = T12. A stranger got a sound build barred, or its commit reverted

Partly fixed: a request still counts if its harm is in the value of a usual header, the body or a part of the URL that varies, if it is slow or crashes the program, or if the host has had no traffic.

## How it showed

Every build answered `/boom` with a 500. A stranger sent that only to the hosts that served the new build. In a wave the build was barred, and on canaries its commit was reverted.

## Cause

Every 5xx counted, whether or not the other side would have served that request.

## Fix

Each supervisor keeps a tree of the requests that its service's programs have answered with a status below 400: the method, and then the parts of the URL (`proxy/repertoire.go`). A failure is not
counted if its request leaves the tree at a place that fewer than one in twenty requests have left in a new way. So ids and names in URLs hide no failures, and a build that fails what the stable one
serves is caught as before. When in doubt a failure counts: where the tree is full, and for a release that began before the host had served 50 requests.

The same goes for a header whose name no served request has had. What an answer invites is usual too: the target of a redirect, and the headers that return a cookie, a tag or a date, or ask for a range.

## What is left

For each case there are two histories in which every node sees the same, as long as each request goes to one program. In the first the commit is sound, and a stranger sends some requests only to the hosts that serve it.
In the second the commit is bad and must be caught, and those requests come from customers. They differ only in what the parent would have done with requests that it never got.

| The request | The commit is sound | The commit is bad |
|---|---|---|
| has its harm in the body, a header's value or a part of the URL that varies | Every build fails a search for some word. The stranger searches for it on the new hosts. | Only the new build fails that word. The customers who search for it happen to reach the new hosts. |
| is slow | Every build is slow for that word. | Only the new build is. |
| crashes the program | Every build crashes on it. | Only the new build does. |
| comes to a host that has had no traffic | Every build fails `/boom`, which is all that the host is asked. | The new build fails everything, and `/boom` is the service's page. |

The second history is unlikely for any one word. But a stranger need never repeat a request, and the front cannot know what the requests that fail have in common. So the first history is also just like a bad build
that fails a share of all requests, or some kind of them that reaches every host, which is the usual fault. Any rule that spares the one ships the other. These ways were considered, and not built:

- To leave out a client that alone has failures hides a build that breaks one caller, and a second address defeats it.
- To leave out slow requests that earlier builds never served helps once. They are served, so one of them sent beforehand makes them usual. A stranger can teach the tree other things too, where a program answers every URL with a 200.
- To excuse a crash while an unusual request was open lets a stranger who always keeps one open shield every build that crashes.
- To ask the parent the same would tell the histories apart. But a request that is not a GET cannot safely be sent twice, and one that crashes would take the control down too.
- To run both builds on one host, and give each request to one of them by chance, would leave the stranger nothing to aim at. That is a true fix, but it breaks P3, by which one step moves a host over, and `stop-first` forbids it.

## Cost

By reasoning: a request that is served takes one more lock and at most seven look-ups, and one for each header. The tree has at most 16,384 places, which is about 3 MB. A new endpoint that fails from its first request
no longer counts against its build. A new supervisor starts with an empty tree.

## Tests

`proxy.TestAFailureCountsOnlyIfEarlierProgramsHaveServedSuchRequests` and the four tests beside it, and `stranger-at-a-trial` and `stranger-in-a-wave` in `check/trains`.

## Attacked

A bad build could hide behind the fix: if it redirected its customers to a new page that failed, nothing was counted. That and the names of headers were added
(`TestAFailedRequestWithSomethingNewCountsOnlyIfAProgramHasInvitedIt`). The reproduction in `knownbugs` then had to move its harm to the value of a usual header.

These were found by reading, and are left. A new page that only a link or a script leads to can still fail unseen, and so can requests that the stable build answers with a 4xx. A host without a past counts odd requests
that its control leaves out, so there a stranger need not even aim. The removed `T12-stranger.sh` only ran two scenarios of `check/trains`, which are unchanged.

The rule for headers was then read by another. It can hide a bad build's failures if every request gets a new header just as that build starts, and those of a request that returns a tag in `If-Match` or `If-Range`
for the first time. A stranger can switch it off with one served request that has 256 new headers, which is the teaching that is described above.

## Malformed requests made other requests slow

The script `traffic-stranger` failed once on an overloaded machine: its sound commit failed its first run on the canaries, passed its trial, and shipped. The reason was not recorded. No program had restarted, and no request failed
in the trial, so we infer that it was slowness. The judgement of a first run had not changed since a12d05ce.

A malformed request is not counted. But it took an idle connection to the program, which then had to be closed, so the next client's request had to make a new one. The front now replaces that connection before it answers
the stranger, which costs one connection that may never be used (`proxy.TestAMalformedRequestLeavesAnIdleConnectionForTheOneThatItSpoils`).

| The script, on four overloaded cores | The canaries' share of slow requests, divided by the other hosts', in each run |
|---|---|
| Without the stranger | 0.7, 1.0, 1.9 |
| With the stranger | 1.4, 1.9, 2.0, 2.4, 2.5, 2.9 |
| With the stranger, and this mend | 0.5, 1.4, 1.5, 1.6, 1.6 |

All 14 runs passed, so they do not prove that this was the cause. The stranger's requests still take some time from the front, and a busy machine can still make two canaries slow by chance.

Another read the mend. It makes one connection for one that was closed, so the pool cannot grow, and an unused one is closed after a second. If the program's backlog is full, the stranger's request waits to connect, and holds up
a drain no longer than any open request does. The test passed 300 times on a busy core. By reading, a stranger can still use up idle connections, with sound requests that it half-closes or abandons.
