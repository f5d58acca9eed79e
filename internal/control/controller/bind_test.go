package controller

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestAHostIsListedWhereItsServicesListen(t *testing.T) {
	f := devtest.Start(t)
	node := f.Of(api.Role_ROLE_HOST)[0]
	f.Halt(node)
	host := load(t, f.IdentityDir(node.Name))
	asHost, asAdmin := client.New(host), client.New(load(t, f.Admin()))
	defer asHost.Close()
	defer asAdmin.Close()
	usual := fleet.ClientAddress(&api.Run{Listen: ":80"}, node)
	for _, step := range [][2]string{{"192.0.2.7", "192.0.2.7:80"}, {"0.0.0.0", usual}} {
		if host.AdvertiseBind(fleet.BindOf(node.Address, step[0])); !client.RenewalDue(host) {
			t.Fatalf("the host does not announce --bind %s", step[0])
		} else if err := asHost.RenewNow(t.Context(), ""); err != nil || client.RenewalDue(host) {
			t.Fatalf("its certificate has %q: %v", host.Node().Bind, err)
		}
		named := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{node.Name}}}}
		list, err := asAdmin.ListHosts(t.Context(), &api.ListHostsRequest{Selector: named})
		if err != nil {
			t.Fatal(err)
		} else if got := fleet.ClientAddress(&api.Run{Listen: ":80"}, list.Hosts[0].Node); got != step[1] {
			t.Errorf("with --bind %s it is listed at %s", step[0], got)
		}
	}
}
