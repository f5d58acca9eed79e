package controller

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// forgeIdentity creates an admin's credentials, as a thief with a controller's identity folder could.
// forgeAdmin makes a certificate with the fleet's stolen key. The session may be nil.
func forgeAdmin(t *testing.T, fleet devtest.Fleet, session *api.Session) *identity.Identity {
	stolen := load(t, fleet.IdentityDir(fleet.Of(api.Role_ROLE_CONTROLLER)[0].Name))
	id, err := stolen.Authority().NewIdentity(&api.Node{Name: "thief", Role: api.Role_ROLE_ADMIN, Session: session}, stolen.SignedMemberList())
	if err != nil {
		t.Fatal(err)
	}
	return id
}

// auditOf returns the records oldest first.
func auditOf(t *testing.T, admin *client.Client) (lines []string) {
	audit, err := admin.ListAudit(t.Context(), &api.ListAuditRequest{Limit: 1000})
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range slices.Backward(audit.Records) {
		lines = append(lines, record.By+" "+record.What)
	}
	return lines
}

// Retirement voids only the tokens from before the rotation.
func TestAThiefsOrderCannotSlipInBehindARotation(t *testing.T) {
	fleet := devtest.Start(t)
	admin, thief := client.New(load(t, fleet.Admin())), client.New(forgeAdmin(t, fleet, &api.Session{}))
	var begun, thieves sync.WaitGroup
	for range 16 {
		begun.Add(1)
		thieves.Go(func() {
			for first, err := true, error(nil); err == nil; first = false {
				_, err = thief.CreateToken(t.Context(), &api.CreateTokenRequest{Role: api.Role_ROLE_ADMIN})
				if first && err != nil {
					t.Errorf("the thief cannot give orders even before the rotation: %v", err)
				}
				if first {
					begun.Done()
				}
			}
		})
	}
	begun.Wait()
	if _, err := admin.RotateKeys(t.Context(), &api.KeysRequest{}); err != nil {
		t.Fatal(err)
	}
	thieves.Wait()

	if audit := auditOf(t, admin); !strings.HasPrefix(audit[len(audit)-1], "admin rotated") {
		t.Errorf("after the rotation, %s", audit[len(audit)-1])
	}
}

func TestAKeyThatIsNotOnRecordCanDoNothing(t *testing.T) {
	fleet := devtest.Start(t)
	ctx, thief := t.Context(), client.New(forgeAdmin(t, fleet, nil))
	_, read := thief.ListServices(ctx, &api.ListServicesRequest{})
	_, order := thief.CreateToken(ctx, &api.CreateTokenRequest{Role: api.Role_ROLE_ADMIN})
	_, rotation := thief.RotateKeys(ctx, &api.KeysRequest{})
	for what, err := range map[string]error{"a read": read, "an order": order, "a rotation": rotation, "a renewal": thief.RenewNow(ctx, "")} {
		if !client.Refused(err) || !strings.Contains(err.Error(), "no record") {
			t.Errorf("%s gave %v", what, err)
		}
	}
}
