package embedded

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/kv"
)

// B303. Both ask to be added at the same moment, so the list of members that the first is given is soon out of date.
func TestBugOfTwoMembersThatJoinTogetherOneFails(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	first := loneConfig(t)
	m, err := StartMember(ctx, first)
	must(t, err)
	t.Cleanup(m.Close)
	var together sync.WaitGroup
	var configs []MemberConfig
	for _, name := range []string{"second", "third"} {
		c := loneConfig(t)
		c.Name, c.Join, c.Founding = name, true, nil
		c.Peers = map[string]string{first.Name: first.Peers[first.Name], name: c.ListenPeer}
		together.Add(1)
		meet := sync.OnceFunc(func() { together.Done(); together.Wait() })
		c.Rejoining = func(context.Context, kv.Store) error { meet(); return nil }
		configs = append(configs, c)
	}
	must(t, errors.Join(parallel.Map(len(configs), configs, func(c MemberConfig) error {
		m, err := StartMember(ctx, c)
		if err == nil {
			t.Cleanup(m.Close)
		}
		return err
	})...))
}
