package image

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestADocumentMustHaveTheDigestThatNamesIt(t *testing.T) {
	const built = `{"Env": ["PRICE=10"]}`
	for _, name := range []string{"blobs/sha256/%x", "%x.json", "sha256:%x"} {
		for _, text := range []string{built, `{"Env": ["PRICE=90"]}`} {
			open := opener(func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil })
			if err := open.decode(fmt.Sprintf(name, sha256.Sum256([]byte(built))), new(any)); (err == nil) != (text == built) {
				t.Errorf("%s as %s gives the error %v", text, name, err)
			}
		}
	}
}
