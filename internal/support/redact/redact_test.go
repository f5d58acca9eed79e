package redact

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestSecretsAreHiddenHoweverTheOutputIsSplit(t *testing.T) {
	var secrets Secrets
	secrets.Add("hunter2\n")
	secrets.Add("hunter2-and-more")
	secrets.Add("{\nfirst long line\nsay \"friend\" now\n}")
	for output, want := range map[string]string{
		"a hunter2, a hunter, hhunter2":               "a [secret], a hunter, h[secret]",
		"hunter2-and-more hunter2-and":                "[secret] [secret]",
		"{ first long line }":                         "{ [secret] }",
		`"{\nfirst long line\nsay \"friend\" now\n}"`: `"[secret]"`,
		"cut short: first long":                       "cut short: [secret]",
		"ends in hunt":                                "ends in hunt",
	} {
		for _, reader := range []io.Reader{strings.NewReader(output), iotest.OneByteReader(strings.NewReader(output))} {
			var got strings.Builder
			secrets.Copy(&got, reader)
			if got.String() != want {
				t.Errorf("%q became %q, want %q", output, &got, want)
			}
		}
	}
}
