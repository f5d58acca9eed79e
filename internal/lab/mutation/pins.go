package mutation

var withPins = []string{"explore", "--with", "pins", "--seeds", "60"}

var pinBugs = []Bug{
	{
		Name: "a-pin-outlasts-a-rollback", Promise: "P5", What: "a rollback leaves hosts pinned to a ref that may have its fault",
		Edits: []Edit{{"internal/control/state/pins.go", "case fleet.IsWholePin(pin) && pin.Opened != nil:", "case pin.Opened != nil:"}},
		Check: withPins,
	},
	{
		Name: "the-train-replaces-a-hotfix", Promise: "P9", What: "a commit that lacks a pinned ref's change replaces it",
		Edits: []Edit{{"internal/control/state/wholepins.go", `return pin.MergedAs != "" && c.Seq`, `return pin.Kind == api.Pin_KIND_REF && c.Seq`}},
		Check: withPins,
	},
	{
		Name: "a-pin-has-no-waves", Promise: "P6", What: "a pin switches all of its hosts at once",
		Edits: []Edit{{"internal/control/rollout/pinwaves.go", "lacking := size - p.waves.switched", "lacking := min(size, 1) * count(rest)"}},
		Check: withPins,
	},
}

func init() { Bugs = append(Bugs, pinBugs...) }
