package leaderdriver

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func TestSummariesThatWaitTogetherLoseOnlyWhatWasOvertaken(t *testing.T) {
	aggregate := func(service, says string) *api.Aggregate {
		return &api.Aggregate{Service: service, Troubles: map[uint32]string{1: says}}
	}
	var got *api.Summary
	for _, next := range []*api.Summary{
		{PresentHosts: []byte("first"), Aggregates: []*api.Aggregate{aggregate("a", "old"), aggregate("b", "only")}},
		{PresentHosts: []byte("second")},
		{Aggregates: []*api.Aggregate{aggregate("a", "new")}},
	} {
		got = mergeSummaries(got, next)
	}
	want := &api.Summary{PresentHosts: []byte("second"), Aggregates: []*api.Aggregate{aggregate("b", "only"), aggregate("a", "new")}}
	if !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
