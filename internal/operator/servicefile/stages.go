package servicefile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func stageFields(s *api.RolloutStage) fields {
	return fields{
		// The stage's name.
		"name": text(&s.Name),
		// Labels. A host belongs to the first stage that selects it, or else to the last.
		"hosts": func(v value) { s.Hosts = selector(v) },
		// The least time since the success in the stage before, up to `720h`.
		"soak": func(v value) { s.SoakMs = v.millis(0) },
		// Whether a deployer must run `approve`. Default: `false`.
		"approval": func(v value) { s.Approval = v.oneOf("true", "false") == "true" },
		// When a rollout may start, by the leader's wall clock.
		"window": section(&s.Window, windowFields),
	}
}

func windowFields(w *api.Window) fields {
	return fields{
		// A list, from `mon` to `sun`. Default: all.
		"days": func(v value) {
			var names []string
			for day := range uint32(7) {
				names = append(names, fleet.DayName(day))
			}
			for _, item := range v.items() {
				w.Days = append(w.Days, uint32(slices.Index(names, item.oneOf(names...))))
			}
		},
		// When it opens. Default: `00:00`.
		"from": timeOfDay(&w.FromMinute),
		// It closes at the next such time. Default: `00:00`.
		"to": timeOfDay(&w.ToMinute),
		// Such as `Europe/Paris`. Default: `UTC`.
		"zone": text(&w.Zone),
	}
}

func timeOfDay(minutes *uint32) func(value) {
	return func(v value) {
		at, err := time.Parse("15:04", v.text())
		if err != nil {
			v.complain("is %q, and must be a time of day between 00:00 and 23:59", v.text())
		}
		*minutes = uint32(60*at.Hour() + at.Minute())
	}
}
