package fleet

// Suffix returns leadIn followed by text, or the empty string if text is empty.
func Suffix(leadIn, text string) string {
	if text == "" {
		return ""
	}
	return leadIn + text
}
