package admission

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// B830: the call is overdue because the gateway has yet to read what its caller has sent.
func TestBugTheGatewaysOwnSlownessClosesAConnection(t *testing.T) {
	for name, c := range map[string]struct {
		caughtUp bool
		want     time.Duration
	}{"caught up": {true, 0}, "behind": {false, maxExcuse}} {
		synctest.Test(t, func(t *testing.T) {
			var closed atomic.Bool
			h := &holder{connection: new(connection)}
			h.connection.caller.Evict = func() { closed.Store(true) }
			h.connection.reading.Store(c.caughtUp)
			h.caller.Expect(-time.Second, 0)
			began := time.Now()
			for ; ; time.Sleep(time.Second) {
				h.evict()
				if synctest.Wait(); closed.Load() {
					break
				}
			}
			testkit.Equal(t, name, time.Since(began), c.want)
		})
	}
}

func TestBytesInASocketAreSeenAndLeftThere(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	defer func() { _ = l.Close() }()
	caller, err := net.Dial("tcp", l.Addr().String())
	testkit.Check(t, err)
	defer func() { _ = caller.Close() }()
	socket, err := l.Accept()
	testkit.Check(t, err)
	defer func() { _ = socket.Close() }()

	_, err = caller.Write([]byte("ab"))
	testkit.Check(t, err)
	for _, more := range []bool{true, false} {
		_, err = socket.Read(make([]byte, 1))
		testkit.Check(t, err)
		testkit.Equal(t, "there is more", hasBytes(socket), more)
	}
}
