package explore

import "testing"

func TestNoNewBuildShipsWithSettingsThatWereReplaced(t *testing.T) {
	for _, violation := range Run(56020128, nil, nil).Violations {
		t.Error(violation)
	}
}
