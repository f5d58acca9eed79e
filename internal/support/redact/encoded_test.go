package redact

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"strings"
	"testing"
)

func TestASecretIsHiddenInTheEncodingsOfCommonProtocols(t *testing.T) {
	const value = "p@ss/word ?>~with signs"
	var s Secrets
	s.Add(value)
	texts := []string{url.UserPassword("app", value).String(), url.Values{"key": {value}}.Encode(), fmt.Sprintf("%x", value), fmt.Sprintf("%X", value)}
	for _, user := range []string{"", "a:", "ab:", "abc:"} {
		texts = append(texts, base64.StdEncoding.EncodeToString([]byte(user+value)), base64.URLEncoding.EncodeToString([]byte(user+value+"!")))
	}
	for _, text := range texts {
		if clean := s.Hide(text + "\n"); !strings.Contains(clean, Mark) || len(clean) > len(Mark)+12 {
			t.Errorf("%s is shown as %s", text, clean)
		}
	}
}
