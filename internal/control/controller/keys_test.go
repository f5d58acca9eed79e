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
func forgeIdentity(t *testing.T, fleet devtest.Fleet, name string) *identity.Identity {
	stolen := load(t, fleet.IdentityDir(fleet.Of(api.Role_ROLE_CONTROLLER)[0].Name))
	id, err := stolen.Authority().NewIdentity(&api.Node{Name: name, Role: api.Role_ROLE_ADMIN}, stolen.SignedMemberList())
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
	admin, thief := client.New(load(t, fleet.Admin())), client.New(forgeIdentity(t, fleet, "thief"))
	var begun, thieves sync.WaitGroup
	for range 16 {
		begun.Add(1)
		thieves.Go(func() {
			for first, err := true, error(nil); err == nil; first = false {
				_, err = thief.CreateToken(t.Context(), &api.CreateTokenRequest{Role: api.Role_ROLE_ADMIN})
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

func TestAThiefsKeyGetsIntoTheLogOnlyOnRecord(t *testing.T) {
	fleet := devtest.Start(t)
	admin, thief := client.New(load(t, fleet.Admin())), client.New(forgeIdentity(t, fleet, "thief"))
	// A rotation that reuses the idempotency key of a refused order does nothing, and adds no audit record.
	if _, err := thief.Freeze(t.Context(), &api.ServiceOrder{Key: "k", Service: "none"}); err == nil {
		t.Fatal("there is no such service")
	}
	if _, err := thief.RotateKeys(t.Context(), &api.KeysRequest{Key: "k"}); err == nil {
		t.Fatal("the key was answered already")
	}
	if _, err := admin.RotateKeys(t.Context(), &api.KeysRequest{}); err != nil {
		t.Fatal(err)
	}

	audit := auditOf(t, admin)
	onRecord := slices.ContainsFunc(audit, func(line string) bool { return strings.HasPrefix(line, "thief ") })
	if err := thief.RenewNow(t.Context(), ""); err == nil && !onRecord {
		t.Errorf("the thief has a certificate under the new keys, and the audit has only %q", audit)
	}
}
