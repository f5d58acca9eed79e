package traffic

import (
	"slices"
	"testing"
)

func TestTheFiguresOfAVerdictCanBeReadBack(t *testing.T) {
	alone := &comparison{region: "eu-west", candidate: arm{requests: 400, bad: [measures]float64{failed: 164, slow: 4}}}
	compared := &comparison{candidate: alone.candidate, control: arm{requests: 2745}}
	rest, figures := CutFigures("its traffic is bad: " + alone.describeFailing() + "; " + compared.describe(slow) + ", so it goes")
	want := []Figures{
		{"failed in eu-west", ArmFigures{"41.0% of 400", "0 of 0 failing"}, ArmFigures{}},
		{"slow", ArmFigures{"1.0% of 400", "0 of 0 worse"}, ArmFigures{"0.0% of 2745", "0 of 0 worse"}},
	}
	if rest != "its traffic is bad, so it goes" || !slices.Equal(figures, want) {
		t.Errorf("got %q and %v", rest, figures)
	}
}
