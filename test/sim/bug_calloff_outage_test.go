package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// B127. The write has no deadline, and must first cancel a drop in a tablet that nobody serves.
func TestBugAWriteAfterADropInDoubtIsRefusedForGoodInAnOutage(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("drop-rows")
		defer client.Close()
		ctx, table := st.within(serviceLimit), client.Table(notes)
		st.must(table.Apply(ctx, []byte("a"), note("old")))
		dropping, cancel := context.WithCancel(ctx)
		defer cancel()
		dropped := make(chan error, 1)
		go func() { dropped <- client.DropRows(dropping, notes, tern.All()) }()
		<-h.held
		defer h.release()
		for _, server := range []*node{st.owner, st.receiver, st.cataloger} {
			defer server.Pause()()
		}
		cancel()
		st.requireUnknown(<-dropped)
		began := time.Now()
		if err := table.Apply(context.WithoutCancel(ctx), []byte("a"), note("new")); !errors.Is(err, tern.ErrUnavailable) {
			st.t.Errorf("the error is not retryable: %v", err)
		}
		if took := time.Since(began); took > 70*time.Second {
			st.t.Errorf("the write gave up after %v, not after a minute", took)
		}
	})
}
