package tabletserver

import (
	"context"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/store/storetest"
)

// The rest of the server is tested in package clustertest.

func TestAnIncarnationThatHasEndedVouchesForNoFile(t *testing.T) {
	stores := storetest.Start(t, registry.New(memkv.New()), rpc.TCP{}, 0)
	ctx, end := context.WithCancel(t.Context())
	in := &incarnation{ctx: ctx, creator: stores.Client().NewCreator(stores.Join())}
	if _, err := writing(t.Context(), in, nil); err != nil {
		t.Fatal(err)
	}
	end()
	if reply, err := writing(t.Context(), in, nil); !errs.Is(err, errs.NotServing) {
		t.Errorf("it answered %+v, %v, though a commit that it gave up on could still land", reply, err)
	}
}
