package authz

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
)

// watched is etcd as one node sees it.
type watched struct {
	kv.Store
	gets atomic.Int64
	away atomic.Bool
}

func (w *watched) Get(ctx context.Context, key string) (kv.Entry, error) {
	if w.gets.Add(1); w.away.Load() {
		return kv.Entry{}, errors.New("no answer")
	}
	return w.Store.Get(ctx, key)
}

type scene struct {
	*testing.T
	Keyring
	etcd watched
	term *registry.Term
}

func play(t *testing.T, f func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{T: t, etcd: watched{Store: memkv.New()}}
		reg := registry.New(s.etcd.Store)
		lease, err := reg.NewLease(t.Context(), time.Minute)
		s.must(err)
		defer lease.Release()
		s.term, err = reg.Campaign(t.Context(), lease, "m", "m:1")
		s.must(err)
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(refreshGap)
		defer stop()
		go s.FollowTokens(ctx, registry.New(&s.etcd))
		synctest.Wait()
		f(s)
	})
}

func (s *scene) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// admit makes a token, and at once connects with it.
func (s *scene) admit(name string) (call func() error) {
	s.must(s.term.AddToken(s.Context(), registry.Token{Token: access.Token{Name: name}, Hash: access.HashOf(name)}))
	guard, err := s.Admit(s.Context(), nil, name)
	s.must(err)
	return func() error {
		_, err := guard.Authorize(s.Context(), string(wire.GetDirectory), &rpc.None{})
		return err
	}
}

func TestATokenWorksAtOnceAndUntilTwoSecondsAfterItIsRevoked(t *testing.T) {
	play(t, func(s *scene) {
		for pause := time.Duration(0); pause < time.Second; pause += 70 * time.Millisecond {
			time.Sleep(pause)
			call := s.admit("a")
			s.must(call())
			_, revoking := s.term.RevokeToken(s.Context(), "a")
			s.must(revoking)
			time.Sleep(2 * time.Second)
			if err := call(); !errs.Is(err, errs.Unauthenticated) {
				s.Fatalf("got %v", err)
			}
		}
	})
}

func TestWithoutEtcdGoodTokensWorkAndUnknownOnesAreInDoubt(t *testing.T) {
	play(t, func(s *scene) {
		call := s.admit("a")
		s.etcd.away.Store(true)
		time.Sleep(10 * time.Second)
		asked := s.etcd.gets.Load()
		_, err := s.Admit(s.Context(), nil, "a")
		if s.must(errors.Join(err, call())); s.etcd.gets.Load() != asked {
			s.Error("a good token made the node ask etcd")
		}
		if _, err := s.Admit(s.Context(), nil, "b"); !errs.KindOf(err).Retryable() {
			s.Errorf("an unknown token got %v", err)
		}
	})
}

func TestAFloodOfBadTokensReachesNeitherEtcdNorGoodTokens(t *testing.T) {
	play(t, func(s *scene) {
		s.admit("a")
		asked := s.etcd.gets.Load()
		var flood sync.WaitGroup
		var waiting atomic.Int64
		for range 10 * maxDoubts {
			flood.Go(func() {
				defer waiting.Add(-1)
				waiting.Add(1)
				if _, err := s.Admit(s.Context(), nil, "b"); !errs.KindOf(err).Refused() {
					s.Errorf("a bad token got %v", err)
				}
			})
		}
		synctest.Wait()
		if _, err := s.Admit(s.Context(), nil, "a"); err != nil || waiting.Load() > maxDoubts {
			s.Errorf("%d are waiting, and a good token got %v", waiting.Load(), err)
		}
		if flood.Wait(); s.etcd.gets.Load() > asked+3 {
			s.Errorf("etcd was asked %d times", s.etcd.gets.Load()-asked)
		}
	})
}
