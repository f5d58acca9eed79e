package redact

import (
	"encoding/base64"
	"encoding/hex"
	"net/url"
	"strings"
)

// encodedForms returns a value as it appears in an address, in a hex dump, and anywhere within base64, as in an Authorization header.
func encodedForms(value string) []string {
	inQuery := url.QueryEscape(value)
	forms := []string{inQuery, strings.ReplaceAll(inQuery, "+", "%20"), url.PathEscape(value), url.UserPassword("", value).String()[1:]}
	if len(value) < minLineBytes { // Its digits would turn up in other text by chance.
		return forms
	}
	inHex := hex.EncodeToString([]byte(value))
	forms = append(forms, inHex, strings.ToUpper(inHex))
	for _, encoding := range []*base64.Encoding{base64.RawStdEncoding, base64.RawURLEncoding} {
		for before := range 3 {
			// Keep only the characters whose six bits all come from the value.
			encoded := encoding.EncodeToString(append(make([]byte, before), value...))
			forms = append(forms, encoded[(8*before+5)/6:8*(before+len(value))/6])
		}
	}
	return forms
}
