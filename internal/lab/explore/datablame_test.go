package explore

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A clash is a Model in which one build of data crashes one build of the program, and no other.
type clash struct {
	*dataRun
	code, data string
}

func (c clash) Behaviour(h *world.Host, r *api.Release) scenario.Behaviour {
	if r.Build == c.data && fleet.Assign(c.truth(leafService).Goal, h.Node).Release.Build == c.code {
		return scenario.Behaviour{Kind: scenario.CrashOnStart}
	}
	return c.dataRun.Behaviour(h, r)
}

// shipClashingData ships an index that fails only with the code which every host is baking, and returns both builds.
func (w *dataRun) shipClashingData() (code, data string) {
	w.changeFile(leafService, func(s *api.Service) {
		s.Run.Replace, s.Policy.MaxUnavailablePer, s.Policy.WavesPercent, s.Policy.BakeMs = api.Run_REPLACE_START_FIRST, nil, []float64{100}, 120_000
		s.Run.Reads["index"] = fleet.ShallowCopy(s.Run.Reads["flags"])
		s.Run.Reads["index"].By, s.Run.Reads["index"].Service = shardLabel, "index"
	})
	w.has[Shards] = false
	first := w.shipTo(leafService, false)
	w.demand(w.patience, "the new settings", func() bool { return w.truth(leafService).Stable().Build == first })
	code = w.shipTo(leafService, false)
	w.demand(w.patience, "the new code on every host", w.everyHost(servesWith(code)))
	data = w.shipTo("index-0", false)
	w.Model = clash{w, code, data}
	w.passFor(time.Minute, func() bool { return false })
	return code, data
}

func TestDataIsNotBarredForTheFaultOfCodeThatIsRolledBack(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		_, data := w.shipClashingData()
		w.orderFor(leafService, &api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: w.truth(leafService).Latest().Id}}})
		w.demand(w.patience, "the success of the index", func() bool { return w.truth("index-0").Stable().Build == data })
	})
}

func TestDataIsBarredOnceTheCodeOnWhichItFailsHasSucceeded(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		code, data := w.shipClashingData()
		w.behaviours[data] = scenario.Behaviour{Kind: scenario.CrashOnStart}
		w.demand(w.patience, "a bar on the index", func() bool {
			return w.truth(leafService).Stable().Build == code && w.truth("index-0").Barred(data) != nil
		})
	})
}

func TestCodeIsNotBarredForDataThatNoProgramHasTried(t *testing.T) {
	playWithTwoReaders(t, "flags", func(w *dataRun) {
		extra := &api.Service{Name: "extra", Run: &api.Run{Readers: []string{leafService}}, Policy: &api.Policy{WavesPercent: []float64{100}}}
		w.orderFor(extra.Name, &api.Command{Kind: &api.Command_ApplyService{ApplyService: extra}})
		w.demand(time.Minute, "the new service", func() bool { return w.truth(extra.Name) != nil })
		data := w.shipTo(extra.Name, false)
		w.demand(w.patience, "its first version", func() bool { return w.truth(extra.Name).Stable() != nil })

		w.behaviours[data], w.hasFaults = scenario.Behaviour{Kind: scenario.CrashOnStart}, true
		w.changeFile(leafService, func(s *api.Service) { s.Run.Reads[extra.Name] = &api.Read{Service: extra.Name} })
		code := w.shipTo(leafService, false)
		w.demand(w.patience, "the end of the code's rollout", func() bool {
			r := w.truth(leafService).Latest()
			return r.Release.Build == code && r.Ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK
		})
	})
}
