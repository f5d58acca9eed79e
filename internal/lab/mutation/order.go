package mutation

var orderBugs = []Bug{
	{
		Name: "ship-ahead-of-the-last-stage", Promise: "order", What: "a commit counts as live in an earlier service when its first stage has it",
		Edits: []Edit{{"internal/control/branch/earlier.go", "br.ContentsOf(br.LastFromBranch(br.LiveRelease()))", "br.ContentsOf(br.hosts.Stable())"}},
		Check: []string{"explore", "--with", "order,stages", "--seeds", "20"},
	},
}

func init() { Bugs = append(Bugs, orderBugs...) }
