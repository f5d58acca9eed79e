package agent

import (
	"errors"
	"testing"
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
