package fleet

import (
	"errors"

	"github.com/fleetwave/fleetwave/api"
)

// CheckoutIncomplete begins the failure of a commit whose submodules or files of Git LFS are missing. The service file or a server may be
// at fault, so such a commit is never reverted.
const CheckoutIncomplete = "the checkout is incomplete: "

// MaxUnknownNeeds is how many of the unknown things that a commit's Depends-On trailers name are kept.
const MaxUnknownNeeds = 10

func checkExternal(src *api.Source) error {
	switch {
	case api.Source_External_name[int32(src.GetSubmodules())] == "" || api.Source_External_name[int32(src.GetLfs())] == "":
		return errors.New("source.submodules and source.lfs must each be fetch or omit")
	case src.GetBuildCommand() == "" && (src.GetSubmodules() == api.Source_EXTERNAL_FETCH || src.GetLfs() == api.Source_EXTERNAL_FETCH):
		return errors.New("builders fetch submodules and Git LFS only for source.build: if your own CI builds, leave out source.submodules and source.lfs")
	}
	return nil
}
