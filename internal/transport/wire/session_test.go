package wire

import (
	"io"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// Otherwise a stream would go on, and a request that was begun in time could be completed with any order, for ever.
func TestAConnectionEndsWithItsSession(t *testing.T) {
	for name, end := range map[string]struct {
		life     time.Duration
		signOuts uint32
	}{"expiry": {life: 10 * time.Second}, "sign-out": {life: time.Hour, signOuts: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBench(t)
			uploads := b.server.Stream(Upload)
			ann := b.Identity(&api.Node{Name: "ann@example.com", Role: api.Role_ROLE_DEPLOY, Session: &api.Session{}})
			credentials, err := b.SessionCredentials(ann.Node(), end.life, nil)
			b.ok(err)
			b.ok(ann.AdoptCredentials(credentials))
			dialled, err := Dial(t.Context(), ann, b.to, Upload)
			b.ok(err)
			defer dialled.Close()
			accepted, err := uploads.AcceptConn()
			b.ok(err)
			b.ok(accepted.Send(&api.Done{}))
			b.ok(dialled.Receive(&api.Done{}, 1))

			b.ChangeMemberList(func(list *api.MemberList) { list.SignOuts = end.signOuts })
			dialled.SetReadDeadline(time.Now().Add(40 * time.Second))
			if err := dialled.Receive(&api.Done{}, 1); err != io.EOF {
				t.Errorf("the connection was not closed: %v", err)
			}
		})
	}
}
