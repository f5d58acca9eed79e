package fleet

import (
	"net/http"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestOnlyTheLoginOfAnAddressIsHidden(t *testing.T) {
	for address, want := range map[string]string{
		"https://token@git.example.com/a.git":     "https://***@git.example.com/a.git",
		"https://me:p@ss@git.example.com/a.git":   "https://***@git.example.com/a.git",
		"https://me:pa/ss@git.example.com/a.git":  "https://***@git.example.com/a.git",
		"https://git.example.com/@payments/a.git": "https://git.example.com/@payments/a.git",
		"git@git.example.com:a.git":               "git@git.example.com:a.git",
	} {
		if got := hideLogin(address); got != want {
			t.Errorf("%s is shown as %s", address, got)
		}
	}
}

func TestAFailedRequestIsDescribedWithoutItsAddress(t *testing.T) {
	if _, err := http.Get("http://hunter2@127.0.0.1:1/hunter2"); strings.Contains(WithoutURL(err).Error(), "hunter2") {
		t.Error(WithoutURL(err))
	}
}

func TestOnlyTheHostOfAWebhookIsShownAndYetAChangeShows(t *testing.T) {
	for address, host := range map[string]string{
		"https://hooks.example.com/services/T1/hunter2": "hooks.example.com",
		"https://hooks.example.com:8443?key=hunter2":    "hooks.example.com:8443",
		"https://hunter2:12/34@hooks.example.com/":      "hooks.example.com",
		"hunter2": "***",
	} {
		file := &api.Service{Notify: []string{address}}
		shown := SpecWithoutLogins(file)
		if got := shown.Notify[0]; !strings.HasPrefix(got, host+" (") || strings.Contains(got, "hunter2") {
			t.Errorf("%s is shown as %s", address, got)
		}
		if keys := DifferingKeys(DescribeService(shown), DescribeService(file)); len(keys) > 0 {
			t.Errorf("to a viewer, the file with %s differs from itself in %s", address, keys)
		}
		if changed := (&api.Service{Notify: []string{address + "x"}}); len(DifferingKeys(DescribeService(shown), DescribeService(changed))) == 0 {
			t.Errorf("a change to %s does not show", address)
		}
	}
}
