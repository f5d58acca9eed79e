package builder

import (
	"errors"
	"fmt"
	"strings"
)

// This file sorts the ways in which an attempt fails. Once a commit's files are being written or built, every failure is reported, since
// a builder cannot tell by itself whose fault it is. Only a round, with a control on the same builder, blames a commit.

// A commitError is a failure that the commit may have caused. It is reported to the controllers, who judge the
// commit. Any other error is this builder's fault: it is a setback, and the claim expires.
type commitError struct {
	error
	// unclear means that the builder may just as well be at fault, so that it is a setback too.
	unclear bool
}

func badCommit(format string, args ...any) error {
	return commitError{error: fmt.Errorf(format, args...)}
}

func unclearFailure(format string, args ...any) error {
	return commitError{error: fmt.Errorf(format, args...), unclear: true}
}

// unclearAtFirst is for a kind of failure that an accident explains once. If the same commit fails so again, that is shown as an ordinary
// failure, so that even a commit which can have no round comes to be called failed.
func (a attempt) unclearAtFirst(kind, format string, args ...any) error {
	return commitError{error: fmt.Errorf(format, args...), unclear: !a.space.isRepeat(accident{a.commit, kind})}
}

func isUnclear(err error) bool {
	failure, _ := errors.AsType[commitError](err)
	return failure.unclear
}

// commitFailure sorts an error into one of two results: the failure of a commit, or an error of this builder's own.
func commitFailure(err error) (failure string, own error) {
	if _, blamed := errors.AsType[commitError](err); blamed {
		return strings.ToValidUTF8(err.Error(), ""), nil
	}
	return "", err
}

// finalFailure is the failure of a hotfix or a tryout at a certain try, or "" if it is to be tried again. Neither can have a round.
func finalFailure(err error, try int) string {
	if isUnclear(err) && try == 1 {
		return ""
	}
	failure, _ := commitFailure(err)
	return failure
}
