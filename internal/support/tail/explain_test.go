package tail

import (
	"io"
	"strings"
	"testing"
)

func TestCauseIsTheLineThatExplainsAFailure(t *testing.T) {
	for want, output := range map[string]string{
		"ModuleNotFoundError: No module named 'flask'": `[1] [ERROR] Exception in worker process
Traceback (most recent call last):
  File "app.py", line 1, in <module>
    raise ImportError(message)
ModuleNotFoundError: No module named 'flask'
[1] [ERROR] Shutting down: Master
[1] [ERROR] Reason: Worker failed to boot.`,
		"Error: Cannot find module 'express'": `    throw err;
Error: Cannot find module 'express'
    at Module._load (node:internal/modules/cjs/loader:1:1) {
  code: 'MODULE_NOT_FOUND'
}

Node.js v20.0.0`,
		"Caused by: java.net.BindException: Address already in use": `Exception in thread "main" java.lang.RuntimeException: no start
	at Main.main(Main.java:3)
Caused by: java.net.BindException: Address already in use
	... 1 more`,
		"panic: runtime error: index out of range": "panic: runtime error: index out of range\n\ngoroutine 1 [running]:\nmain.main()\n\t/x.go:3",
		"nginx: [emerg] unknown directive":         "nginx: [emerg] unknown directive\nnginx: the test failed",
		"level=ERROR msg=\"no database\"":          "level=ERROR msg=\"no database\"\nlevel=INFO msg=stopping",
		"":                                         "starting\nstopping",
	} {
		b := Buffer{MaxBytes: 4096}
		io.WriteString(&b, output)
		if got := b.Cause(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAShortenedLineKeepsItsCause(t *testing.T) {
	build := "/var/lib/fleetwave/agent/data/cache/builds/" + strings.Repeat("0123456789abcdef", 4)
	for line, want := range map[string]string{
		`postgres: FATAL: could not load library "` + build + `/lib/x.so": Permission denied`: `library "…/lib/x.so": Permission denied`,
		"FATAL: " + strings.Repeat("é", 200) + ": no space left":                              "é: no space left",
		"cannot open /a/b/c/d/e/f": "cannot open /a/b/c/d/e/f",
	} {
		if got := Shorten(line, 160); len(got) > 160 || !strings.HasSuffix(got, want) || got[:6] != line[:6] {
			t.Errorf("got %q, want it to end with %q", got, want)
		}
	}
}
