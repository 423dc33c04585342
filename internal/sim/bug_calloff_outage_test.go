package sim

import (
	"context"
	"errors"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/testkit"
)

// B127. The write has no deadline, and must first call off a drop in a tablet that nobody serves.
func TestBugAWriteAfterADropInDoubtIsRefusedForGoodInAnOutage(t *testing.T) {
	if testkit.KnownBug(t, 127) {
		return
	}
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
		if err := table.Apply(context.WithoutCancel(ctx), []byte("a"), note("new")); !errors.Is(err, tern.ErrUnavailable) {
			st.t.Errorf("the error is not retryable: %v", err)
		}
	})
}
