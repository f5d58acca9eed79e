package client

import (
	"errors"
	"net/http"
)

type addressKey struct{}

// A router sends each request to the address that the retry loop chose. Streams are not retried, and go to the first
// candidate.
type router struct{ *Client }

func (r router) Do(request *http.Request) (*http.Response, error) {
	address, chosen := request.Context().Value(addressKey{}).(string)
	if !chosen {
		candidates := r.candidates()
		if len(candidates) == 0 {
			return nil, errors.New("the member list names no controller")
		}
		address = candidates[0].Address
	}
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = address, address
	return r.http.Do(request)
}
