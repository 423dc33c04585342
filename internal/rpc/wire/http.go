package wire

import "github.com/terntables/tern/internal/rpc"

// ConfirmHTTPWrite passes the secret of a redirect that a caller has followed to the server that sent it.
const ConfirmHTTPWrite = rpc.Method[string, HTTPAnswer]("http.confirm")

// HTTPAnswer is what the caller is to be told.
type HTTPAnswer struct {
	Status     int    `cbor:"1,keyasint"`
	JSON       []byte `cbor:"2,keyasint"`
	Location   string `cbor:"3,keyasint,omitempty"`
	RetryAfter int    `cbor:"4,keyasint,omitempty"` // In seconds.
}
