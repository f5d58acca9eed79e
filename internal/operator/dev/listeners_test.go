package dev

import (
	"net"
	"testing"
)

func TestAListenerIsSeenFromTheOtherAddressesOfItsBlock(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.213.7:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for first, want := range map[string]bool{"127.0.213.1": true, "127.0.213.7": false, "127.0.214.1": false} {
		if hasListenersBeside(net.ParseIP(first).To4()) != want {
			t.Errorf("beside %s, want %v", first, want)
		}
	}
}
