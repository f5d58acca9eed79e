package redact

import "testing"

func TestASecretIsHiddenAsOtherLanguagesQuoteIt(t *testing.T) {
	var secrets Secrets
	secrets.Add(`pä/s"s+<😀`)
	for _, logged := range []string{
		`p\u00e4/s\"s+<\ud83d\ude00`, `pä/s\"s+<😀`, `p\u00e4\/s\"s+<\ud83d\ude00`,
		`p\u00E4/s\u0022s\u002B\u003C\uD83D\uDE00`, `p\xc3\xa4/s"s+<\xf0\x9f\x98\x80`,
	} {
		if got := secrets.Hide(logged); got != Mark {
			t.Errorf("%s is shown as %s", logged, got)
		}
	}
}
