package controller

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

func TestTheLoginsInABackupCanBeReadWithKeysOfAnyAge(t *testing.T) {
	policy := &api.Policy{Comparisons: []*api.Comparison{{Prometheus: "https://me:hunter2@metrics"}, {Prometheus: "https://open"}}}
	original := &api.Snapshot{Services: []*api.ServiceRecord{{
		Spec: &api.Service{
			Source: &api.Source{Repository: "https://hunter2@git/a"}, Policy: policy,
			Notify: []string{"https://chat/hunter2", encryptedPrefix + "planted"},
		},
		Outbox: []*api.Notice{{Url: "https://chat/hunter2"}},
	}}}
	snapshot, _ := proto.Marshal(original)

	first := identitytest.NewFleet(t).Identity(&api.Node{Name: "c1", Role: api.Role_ROLE_CONTROLLER})
	dir := t.TempDir()
	if err := first.SaveTo(dir); err != nil {
		t.Fatal(err)
	}
	rotated := load(t, dir)
	for range 2 {
		list := proto.CloneOf(rotated.MemberList())
		list.Version++
		list.Keys, _ = rotated.Authority().Rotate([]*api.Node{rotated.Node()}, list.Keys)
		if err := rotated.IssueMemberList(list); err != nil || list.Keys == nil {
			t.Fatal("rotating: ", err)
		}
	}
	both := []*controller{{Config: Config{Identity: first}}, {Config: Config{Identity: rotated}}}
	for w, writer := range both {
		backup, err := writer.encryptAddresses(snapshot)
		if err != nil || bytes.Contains(backup, []byte("hunter2")) || !bytes.Contains(backup, []byte("https://open")) {
			t.Fatalf("the backup is %q: %v", backup, err)
		}
		for r, reader := range both {
			restored := new(api.Snapshot)
			data, err := reader.decryptAddresses(backup)
			if err != nil || proto.Unmarshal(data, restored) != nil || !proto.Equal(restored, original) {
				t.Errorf("written with keys %d and read with keys %d, it is %v: %v", w, r, restored, err)
			}
		}
	}
}
