package volume

import (
	"os"
	"testing"
)

func TestAToolsMarkDoesNotPutAHomeInUse(t *testing.T) {
	for _, c := range []struct {
		path, text string
		kept       bool
	}{
		{".config/telemetry", "", false}, {".lock", "", false}, {"nginx.pid", "17", false}, {".wget-hsts", "shop.test", false},
		{".config/orders", "17", true}, {"order-17", "", true},
	} {
		home := t.TempDir()
		do(t, os.Mkdir(home+"/.config", 0o700), os.WriteFile(home+"/"+c.path, []byte(c.text), 0o600))
		if HasKeptFiles(home) != c.kept {
			t.Errorf("%+v does not hold", c)
		}
	}
}
