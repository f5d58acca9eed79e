package controller

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/forge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// checkForgesEvery is how soon a new forge or token is put to use.
const checkForgesEvery = 250 * time.Millisecond

// A forgeWorker runs one service's forge.Reporter, and is its forge.Leader.
type forgeWorker struct {
	*term
	svc      *state.Service
	tokenID  string
	reporter *forge.Reporter
	stop     context.CancelFunc
	stopped  chan struct{}
}

// A forgeAccount is what a forge limits the calls of.
type forgeAccount struct{ url, token string }

// keepForgesInformed runs a worker for each service that has a forge.
func (t *term) keepForgesInformed() {
	budgets := map[forgeAccount]*forge.Budget{}
	for wait.Sleep(t.ctx, checkForgesEvery) {
		_ = t.await(t.ctx, func() bool { // It fails only if the term is over.
			rates := map[*forge.Budget]uint32{}
			for _, svc := range t.state.Services() {
				if w := t.updateForgeWorker(svc, budgets); w != nil {
					own := w.reporter.Source.Forge.CallsPerHour
					rates[w.reporter.Budget] = min(own, cmp.Or(rates[w.reporter.Budget], own))
				}
			}
			for budget, callsPerHour := range rates {
				budget.SetRate(callsPerHour)
			}
			return true
		})
	}
}

// updateForgeWorker returns the service's worker, or nil. One that is out of date has ended before the next begins, so that
// their calls cannot cross. The caller holds the lock.
func (t *term) updateForgeWorker(svc *state.Service, budgets map[forgeAccount]*forge.Budget) *forgeWorker {
	if w := t.forges[svc.Name()]; w != nil {
		if w.current() {
			return w
		}
		w.stop()
		select {
		case <-w.stopped:
			delete(t.forges, svc.Name())
		default:
			return nil
		}
	}
	if svc.ForgeToTell() == nil || !t.leader.MayShow(svc) {
		return nil
	}

	secret := t.state.ForgeToken(svc.Spec)
	token, err := t.Identity.Authority().DecryptSecret(secret, t.Identity.MemberList().GetKeys())
	if err != nil {
		return nil // The fleet's keys are being rotated, and this controller is about to get the new ones.
	}
	account := forgeAccount{svc.ForgeSource().Forge.Url, string(token)}
	budgets[account] = cmp.Or(budgets[account], &forge.Budget{})
	w := &forgeWorker{term: t, svc: svc, tokenID: secret.Id, stopped: make(chan struct{})}
	w.reporter, err = forge.NewReporter(w, forge.Config{
		Source: svc.ForgeSource(), SinceIndex: svc.ForgeToTell().SinceIndex, Token: account.token, Budget: budgets[account], Transport: http.DefaultTransport,
	})
	if err != nil {
		t.Log.Error("cannot use the forge", "service", svc.Name(), "err", err)
		return nil
	}
	// The reporter begins with a look, for which it needs the lock. So the budget has its rate by the time that it is used.
	ctx, stop := context.WithCancel(t.ctx)
	w.stop, t.forges[svc.Name()] = stop, w
	t.work.Go(func() {
		defer close(w.stopped)
		w.reporter.Run(ctx)
	})
	return w
}

// current reports whether the service still has the forge and the token that the worker began with. The caller holds the lock.
func (w *forgeWorker) current() bool {
	return w.svc.ForgeToTell().GetSinceIndex() == w.reporter.SinceIndex && proto.Equal(w.svc.ForgeSource(), w.reporter.Source) &&
		w.state.ForgeToken(w.svc.Spec).GetId() == w.tokenID
}

func (w *forgeWorker) Look(ctx context.Context, look func(*api.ServiceRecord, func(*api.Commit) *api.GetCommitResponse)) error {
	return w.await(ctx, func() bool {
		if !w.current() {
			w.stop()
			return false
		} else if !w.leader.MayShow(w.svc) {
			return false
		}
		now, record := w.machine.now(), fleet.ShallowCopy(w.svc.ServiceRecord)
		if record.Forge = w.svc.ForgeToTell(); w.svc.Deleted {
			record.Commits = nil
		}
		record.Deleted = w.svc.HasLeftForge()
		look(record, func(c *api.Commit) *api.GetCommitResponse { return w.leader.Stage(now, w.svc, c) })
		return true
	})
}

func (w *forgeWorker) Confirm(ctx context.Context) error { return w.raft.Confirm(ctx) }

func (w *forgeWorker) Record(ctx context.Context, report *api.ForgeReport) error {
	var service string
	w.locked(func() { service = w.svc.Name() })
	out := w.submit(&api.Command{Service: service, Kind: &api.Command_ForgeReport{ForgeReport: report}})
	if err := cmp.Or(out.Err, out.Result.Err); err != nil {
		return err
	}
	return w.awaitDurable(ctx, func() bool { return w.driver.Durable() >= out.Index })
}

// measure reports nothing for a nil worker.
func (w *forgeWorker) measure(p *metrics.Scrape, service string) {
	if w == nil {
		return
	}
	for result := range forge.Results {
		p.Counter("forge_calls_total", "Calls that this leader has made to a service's forge, by result.",
			w.reporter.Calls(result), "service", service, "result", result.String())
	}
	p.Gauge("forge_statuses_behind", "Commits whose status has yet to reach the service's forge.", float64(w.reporter.Behind()), "service", service)
}
