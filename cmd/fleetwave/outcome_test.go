package main

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// TestClientsAreToldTheTruthWhileControllersFreeze has operators with short timeouts give orders while first the leader
// and then a majority is frozen. It then compares the answers that they got with the audit log.
func TestClientsAreToldTheTruthWhileControllersFreeze(t *testing.T) {
	t.Parallel()
	const (
		operators      = 16
		ordersPerPhase = 5
	)
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	program, err := exec.LookPath("fleetwave")
	ok(err)
	fleet, err := dev.Start(ctx,
		dev.Config{Dir: t.TempDir(), Program: program, HostsPerRegion: 1, Log: slog.New(slog.DiscardHandler)})
	ok(err)
	defer fleet.Stop()
	admin, err := identity.Load(fleet.Admin())
	ok(err)
	steady := client.New(admin)
	steady.Patience = patience
	_, err = steady.ApplyService(ctx,
		&api.ApplyServiceRequest{Service: &api.Service{Name: "s", Run: &api.Run{Command: []string{"true"}}}})
	ok(err)

	var (
		mu      sync.Mutex
		told    = map[*api.ServiceOrder]error{}
		clients [operators]*client.Client
	)
	for i := range clients {
		clients[i] = client.New(admin)
		clients[i].Patience = time.Duration(i%2) * time.Second
	}
	// phase has every operator give a few orders, and sends the signal once the first have been answered.
	phase := func(signal syscall.Signal, controllers ...string) {
		var (
			running sync.WaitGroup
			fault   sync.Once
		)
		for i, c := range clients {
			running.Go(func() {
				for range ordersPerPhase {
					order := &api.ServiceOrder{Service: "s", Reason: "<" + client.NewKey() + ">"}
					ctx, cancel := context.WithTimeout(ctx, time.Duration(1+i)*100*time.Millisecond)
					_, err := c.Freeze(ctx, order)
					cancel()
					mu.Lock()
					told[order] = err
					mu.Unlock()
					fault.Do(func() {
						for _, name := range controllers {
							fleet.Signal(name, signal)
						}
					})
				}
			})
		}
		running.Wait()
	}
	leader := func() string {
		for {
			d, err := steady.Describe(ctx, &api.DescribeRequest{})
			if ok(err); d.Leader != "" {
				return d.Leader
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	first := leader()
	phase(syscall.SIGSTOP, first)
	_, err = steady.Freeze(ctx, &api.ServiceOrder{Service: "s", Reason: "the next leader takes orders"})
	ok(err)
	second := leader()
	phase(syscall.SIGSTOP, second)
	phase(syscall.SIGCONT, first, second)

	// Repeating an order whose outcome is unknown must give a definite answer, and must not run it twice.
	aggregate := map[string]int{}
	for order, err := range told {
		switch {
		case err == nil:
			aggregate["done"]++
		case client.Refused(err):
			aggregate["refused"]++
		default:
			aggregate["unknown"]++
			_, told[order] = steady.Freeze(ctx, order)
			ok(told[order])
		}
	}
	t.Log(aggregate)
	if len(aggregate) < 3 {
		t.Errorf("the faults should have led to every kind of answer: %v", aggregate)
	}
	audit, err := steady.ListAudit(ctx, &api.ListAuditRequest{Limit: 1000})
	ok(err)
	trail := fmt.Sprint(audit)
	for order, err := range told {
		if times := strings.Count(trail, order.Reason); err == nil && times != 1 || err != nil && times != 0 {
			t.Errorf("an order was carried out %d times, and its operator was told: %v", times, err)
		}
	}
}
