package fleet

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAQuotedVariableIsFilledInForAStoredReleaseAndRefusedInANewFile(t *testing.T) {
	for text, filledIn := range map[string]string{
		`cd "$DATA"; exec db --dir '$DATA/db' '${DATA}' '$HOME'`: `cd "$DATA"; exec db --dir '/srv/db' '/srv' '$HOME'`,
		"db <<'END' '$DATA'\ndir $DATA\nEND":                     "db <<'END' '/srv'\ndir /srv\nEND",
		`python3 -c 'open("$DATA")'`:                             `python3 -c 'open("/srv")'`,
		"db <<END\ndir '$DATA'\nEND":                             "",
		`db "'$DATA'" "\$DATA" '$DATABASE'`:                      "",
		`envsubst '$DATA' <in; exec sh -ec 'db $DATA'`:           "",
		`yq eval '$DATA'; env -i sh -c 'db $DATA'`:               `yq eval '/srv'; env -i sh -c 'db /srv'`,
		`db '$DATA`: "",
	} {
		s := &api.Service{Name: "db", Run: &api.Run{Command: []string{"/bin/sh", "-c", text}, Data: "db", DrainMs: 1000, Replace: api.Run_REPLACE_STOP_FIRST}}
		FillDefaults(s)
		if err := CheckInput(s); (err != nil) != (filledIn != "") || err != nil && !strings.Contains(err.Error(), `"\$DATA"`) {
			t.Errorf("%s: %v", text, err)
		}
		if filledIn == "" {
			filledIn = text
		}
		if got := ExpandCommand(s.Run.Command, map[string]string{"DATA": "/srv"})[2]; got != filledIn {
			t.Errorf("%s became %s", text, got)
		}
	}
}

func TestAListThatNamesAVariableOfTheFileIsRefused(t *testing.T) {
	for line, refused := range map[string]bool{
		"db|--password|$PW": true, "db|--url=db://:${PW}@host": true, "db|$COLOUR": true,
		"db|--port|$PORT": false, "db|$OTHER": false, "/bin/sh|-c|db $PW": false, "env|bash|-ec|$COLOUR": false,
	} {
		s := &api.Service{Name: "db", Run: &api.Run{
			Command: strings.Split(line, "|"), Listen: ":80", Secrets: map[string]*api.SecretRef{"PW": {Name: "password"}},
			Overrides: []*api.Override{{Hosts: &api.Selector{}, Env: map[string]string{"COLOUR": "red"}}},
		}}
		FillDefaults(s)
		if err := CheckInput(s); refused != (err != nil && strings.Contains(err.Error(), "is a list")) {
			t.Errorf("%s: %v", line, err)
		}
	}
}
