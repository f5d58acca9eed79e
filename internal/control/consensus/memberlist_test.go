package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A controller asks only the stores of the member list that it finds after a restart. So a new store's mark cannot count
// while one of a bare majority has that store only in memory.
func TestANewStoreCountsOnlyOnceAMajorityHasSavedItsName(t *testing.T) {
	for _, who := range []string{"follower", "leader"} {
		t.Run(who, func(t *testing.T) {
			simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
				a, b, c, _, _ := w.cast()
				unlucky, other := b, a
				if who == "leader" {
					unlucky, other = a, b
				}
				folder := filepath.Join(t.TempDir(), "identity")
				must(0, unlucky.id.SaveTo(folder))
				w.powerCut(c, w.stores[0], w.stores[1])
				must(0, os.Rename(folder, folder+".away")) // Every save fails.
				store := serverNamed("s2", api.Role_ROLE_STORE)
				w.memberList = &api.MemberList{Version: w.memberList.Version + 1, Servers: append(w.memberList.Servers, store)}
				_ = a.id.AdoptMemberList(w.authority.Sign(w.memberList)) // It is in force, saved or not.
				added := w.newBox(store)
				w.start(added)

				durable := a.order("W")
				select {
				case <-durable:
					t.Fatalf("the order ended before the member list was saved:%s", w.statuses())
				case <-time.After(2 * notDurableAfter):
				}
				if why := w.mustTerm().notDurable(); !strings.Contains(why, "saved the member list") {
					t.Errorf("the leader says %q", why)
				}

				must(0, os.Rename(folder+".away", folder))
				if !<-durable {
					t.Fatalf("the save was not tried again:%s", w.statuses())
				}

				w.powerCut(a, b, added)
				time.Sleep(ample)
				unlucky.id = must(identity.Load(folder))
				w.restartOn(unlucky, image{})
				w.start(c, w.stores[0], w.stores[1])
				f := w.fateOf("W")
				if f == stalled {
					w.start(other, added)
					f = w.fateOf("W")
				}
				if f != kept {
					t.Errorf("a confirmed decision was %s", f)
				}
			})
		})
	}
}
