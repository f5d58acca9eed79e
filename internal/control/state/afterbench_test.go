package state_test

import (
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// withFollowers returns a log in which so many services come after one, and all have shipped so many commits.
func withFollowers(t testing.TB, followers, commits int) *Log {
	l, services, ids := New(t, 3, nil), []string{ServiceName}, []string{}
	for i := range followers {
		services = append(services, fmt.Sprint("later-", i))
		about(l, services[i+1]).Must(applyAfter(services[i+1], "", ServiceName))
	}
	for i := range commits {
		ids = append(ids, fmt.Sprintf("c%05d", i))
	}
	for _, some := range [][]string{ids[:commits-1], ids[commits-1:]} {
		for _, service := range services {
			about(l, service).Merge(some...)
			l.Built(some[len(some)-1])
			takeThroughRollout(l, some[len(some)-1])
		}
	}
	return about(l, ServiceName)
}

func BenchmarkAServiceWithFollowers(b *testing.B) {
	for _, followers := range []int{0, 10, 500} {
		l, merged := withFollowers(b, followers, 2000), 0
		b.Run(fmt.Sprint(followers, "/preview"), func(b *testing.B) {
			for b.Loop() {
				if _, err := preview(l, rollback()); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint(followers, "/part of a preview"), func(b *testing.B) {
			for b.Loop() {
				cmd := rollback()
				cmd.Service, cmd.At = ServiceName, l.Stamp()
				if _, err := l.ContinuePreview(&state.Preview{Order: cmd}); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint(followers, "/merge"), func(b *testing.B) {
			for b.Loop() {
				merged++
				l.State.Apply(l.Index()+1, &api.Command{Service: ServiceName, At: l.Stamp(), Kind: &api.Command_ObserveCommits{
					ObserveCommits: &api.ObserveCommitsRequest{After: l.Svc().Head, Commits: []*api.Commit{{Id: fmt.Sprint("new", merged)}}},
				}})
			}
		})
	}
}
