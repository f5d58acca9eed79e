package fleet

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHealthRequestThatCannotBeSentIsRefused(t *testing.T) {
	type headers = map[string]string
	for want, health := range map[string]*api.Health{
		"":                     {HttpPath: "/up?deep=1", Headers: headers{"host": "shop.example.com:8080", "X-Empty": ""}},
		"has no use":           {Headers: headers{"Host": "shop"}},
		"is not a path":        {HttpPath: "/100%"},
		"not the name":         {HttpPath: "/", Headers: headers{"X Y": "1"}},
		"by the check itself":  {HttpPath: "/", Headers: headers{"content-length": "1"}},
		"Host twice":           {HttpPath: "/", Headers: headers{"Host": "a", "host": "b"}},
		"one line":             {HttpPath: "/", Headers: headers{"X": "1\r\nY: 2"}},
		"must be a name such ": {HttpPath: "/", Headers: headers{"Host": "https://shop.example.com"}},
	} {
		service := &api.Service{Name: "web", Run: &api.Run{Command: []string{"./web"}, Listen: ":80", Health: health}}
		FillDefaults(service)
		if err := CheckService(service); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("{%v}: got %v, want %q", health, err, want)
		}
	}
}
