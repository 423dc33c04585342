package etcd

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// lateWriter holds back all that is written, for longer than slowAfter.
type lateWriter struct{ io.Writer }

func (w lateWriter) Write(p []byte) (int, error) {
	time.Sleep(slowAfter + 50*time.Millisecond)
	return w.Writer.Write(p)
}

// slowProxy returns an address from which the answers of target come late.
func slowProxy(t *testing.T, target string) string {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", testkit.Addr(t))
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	relay := func(caller net.Conn) {
		defer func() { _ = caller.Close() }()
		callee, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
		if err != nil {
			return
		}
		context.AfterFunc(t.Context(), func() { _ = callee.Close() })
		go func() { _, _ = io.Copy(callee, caller) }()
		_, _ = io.Copy(lateWriter{caller}, callee)
	}
	go func() {
		for {
			caller, err := l.Accept()
			if err != nil {
				return
			}
			go relay(caller)
		}
	}()
	return l.Addr().String()
}

// A node that did not would be cut off for good once the masters that it knows are removed.
func TestAClientWhoseCallsAreAllSlowLearnsTheMembers(t *testing.T) {
	t.Parallel()
	addr, peer := testkit.Addr(t), testkit.Addr(t)
	member, err := StartMember(t.Context(), MemberConfig{
		Name: "m", Dir: t.TempDir(), ListenClient: addr, AdvertiseClient: addr, ListenPeer: peer, Peers: map[string]string{"m": peer}, Founding: now,
	})
	must(t, err)
	defer member.Close()
	client, err := Dial([]string{slowProxy(t, addr)}, nil)
	must(t, err)
	defer client.Close()
	client.Follow()
	for began := time.Now(); !slices.Contains(client.etcd().Endpoints(), addr); {
		if time.Since(began) > time.Minute {
			t.Fatal("the client still knows only the address that it was given")
		}
		_, _ = client.Get(t.Context(), "/key") // It fails if the client changes its connection meanwhile.
	}
}
