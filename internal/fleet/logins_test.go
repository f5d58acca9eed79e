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

func TestOnlyTheHostOfAWebhookIsShown(t *testing.T) {
	for address, want := range map[string]string{
		"https://hooks.example.com/services/T1/hunter2": "https://hooks.example.com/***",
		"https://hooks.example.com:8443?key=hunter2":    "https://hooks.example.com:8443/***",
		"https://hunter2:12/34@hooks.example.com/":      "https://hooks.example.com/***",
		"hunter2": "***",
	} {
		if got := SpecWithoutLogins(&api.Service{Notify: []string{address}}).Notify[0]; got != want {
			t.Errorf("%s is shown as %s", address, got)
		}
	}
}
