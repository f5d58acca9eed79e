# FL9. A supervisor's hand-over sometimes stalls

Open, and its cause is not known.

**Found by** CI.

**How it showed.** `TestAHandOverCutsNoRequestOfAServiceThatAlwaysHasOne` failed once, and then in 1 of 200 runs on busy cores. The test waited in `awaitAdoption`, and its late request was cut.
With a drain of 6 s, and 100 runs at once, 5 of 500 stalled. In one of those the successor was running, and the old supervisor had one socket besides those of its two clients.

**A wrong guess.** That the old supervisor had accepted its agent again, between closing that connection and its listeners. Pauses in the code did not bring that about.
With the listeners closed first, 13 of 600 runs still stalled, 200 at once. That change was undone.

**Next.** Find what that socket is, and whether the agent lacks the successor's state, or only a passed health check.
