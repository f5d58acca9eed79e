package servicefile

import (
	"strings"
	"testing"
)

const oneProvider = "providers:\n  - {name: company, issuer: 'https://login.example.com', client_id: fleetwave}\ngrants:\n"

func TestAGrantIsNotWidenedByEmptyingAList(t *testing.T) {
	for grant, want := range map[string]string{
		"  - {groups: [a], role: deploy, services: []}":                 "f:4: grants[0].services is an empty list",
		"  - groups: [a]\n    role: deploy\n    services:\n    # - toy": "services has no value",
		"  - {users: [], claims: {hd: x}, role: admin}":                 "users is an empty list",
		"  - groups:\n    claims: {hd: x}\n    role: admin":             "f:4: grants[0].groups has no value",
		"  - groups: [a]\n    claims:\n    role: admin":                 "f:5: grants[0].claims is empty",
		"  - {groups: [a], claims: {}, role: admin}":                    "claims is empty",
		"  - groups: [a]\n    role: deploy\n    services: !payments":    "!payments is a YAML tag",
		"  - {groups: [a], role: admin}\n---\ngrants: []":               "one YAML document",
	} {
		if _, err := ParseAccess("f", []byte(oneProvider+grant+"\n")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngives %v, want %q", grant, err, want)
		}
	}
}

func TestAnAccessFileGivesNothingOnlyIfItSaysSo(t *testing.T) {
	for _, text := range []string{"providers: []\ngrants: []\n", "providers: []", oneProvider + "  []"} {
		if access, err := ParseAccess("f", []byte(text)); err != nil || len(access.Grants) > 0 {
			t.Errorf("%q gives %v, %v", text, access, err)
		}
	}
	cutOff := strings.TrimSuffix(oneProvider, "grants:\n")
	for _, text := range []string{"", "\n", "# nobody\n", "---\n", "{}", "providers:\ngrants:\n", "grants: []", oneProvider, cutOff} {
		if _, err := ParseAccess("f", []byte(text)); err == nil || !strings.Contains(err.Error(), "nobody could sign in") {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestAnAccessFileIsReadPastEmptyDocumentsAndThroughAliases(t *testing.T) {
	const grants = "  - &shop {groups: [a], role: deploy, services: [shop]}\n  - {<<: *shop, groups: [b]}\n---\n"
	access, err := ParseAccess("f", []byte("---\n# From a template.\n---\n"+oneProvider+grants))
	if err != nil || len(access.Grants) != 2 || access.Grants[1].Groups[0] != "b" || access.Grants[1].Services[0] != "shop" {
		t.Errorf("got %v, %v", access, err)
	}
}

func TestAGroupIsReadAsItWasWritten(t *testing.T) {
	access, err := ParseAccess("f", []byte(oneProvider+"  - {groups: [0123], role: view}\n"))
	if err != nil || access.Grants[0].Groups[0] != "0123" {
		t.Errorf("got %v, %v", access, err)
	}
}

func TestAServiceIsNotPutOnEveryHostByEmptyingItsSelector(t *testing.T) {
	const service = "name: s\nrun: {command: ./run}\n"
	if _, err := Parse("f", []byte(service+"hosts:\n  # tier: web\n")); err == nil || !strings.Contains(err.Error(), "f:3: hosts has nothing under it") {
		t.Errorf("got %v", err)
	}
	if _, err := Parse("f", []byte(service+"hosts: {}\n")); err != nil {
		t.Error(err)
	}
}
