package fleet

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/fleetwave/fleetwave/api"
)

func TestWhetherSettingsGiveASecretToMoreHosts(t *testing.T) {
	const all, replaced = `secrets {key: "PW" value {name: "db"}} `, `env {key: "PW" value: "none"}`
	in := func(regions, variable string) string {
		return `overrides {hosts {labels {key: "region" value {any_of: [` + regions + `]}}} ` + variable + `} `
	}
	for _, c := range []struct{ more, fewer string }{
		{all, ""},
		{all, in(`"a"`, all)},
		{in(`"a", "b"`, all), in(`"a"`, all)},
		{all, all + in(`"b"`, replaced)},
		{all, all + in(`"b"`, `secrets {key: "PW" value {name: "other"}}`)},
		{all + in(`"b"`, replaced), all + in(`"b", "c"`, replaced)},
		{all + in(`"b"`, replaced), in(`"a"`, all)},
	} {
		var more, fewer api.Run
		if prototext.Unmarshal([]byte(c.more), &more) != nil || prototext.Unmarshal([]byte(c.fewer), &fewer) != nil {
			t.Fatalf("%v cannot be read", c)
		}
		if !GivesSecretToMore(&more, &fewer, "db") || GivesSecretToMore(&fewer, &more, "db") || GivesSecretToMore(&more, &more, "db") {
			t.Errorf("%s does not count as more than %s", c.more, c.fewer)
		}
	}
}
