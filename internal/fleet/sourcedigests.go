package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/fleetwave/fleetwave/api"
)

// A service's file may change while a builder is at work, so each report names the settings that it rests on. Builders and controllers
// of different versions must agree on these digests.

// CommandsDigest names the settings that decide what a commit's build is, and whether it passes.
func CommandsDigest(src *api.Source) string {
	texts := []string{src.GetBuildCommand(), src.GetVerifyCommand(), src.GetOutput()}
	// To omit external files is what builders did before there was a choice, so that leaves the digest as it was.
	if src.GetSubmodules() == api.Source_EXTERNAL_FETCH {
		texts = append(texts, "submodules")
	}
	if src.GetLfs() == api.Source_EXTERNAL_FETCH {
		texts = append(texts, "lfs")
	}
	if src.GetPlainCheckout() {
		texts = append(texts, "plain_checkout")
	}
	return digestOfTexts(texts)
}

// ImageDigest names the settings that decide whether a build's output is unpacked as an image, and which of its variants. It is apart from
// CommandsDigest because builders of version 0.5.0 do not report it.
func ImageDigest(service *api.Service) string {
	if service.GetRun().GetRuntime() != api.Run_RUNTIME_CONTAINER {
		return digestOfTexts()
	}
	return digestOfTexts([]string{service.GetSource().GetPlatform()})
}

// ReadingDigest names the settings that decide which commits a builder reports, and what it says of them.
func ReadingDigest(src *api.Source) string {
	return digestOfTexts([]string{src.GetRepository(), src.GetBranch()}, src.GetPaths(), src.GetInOrder())
}

func digestOfTexts(lists ...[]string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%+q", lists))
	return hex.EncodeToString(sum[:12])
}
