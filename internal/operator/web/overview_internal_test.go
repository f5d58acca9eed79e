package web

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheOverviewOfManyServicesIsAStatusWithoutTheirRegions(t *testing.T) {
	status, want := &api.StatusResponse{AgeMs: 7, FleetMs: 1 << 40}, &api.StatusResponse{AgeMs: 7, FleetMs: 1 << 40}
	for i := range 2*servicesPerPart + 1 {
		s := &api.ServiceStatus{Service: fmt.Sprint("s", i), WaitingFor: `"a" <builder>`, Health: &api.ServiceHealth{Hosts: 3}}
		want.Services = append(want.Services, proto.CloneOf(s))
		s.Regions = []*api.RegionStatus{{Region: "east"}}
		status.Services = append(status.Services, s)
	}
	data, err := marshalStatus(status)
	got := &api.StatusResponse{}
	if err != nil || protojson.Unmarshal(data, got) != nil || !proto.Equal(got, want) {
		t.Errorf("the overview is %.300s, and the error %v", data, err)
	}
	if len(status.Services[0].Regions) == 0 {
		t.Error("the status itself has been changed")
	}
}
