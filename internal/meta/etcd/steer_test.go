package etcd_test

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/meta/kv"
)

// lateWriter holds back all that is written, for longer than etcd.SlowAfter.
type lateWriter struct{ io.Writer }

func (w lateWriter) Write(p []byte) (int, error) {
	time.Sleep(etcd.SlowAfter + 50*time.Millisecond)
	return w.Writer.Write(p)
}

// slowProxy returns an address from which the answers of target come late.
func slowProxy(t *testing.T, target string) string {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", testkit.Addr(t))
	testkit.Check(t, err)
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
	member, err := embedded.StartMember(t.Context(), embedded.MemberConfig{
		Name: "m", Dir: t.TempDir(), ListenClient: addr, AdvertiseClient: addr, ListenPeer: peer, Peers: map[string]string{"m": peer}, Founding: func() string { return "test" },
	})
	testkit.Check(t, err)
	defer member.Close()
	client, err := etcd.Dial([]string{slowProxy(t, addr)}, nil)
	testkit.Check(t, err)
	defer client.Close()
	client.Follow(func(context.Context, kv.Store) bool { return true })
	for began := time.Now(); !slices.Contains(client.Raw().Endpoints(), addr); {
		if time.Since(began) > time.Minute {
			t.Fatal("the client still knows only the address that it was given")
		}
		_, _ = client.Get(t.Context(), "/key") // It fails if the client changes its connection meanwhile.
	}
}

// B149: the member advertises an address at which another etcd answers, which may even have the same IDs, or a copy of the records.
func TestAClientUsesNoOtherEtcdAtAnAdvertisedAddress(t *testing.T) {
	for name, other := range map[string]struct{ sameIDs, sameRecords bool }{"empty": {}, "with the same IDs": {sameIDs: true}, "a copy": {sameRecords: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr, otherAddr, peer := testkit.Addr(t), testkit.Addr(t), testkit.Addr(t)
			start := func(addr, peer, token string) kv.Store {
				m, err := embedded.StartMember(t.Context(), embedded.MemberConfig{
					Name: "m", Dir: t.TempDir(), ListenClient: addr, AdvertiseClient: otherAddr, ListenPeer: testkit.Addr(t),
					Peers: map[string]string{"m": peer}, Founding: func() string { return token },
				})
				testkit.Check(t, err)
				t.Cleanup(m.Close)
				direct, err := etcd.Dial([]string{addr}, nil)
				testkit.Check(t, err)
				t.Cleanup(direct.Close)
				return direct
			}
			write := func(s kv.Store, key string) error {
				_, err := s.Txn(t.Context(), nil, kv.Op{Key: key, Value: []byte("v")})
				return err
			}
			testkit.Check(t, write(start(addr, peer, "ours"), "/cluster"))
			stranger := start(otherAddr, peer, map[bool]string{true: "ours", false: "theirs"}[other.sameIDs])
			if other.sameRecords {
				testkit.Check(t, write(stranger, "/cluster"))
			}
			client, err := etcd.Dial([]string{addr}, nil)
			testkit.Check(t, err)
			defer client.Close()
			client.Follow(func(ctx context.Context, there kv.Store) bool {
				e, _ := there.Get(ctx, "/cluster")
				return e.Revision != 0
			})
			testkit.Check(t, backoff.Until(t.Context(), func() error {
				if len(client.Voters()) == 0 {
					return io.EOF
				}
				return nil
			}))
			for range 30 {
				testkit.Check(t, write(client, "/key"))
				time.Sleep(100 * time.Millisecond)
			}
			// With the same IDs, the stranger would be used only while the given member does not answer.
			if present := client.RollCall(t.Context(), []string{testkit.Addr(t)}, client.Voters()); slices.Contains(present, otherAddr) {
				t.Errorf("without its own member the client would use %v", present)
			}
			if e, err := stranger.Get(t.Context(), "/key"); err != nil || e.Revision != 0 {
				t.Errorf("the other etcd has %+v (%v)", e, err)
			}
		})
	}
}

// B149: the advertised address leads to the client's own etcd at first. While that is down, another with the same IDs takes the address.
func TestAClientUsesNoOtherEtcdThatTakesAnAddressWhichHadPassed(t *testing.T) {
	t.Parallel()
	given, advertised, peer := testkit.Addr(t), testkit.Addr(t), testkit.Addr(t)
	start := func(dir, addr string) (*embedded.Member, kv.Store) {
		m, err := embedded.StartMember(t.Context(), embedded.MemberConfig{
			Name: "m", Dir: dir, ListenClient: addr, AdvertiseClient: advertised, ListenPeer: testkit.Addr(t),
			Peers: map[string]string{"m": peer}, Founding: func() string { return "default" },
		})
		testkit.Check(t, err)
		t.Cleanup(m.Close)
		direct, err := etcd.Dial([]string{addr}, nil)
		testkit.Check(t, err)
		t.Cleanup(direct.Close)
		return m, direct
	}
	write := func(s kv.Store, key string) error {
		_, err := s.Txn(t.Context(), nil, kv.Op{Key: key, Value: []byte("v")})
		return err
	}
	dir := t.TempDir()
	own, direct := start(dir, advertised)
	testkit.Check(t, write(direct, "/cluster"))
	client, err := etcd.Dial([]string{given}, nil)
	testkit.Check(t, err)
	defer client.Close()
	client.Follow(func(ctx context.Context, there kv.Store) bool {
		e, _ := there.Get(ctx, "/cluster")
		return e.Revision != 0
	})
	client.Try(t.Context(), []string{advertised})
	testkit.Check(t, backoff.Until(t.Context(), func() error { return write(client, "/key") }))

	own.Close()
	for range 2 { // A roll call finds nobody.
		_ = write(client, "/key")
	}
	_, stranger := start(t.TempDir(), advertised)
	start(dir, given)
	for range 60 {
		_ = write(client, "/key")
		time.Sleep(100 * time.Millisecond)
	}
	testkit.Check(t, write(client, "/last"))
	if found, _, err := stranger.List(t.Context(), "/"); err != nil || len(found) > 0 {
		t.Errorf("the other etcd has %+v (%v)", found, err)
	}
}
