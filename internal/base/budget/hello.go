package budget

import (
	"errors"
	"net"
)

// helloBytes is several times a TLS handshake with a chain of RSA certificates. Left to
// itself, TLS would hold 256 KiB of a stranger's certificates, in a buffer of twice that.
const helloBytes = 32 << 10

var errLongHello = errors.New("the caller's handshake is too long")

// Hello is an accepted connection from which only a handshake's worth can be read, until Done.
type Hello struct {
	net.Conn
	read int
	done bool
}

// Done lifts the limit. It may not overlap a Read.
func (h *Hello) Done() { h.done = true }

func (h *Hello) Read(b []byte) (int, error) {
	if h.done {
		return h.Conn.Read(b)
	} else if h.read >= helloBytes {
		return 0, errLongHello
	}
	n, err := h.Conn.Read(b[:min(len(b), helloBytes-h.read)])
	h.read += n
	return n, err
}
