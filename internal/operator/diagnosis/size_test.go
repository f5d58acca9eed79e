package diagnosis

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAStateOfHalfTheLimitIsAProblem(t *testing.T) {
	for size, want := range map[uint64]int{500 << 20: 0, 520 << 20: 1} {
		survey := &Survey{Leader: &api.DescribeResponse{StateBytes: size}}
		if problems := survey.sizeProblems(); len(problems) != want {
			t.Errorf("a state of %d bytes has the problems %v", size, problems)
		}
	}
}
