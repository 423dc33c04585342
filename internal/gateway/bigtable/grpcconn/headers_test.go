package grpcconn

import (
	"testing"

	"golang.org/x/net/http2/hpack"
)

// B316.
func TestABinaryHeaderMayHaveSeveralValues(t *testing.T) {
	for value, sound := range map[string]bool{"YWJj": true, "YWJj,ZGVm": true, "YQ==, Yg": true, "!,YWJj": false} {
		var b headerBlock
		if b.add(hpack.HeaderField{Name: "x-trace-bin", Value: value}); sound != (b.malformed == "") {
			t.Errorf("%q is taken: %v", value, !sound)
		}
	}
}
