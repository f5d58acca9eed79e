package agent

import (
	"errors"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHostWhoseRemoteClientsWouldSeemLocalRunsOnlyWithTheFlag(t *testing.T) {
	lack := errors.New("remote clients would seem local")
	if _, err := checkRemoteClients(Config{}, lack); !errors.Is(err, lack) {
		t.Errorf("without the flag: %v", err)
	}
	if lacks, err := checkRemoteClients(Config{TrustPrograms: true}, lack); err != nil || len(lacks) != 1 {
		t.Errorf("with the flag: %v, %v", lacks, err)
	}
	if lacks, err := checkRemoteClients(Config{Bind: "127.0.0.7"}, lack); err != nil || lacks != nil {
		t.Errorf("on loopback, where no remote client comes: %v, %v", lacks, err)
	}
}

func TestBindingToLoopbackLetsNoServiceTakeRemoteClientsUnasked(t *testing.T) {
	lack, config := errors.New("remote clients would seem local"), Config{Bind: "127.0.0.1"}
	for run, refused := range map[*api.Run]bool{
		{Front: api.Run_FRONT_HTTP, Listen: ":80"}:                       false,
		{Front: api.Run_FRONT_HTTP, Listen: "127.0.0.9:80"}:              false,
		{Front: api.Run_FRONT_KERNEL, Listen: "0.0.0.0:80"}:              false,
		{Front: api.Run_FRONT_TCP, Listen: "0.0.0.0:80"}:                 true,
		{Ports: map[string]*api.Port{"admin": {Listen: "192.0.2.1:81"}}}: true,
	} {
		if err := checkListens(config, lack, run); (err != nil) != refused {
			t.Errorf("%v: %v", run, err)
		}
		if err := errors.Join(checkListens(config, nil, run), checkListens(Config{TrustPrograms: true}, lack, run)); err != nil {
			t.Errorf("%v, with the route or the flag: %v", run, err)
		}
	}
}
