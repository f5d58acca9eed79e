package script

import (
	"os/exec"
	"strings"
	"testing"
)

func TestEchoNeverChangesABackslashInData(t *testing.T) {
	const data = `json=$(printf '{"a":"b\134nc\134\134d"}'); `
	bySh := func(text string) string {
		out, _ := exec.Command("sh", "-c", text).Output()
		return strings.Join(strings.Fields(string(out)), " ")
	}
	const json = `{"a":"b\nc\\d"}`
	for text, want := range map[string]string{
		`row="a\tb"; echo "$row" >/dev/null; echo "$json"`: json,
		`put() { echo "$1"; }; put 'a\tb'; put "$json"`:    `a\tb ` + json,
		`echo "a\tb$json"`:                           bySh(`echo "a\tb"`) + json,
		`echo -n $json'\n'; echo "$json"`:            json + bySh(`echo 'x\ny'`)[1:len(bySh(`echo 'x\ny'`))-1] + json,
		`echo "\\\\ \"\$x\" \t." '\\ \.' a\\tb a\tb`: bySh(`echo "\\\\ \"\$x\" \t." '\\ \.' a\\tb a\tb`),
		"echo \"a\\\nb\\tc\" \\\n d":                 bySh("echo \"a\\\nb\\tc\" \\\n d"),
		"echo `echo 'a\\tb'` \"$(echo 'c\\td')\"":    bySh("echo `echo 'a\\tb'` \"$(echo 'c\\td')\""),
		"echo `echo \"a\\\\tb\\$HOME.\\tc\"`":        bySh("echo `echo \"a\\\\tb\\$HOME.\\tc\"`"),
		`echo -e 'a\tb'; echo -E 'a\tb'`:             `a b a\tb`,
	} {
		if got := run(t, data+text, Build); got != want {
			t.Errorf("%s gave %q, want %q", text, got, want)
		}
	}
}
