package controller

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

func TestARemovedControllerRestoresNoBackup(t *testing.T) {
	backup, _ := proto.Marshal(&api.Snapshot{MemberList: &api.MemberList{RevokedKeys: [][]byte{[]byte("removed")}}})
	for key, refused := range map[string]bool{"removed": true, "member": false} {
		if err := checkNotRemoved(&api.Node{PublicKey: []byte(key)}, backup); (err != nil) != refused {
			t.Errorf("for the %s one: %v", key, err)
		}
	}
}
