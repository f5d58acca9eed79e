package statetest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// MixProcessors gives some hosts the processor arm64 and the others amd64, and has the service built for both.
func (l *Log) MixProcessors(arm64 ...string) {
	l.T.Helper()
	for _, name := range l.HostNames(l.AllHosts()) {
		moved := &api.Node{Name: name, Processor: "amd64"}
		if slices.Contains(arm64, name) {
			moved.Processor = "arm64"
		}
		l.Must(&api.Command{Kind: &api.Command_MoveNode{MoveNode: moved}})
	}
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.Processors = []string{"amd64", "arm64"}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

// Bundle returns the bundle of the builds that two words stand for.
func Bundle(amd64, arm64 string) *api.Bundle {
	return fleet.NewBundle([]*api.Variant{{Processor: "amd64", Build: BuildID(amd64)}, {Processor: "arm64", Build: BuildID(arm64)}})
}

// PublishBundle makes a bundle ready, and returns the order to roll it out.
func (l *Log) PublishBundle(amd64, arm64 string) *api.Command {
	l.T.Helper()
	l.Publish(amd64)
	l.Publish(arm64)
	bundle, start := Bundle(amd64, arm64), Start("")
	l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: bundle.Id, Variants: bundle.Variants}}})
	start.GetStartRollout().Build = bundle.Id
	return start
}
