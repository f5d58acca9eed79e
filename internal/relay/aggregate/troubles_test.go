package aggregate

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestTroubleWithEveryServiceOfEveryHostFitsInASummary(t *testing.T) {
	const services, hosts = 100, 400
	var goals []*api.Signed
	var reports []*api.ServiceReport
	for i := range services {
		goals = append(goals, goal(fmt.Sprint("s", i), 1))
		reports = append(reports, &api.ServiceReport{Service: fmt.Sprint("s", i), Trouble: strings.Repeat("x", fleet.MaxTroubleBytes)})
	}
	b := newBench(t)
	l := b.lead(1, append(goals, goal("small", 1))...)
	for number := range uint32(hosts) {
		b.report(b.join(1+number, "us"), reports...)
	}
	b.report(b.join(1+hosts, "us"), &api.ServiceReport{Service: "small", Trouble: "its own"})
	summary := b.up(l).Summary
	if size := proto.Size(summary); size > fleet.MaxToLeaderBytes/16 {
		t.Errorf("the summary has %d bytes", size)
	}
	b.want("the small service's trouble", summary.Aggregates[services].Troubles[1+hosts], "its own")
}
