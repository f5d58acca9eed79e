package fleet

import (
	"fmt"
	"regexp"
)

// maxLogPatternBytes bounds the work that a search of a log can ask of a host.
const maxLogPatternBytes = 1000

// CompileLogPattern reads the pattern of a search in programs' logs.
func CompileLogPattern(pattern string) (*regexp.Regexp, error) {
	if len(pattern) > maxLogPatternBytes {
		return nil, fmt.Errorf("the pattern has %d bytes, and the limit is %d", len(pattern), maxLogPatternBytes)
	}
	return regexp.Compile(pattern)
}
