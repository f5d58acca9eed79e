package mutation

var orderBugs = []Bug{
	{
		Name: "ship-ahead-of-the-last-stage", Promise: "order", What: "a commit counts as live in an earlier service when its first stage has it",
		Edits: []Edit{{"internal/control/branch/earlier.go", "br.ContentsOf(br.LastFromBranch(br.LiveRelease()))", "br.ContentsOf(br.hosts.Stable())"}},
		Check: []string{"explore", "--with", "order,stages", "--seeds", "20"},
	},
	{
		Name: "run-a-migration-again", Promise: "once", What: "a new agent takes the start that was permitted to the one before it",
		Edits: []Edit{{"internal/host/reconcile/once.go", "return run != nil && m.ticket.rollout == run.Id && m.ticket.text == run.Ticket", "return run != nil"}},
		Check: []string{"explore", "--with", "order", "--seeds", "20"},
	},
	{
		Name: "skip-a-migration", Promise: "once", What: "the newest waiting commit runs, and carries the others",
		Edits: []Edit{{"internal/control/branch/once.go", "entries := br.toRun()", "entries := br.toRun()\n\tslices.Reverse(entries)"}},
		Check: []string{"explore", "--with", "order", "--seeds", "20"},
	},
}

func init() { Bugs = append(Bugs, orderBugs...) }
