package builder

import "regexp"

var quotedLogin = regexp.MustCompile(`(?i)((?:http|ftp)s?://)\S*@`)

// withoutLogins hides the logins of the addresses in git's output. Git does so itself, unless it takes a password's start for a port.
func withoutLogins(said string) string { return quotedLogin.ReplaceAllString(said, "$1***@") }
