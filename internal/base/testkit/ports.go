package testkit

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
)

// Addr returns a loopback address that is the test's until it ends, whether or not
// anything listens there. One from port 0 is not: as soon as its listener closes, the
// kernel may give it to another test, which then answers for a node that is down.
func Addr(t testing.TB) string { return Addrs(t)() }

// Addrs returns a function that is like Addr. All its addresses outlast the cleanups that
// are registered after this call, so those may stop the nodes that still call them.
func Addrs(t testing.TB) func() string {
	var mu sync.Mutex
	var claims []net.PacketConn
	t.Cleanup(func() {
		for _, claim := range claims {
			_ = claim.Close()
		}
	})
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		claim := Claim(t, func() int { return 10000 + rand.N(22768) }) // Below those that the kernel gives out.
		claims = append(claims, claim)
		return claim.LocalAddr().String()
	}
}

// Claim draws ports until one is free in TCP and UDP, and holds it in UDP. That is how
// `tern up` and the tests of all processes keep out of each other's way.
func Claim(t testing.TB, draw func() int) net.PacketConn {
	const attempts = 2000
	for range attempts {
		addr := fmt.Sprint("127.0.0.1:", draw())
		claim, err := net.ListenPacket("udp", addr)
		if err != nil {
			continue
		}
		taken, err := net.Dial("tcp", addr) // A listener, to try it, could linger in a child that is being started.
		if err != nil {
			return claim
		}
		_, _ = taken.Close(), claim.Close()
	}
	t.Fatal("found no free port")
	return nil
}
