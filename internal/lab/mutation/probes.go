package mutation

var withProbes = []string{"explore", "--with", "probes,holding", "--without", "stages,untidy-git", "--seeds", "200"}

var probeBugs = []Bug{
	{
		Name: "ship-a-probe", Promise: "P9", What: "a probe's build is taken for that of its commit's own tree, and ships",
		Edits: []Edit{{"internal/control/state/commits.go", "case judge.IsProbe(done.Job):", `case judge.IsProbe(done.Job) && done.Build == "":`}},
		Check: withProbes,
	},
	{
		Name: "probe-past-a-migration", Promise: "P9", What: "a probe overtakes a commit under source.in_order",
		Edits: []Edit{{"internal/control/judge/probes.go", "if e.InOrder || e.OrderUnknown {", "if false {"}},
		Check: withProbes,
	},
}

func init() { Bugs = append(Bugs, probeBugs...) }
