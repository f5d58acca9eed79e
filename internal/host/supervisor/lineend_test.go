package supervisor

import "testing"

func TestASecretVariableLosesOneWholeLineEnd(t *testing.T) {
	for value, want := range map[string]string{"pw\r\n": "pw", "pw\n": "pw", "pw\r": "pw\r", "pw\n\r\n": "pw\n"} {
		if got := withoutLineEnd(value); got != want {
			t.Errorf("%q becomes %q, and not %q", value, got, want)
		}
	}
}
