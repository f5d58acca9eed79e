package fleet

import "github.com/fleetwave/fleetwave/api"

// LacksBake reports whether a policy has waves and no bake. In a request that stands for the default, unless no_bake says otherwise.
func LacksBake(p *api.Policy) bool { return len(p.GetWavesPercent()) > 0 && p.GetBakeMs() == 0 }
