package controller

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func TestSummariesThatWaitTogetherLoseOnlyWhatWasOvertaken(t *testing.T) {
	tally := func(service, says string) *api.Tally {
		return &api.Tally{Service: service, Troubles: map[uint32]string{1: says}}
	}
	var got *api.Summary
	for _, next := range []*api.Summary{
		{PresentHosts: []byte("first"), Tallies: []*api.Tally{tally("a", "old"), tally("b", "only")}},
		{PresentHosts: []byte("second")},
		{Tallies: []*api.Tally{tally("a", "new")}},
	} {
		got = overlay(got, next)
	}
	want := &api.Summary{PresentHosts: []byte("second"), Tallies: []*api.Tally{tally("b", "only"), tally("a", "new")}}
	if !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
