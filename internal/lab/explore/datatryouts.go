package explore

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// With Tryouts, a run with data also has people try unmerged code of the program. It plays their builder too.

func (w *dataRun) prepareDataTryouts(leaf *api.Service) {
	leaf.Source = &api.Source{Repository: "repository", BuildCommand: "make", Output: "server"}
	w.triedBuilds = map[string]string{}
	w.every(time.Second, w.buildDataTryouts)
}

func (w *dataRun) orderDataTryout() {
	order := &api.TryRequest{Ref: fmt.Sprint("pr-", w.Random.IntN(2)), End: w.chance(0.15)}
	if !order.End {
		order.Count, order.DurationMs = uint32(w.Random.IntN(3)), (dataBake + w.between(0, dataBake)).Milliseconds()
	}
	w.note("somebody orders the tryout %v", order.Ref)
	w.orderFor(leafService, &api.Command{Kind: &api.Command_Try{Try: order}})
}

// buildDataTryouts takes the next step for each that waits for a builder.
func (w *dataRun) buildDataTryouts() {
	leaf := w.truth(leafService)
	for _, t := range leaf.TryoutsToBuild() {
		if w.triedBuilds[t.Id] == "" {
			w.triedBuilds[t.Id] = w.makeBuild(w.chance(w.badShare))
		}
		if build := w.triedBuilds[t.Id]; len(leaf.Build(build).GetStores()) == 0 {
			w.upload(leafService, build)
		} else {
			w.sendFor(leafService, &api.Command{Kind: &api.Command_ReportTryout{ReportTryout: &api.TryoutReport{Tryout: t.Id, Commit: t.Id, Build: build}}})
		}
	}
}

// checkDataTryouts follows each command. Only sound code passes, and only bad code fails, whatever the data does meanwhile.
func (w *dataRun) checkDataTryouts(svc *state.Service) {
	for _, record := range svc.Tryouts {
		t := record.Tryout
		if !fleet.TryoutHasEnded(t) || w.ended[t.Id] {
			continue
		}
		w.ended[t.Id] = true
		w.note("tryout %s of build %s on %v has %s: %s", t.Id, fleet.Short(t.Build), t.Hosts, fleet.TryoutState(t), t.Outcome)
		switch _, isBad := w.behaviours[t.Build]; {
		case t.State == api.Tryout_STATE_PASSED && isBad:
			w.violate("P6", "the build of tryout %s is bad, and has passed", t.Id)
		case t.State == api.Tryout_STATE_PASSED:
			w.counts[TryoutsPassed]++
		case t.State == api.Tryout_STATE_FAILED && !isBad && !w.hasFaults:
			w.violate("P9", "the build of tryout %s is sound, and has failed: %s", t.Id, t.Outcome)
		case t.State == api.Tryout_STATE_FAILED:
			w.counts[TryoutsFailed]++
		}
	}
}
